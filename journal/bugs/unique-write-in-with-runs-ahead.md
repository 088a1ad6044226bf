# A write in `WITH` runs ahead if it assigns a unique column, or its table is written twice

Status: mended for a unique column. For a table that is written twice it is no bug: PostgreSQL 15.20 gives either answer for one statement, according to its plan

**Found by** the developer who [mended the other forms](jx-write-in-with-runs-ahead.md).

**How it showed.** A function that counted the changed rows gave 3, 3, 3 where PostgreSQL gives 1, 2, 3.

**Cause.** Such a write was not stepped. Our rows come in key order, so stepping would give `23505` to a `SET place = place - 1` that PostgreSQL's heap order lets through.
That did happen already to a plain `UPDATE` whose trigger or function ran between its rows.

**The attempt,** in 8fd9e798. Both are stepped, and the order is chosen: a row whose new key is held waits until the statement has freed it (`engine/src/execute/write/row_order.rs`).
An `UPDATE` thus gives PostgreSQL's answers for a heap in that order. Rows that exchange keys, which PostgreSQL always refuses, go together at the end.
An `INSERT` whose key another write has yet to free goes at the end of its own write, where PostgreSQL fails if its rows come in that order.

| option | verdict |
|---|---|
| Step in key order | It fails statements that work on both servers. |
| Hold back only the index entries | A function would miss rows through the index. |
| Run ahead at the first held key | The function still sees rows that it has not been given. |
| **Let the row wait** | Built, and undone. |

**Why it was undone.** A tester found two worse bugs in it. `WITH d AS (DELETE ..) INSERT .. ON CONFLICT` met rows that the `DELETE` had yet to reach, and kept one row of four.
And a row waited with its new values worked out, though its trigger would have mended its key, so a function numbered rows 2, 2, 2. PostgreSQL's manual promises no order for the old bug's statements.

**Fix.** A write that assigns a unique column is stepped, in key order. Running ahead had saved few statements: with a function in its reader, each row's keys were already checked at once.
One that [comes to a held key](shifted-key-beside-a-routine.md) no longer fails for that. If only another write's routines watch it, it did use to succeed, and so it runs to its end from that row on.

**What remains.** That last case, and a table that is written twice. There the stored rows depend on how far one write has got when the other comes, and only PostgreSQL's heap could say. Running ahead gives the same rows in any order.

**Cost.** Such a write takes its round trips for each row, where one that fed only a trigger went in batches. Not timed.

**Test.** `tests/sql/postgres/shifted_keys.slt`, and `a_write_in_with_that_assigns_a_unique_column_keeps_pace_with_its_reader`. `a_write_in_with_whose_table_is_written_twice_may_run_ahead_of_its_reader` passes on both servers. The end of `tests/sql/postgres/stepped_writes.slt` has the two that any fix must keep right.
