# B24. READ COMMITTED got 40001 when its row's primary key had changed

Status: mended

**How it showed.** An `UPDATE` waited for a row whose holder changed its primary key, and failed though nothing else
had. So did `FOR UPDATE`, when a column that a `LATERAL` item reads had changed.

**Cause.** A statement cannot follow a row to another key, nor work out a lateral item afresh. Only a transaction of
which the client had seen nothing was run again, and only within ten seconds.

**Fix.** At READ COMMITTED, a statement that changes or locks existing rows runs under a savepoint of its own. After a
conflict it goes back to that, and begins again at a later snapshot (`sql/src/session/restart.rs`). Its
rows are held back meanwhile. The first `Execute` of a portal with a row limit does the same.
The simulator no longer excuses a `40001` at READ COMMITTED for a changed key, unless the shards have been given too little memory to undo a statement.
If a node fails while the statement is being taken back, or its transaction has grown too old, its client is told of that, and no longer of the conflict.

**Test.** `moved_rows::a_statement_that_may_still_want_a_moved_row_acts_as_if_it_had_come_after_the_move`;
`moved_rows::what_it_had_done_by_then_is_neither_done_nor_shown_twice`;
`moved_rows::a_portal_with_a_row_limit_begins_again_until_it_has_given_rows`;
`rechecks::a_row_that_was_waited_for_is_judged_as_it_now_is`.

**Cost.** Shards keep a note of each row that such a statement changes, until the next. A statement that begins again
draws new numbers from its sequences.

**What is left.** A statement that [cannot begin again](bx-too-late-to-begin-again.md) follows the row instead, and in a few races still gets `40001`.
