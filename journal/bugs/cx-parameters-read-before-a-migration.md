# CX. A statement that waited for a migration stored its parameters as the old types had read them

Status: mended

**How it showed.** A driver sent `UPDATE t SET at = $1` whole, while another session changed `at` from `timestamp` to `timestamptz`. It was acknowledged, and the stored time was five hours out.
A `date` that became a `timestamp` lost its time of day. With `RETURNING *` beside `ADD COLUMN`, the statement got `0A000`, though its client had kept nothing prepared.

**Found by.** A tester of clients and drivers, who had not written the code.

**Cause.** PostgreSQL locks a statement's tables at its Parse. Here nothing is locked until it runs. If the types had changed by then, it was treated like one that was prepared long ago, and kept to its old types.

**Fix.** A write that is prepared before its transaction has a snapshot waits for any migration of its tables, as in PostgreSQL. If another's definition changes the types of a statement that the present
transaction has prepared (`sql/src/session/fresh.rs`), it fails. A transaction that is run again unseen now starts from its Parse (`postgres/src/connection/rerun.rs`), so its client sees nothing of that.
One that was prepared in an earlier transaction keeps its parameters' types, as in PostgreSQL.
But one that was prepared during the migration and did not wait, such as a query, or by a snapshot from before it, gets `0A000` until it is prepared again, unless its parameters only went from one integer or text type to another.

At first only the last statement was remembered, and nothing waited. A tester of that fix found 7 of 22 ways of sending the statement that still stored the wrong time.
A second found three more: a retry with the same named statement, a write that only reads the table, and other statements between the Parse and the Bind.
A third found the old snapshot. Statements between still let it keep the old types if the migration began after the Parse, and the transaction has since defined or locked something, rolled back to a savepoint, or changed its zone, role or search path.

**Test.** `definitions::a_statement_that_was_sent_whole_reads_its_parameters_as_a_change_left_their_columns` and `a_write_that_is_prepared_during_a_change_takes_the_types_that_it_leaves` in `sim`'s `rules`, and
`protocol::unlike_postgres::a_statement_whose_types_change_between_its_bind_and_its_run_gets_40001`.

**Cost.** If its client has already seen part of the transaction, the statement gets `40001`, [even at READ COMMITTED](bx-too-late-to-begin-again.md).
The `0A000` also strikes a statement that was prepared beside some other definition, if a later one changes its parameters' types. A named statement with undeclared parameters takes one more timestamp if it is prepared after its transaction's snapshot.

**Afterwards.** The statements in between are mended too. A preparation is now one of its transaction's [premises](../premises.md), which nothing clears. The tests are `preparations`, in `sim`'s `waits`.
