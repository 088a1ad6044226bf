# B7. A whole transaction drew its number, and read the clock, before it had its lock

Status: mended

**How it showed.** Two transactions locked one row and then inserted an event. The one that got the lock second had the lower number.

**Cause.** A blind transaction evaluates all of its statements first, and takes its locks only at its commit.

**Fix.** A transaction is not run blind if it calls `nextval` after its first write, or calls `clock_timestamp()` or `statement_timestamp()`
at all. It is run a statement at a time instead, which its client cannot tell.

**Test.** `lock_order::a_whole_transaction_draws_a_number_and_reads_the_clock_only_once_it_has_its_lock`; the tickets of the sideshow
`hot-rows`, which catch the planted bug `draw-ahead-of-the-lock`.

**Cost.** Such a transaction takes more hops, and its additions are locks. The `ledger` transfer, which inserts numbered entries last, takes
24 hops, where it took 10. One whose numbered insert comes first stays blind,
unless it is [serializable, or goes on to update a row at REPEATABLE READ](bx-number-before-a-moved-snapshot.md).

**Since then.** It stays blind, with [locks that are backdated](../numbered-transactions.md) to before its draw. One that reads the clock still does not.
