# A write in `WITH` ran ahead if it assigned a unique column, or its table was written twice

Status: mended

**Found by** the developer who [mended the other forms](jx-write-in-with-runs-ahead.md).

**How it showed.** A function that counted the changed rows gave 3, 3, 3 where PostgreSQL gives 1, 2, 3.

**Cause.** Such a write was not stepped. Our rows come in key order, so stepping would give `23505` to a `SET place = place - 1` that PostgreSQL's heap order lets through.
That did happen already to a plain `UPDATE` whose trigger or function ran between its rows.

**Fix.** Both are stepped, and the order is chosen: a row whose new key is held waits until the statement has freed it (`engine/src/execute/write/row_order.rs`).
An `UPDATE` thus gives PostgreSQL's answers for a heap in that order. Rows that exchange keys, which PostgreSQL always refuses, go together at the end.
An `INSERT` whose key another write has yet to free goes at the end of its own write, where PostgreSQL fails if its rows come in that order.

| option | verdict |
|---|---|
| Step in key order | It fails statements that work on both servers. |
| Hold back only the index entries | A function would miss rows through the index. |
| Run ahead at the first held key | The function still sees rows that it has not been given. |
| **Let the row wait** | Chosen. |

**Test.** `tests/sql/postgres/stepped_writes.slt`, and `a_write_in_with_that_assigns_a_unique_column_keeps_pace_with_its_reader`.

**Cost.** Where routines run between rows, a row that takes a new unique key costs one more read, and the rows that wait count towards the statement's memory. Not timed.
