# One path for every row

A write to a partitioned table made a second writer for each partition that it met. `INSERT`, upserts, `UPDATE`, `DELETE` and `COPY` each had a branch that drove those.
Testers found two bugs in the branches ([G3](bugs/g3-upsert-overwrites-its-trigger.md), [J6](bugs/j6-copy-repeats-a-default.md)). In each, the plain path had a rule that its copy lacked, or began too late.

| option | verdict |
|---|---|
| Mend each branch | The next rule would again be written twice. |
| Keep the partitions' writers, and hide them behind `insert_row`, `update` and `delete` | One loop for each kind of write, but each partition still has its own batches, arrivals and superseded rows, which must be flushed and merged in the right order. |
| **One writer and one batch, with a target chosen for each row** | Chosen. A batch is only keys and changes, and already spanned indexes and parents. |

So a row is converted twice, at the edges of `write/row.rs`, and all expressions read it as the named table has it. `RETURNING` and `ON CONFLICT` are no longer translated for each partition.
A move between partitions is a deletion and an *arrival*, as a change of key already was.

The watch for routines' changes moved from the writer to the statement. Its own changes are told apart by who sends them, and not by their kind, so claims and moves need no rule.

Two guesses were wrong, and PostgreSQL 15.18 corrected them. An upsert works out every generated column again, though an `UPDATE` does not. And `SET generated = DEFAULT` works out nothing.

The options were compared by reasoning, and not measured.
