# Bx. LOCK TABLE gives 40001 to a READ COMMITTED transaction that has only read the table

Status: open

**How it showed.** A transaction read `prices`, another ran `LOCK TABLE prices` and committed, and the first got `40001` for an insert
elsewhere. No node had failed, and no definition had changed. In PostgreSQL the `LOCK` waits, and both commit.

**Cause.** Readers take no lock on a table, so a `LOCK` cannot find them or wait for them. A write that rested on such a read used to slip past
the lock, and is now [refused at its commit](c2-commit-checked-only-what-it-wrote.md). No wrong answer is given, and nothing is lost.

**What was weighed.** To let the commit through would bring that wrong answer back. To have the `LOCK` wait, every coordinator would have to be asked
for its open readers, and one that was cut off would hold the `LOCK` up or be failed all the same. That has not been built.

**Test.** `./dev known-bugs a_lock_on_a_table`.

**For users.** Run the transaction again on `40001`. Or lock `IN EXCLUSIVE MODE`, which keeps writers out and leaves readers alone.
