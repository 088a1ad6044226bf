# Bx. A transaction kept a number from before a commit that it followed

Status: mended

**How it showed.** Two serializable transactions each inserted a numbered event and updated one counter. The one that drew first waited for
the counter, and committed second with the lower number. `SET version = (SELECT nextval('s'))` could likewise go back. PostgreSQL fails
that transaction with `40001`.

**Cause.** It moved its snapshot past the other's commit, or was run blind, as if it had begun later. Its number was still the early one.

**Fix.** Once a serializable transaction has drawn from a sequence its snapshot does not move, and it is not run blind. It is run again, or
gets `40001`. The same holds of the times that `clock_timestamp()` and `statement_timestamp()` give, which the first fix left out.
The second left out those among the arguments of `EXECUTE`, which also let a blind transaction read the clock ahead of its lock, and gave `statement_timestamp()` the time of the statement before.

REPEATABLE READ had the same fault, and PostgreSQL fails the transaction at that level too. There a draw now counts as a read of its sequence: the snapshot moves only if
nobody else has drawn since (`txn/src/refresh.rs`). A transaction that draws and then updates a row is not run blind, unless the column is reservable.

At first that held of the default level too. Sixteen clients that inserted a numbered entry and then added to one hot row got `40001` in 93% of their transactions, and
a tenth of their throughput if they sent them whole. PostgreSQL refuses none of those, since a client that names no level gets READ COMMITTED there, and no order of its numbers.
So a draw counts only if the client has named the level: in `BEGIN`, with `SET`, at login, or for its role or database.

**Test.** `lock_order::a_transaction_keeps_no_number_from_before_a_commit_that_it_follows`, and the four after it.

**Cost.** Such a transaction goes a statement at a time, and has the write conflicts that it would have in PostgreSQL. To avoid them, update first and insert numbered rows last, or use READ COMMITTED, or name no level.
