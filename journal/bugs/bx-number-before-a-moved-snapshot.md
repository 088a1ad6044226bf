# Bx. A serializable transaction kept a number from before a commit that it followed

Status: mended

**How it showed.** Two serializable transactions each inserted a numbered event and updated one counter. The one that drew first waited for
the counter, and committed second with the lower number. `SET version = (SELECT nextval('s'))` could likewise go back. PostgreSQL fails
that transaction with `40001`.

**Cause.** It moved its snapshot past the other's commit, or was run blind, as if it had begun later. Its number was still the early one.

**Fix.** Once a serializable transaction has drawn from a sequence its snapshot does not move, and it is not run blind. It is run again, or
gets `40001`. REPEATABLE READ is unchanged. It promises that a writer whose reads are unchanged carries on, so there, as at PostgreSQL's
default level, only a number that is drawn after a lock follows that lock's order.
The same holds of the times that `clock_timestamp()` and `statement_timestamp()` give, which the first fix left out.

**Test.** `lock_order::a_serializable_transaction_keeps_no_number_from_before_a_commit_that_it_follows`, and its neighbour.

**Cost.** Such a transaction goes a statement at a time, and has the write conflicts that it would have in PostgreSQL.
