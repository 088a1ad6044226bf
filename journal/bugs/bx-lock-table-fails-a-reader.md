# Bx. LOCK TABLE gives 40001 to a READ COMMITTED transaction that has only read the table

Status: mended

**How it showed.** A transaction read `prices`, another ran `LOCK TABLE prices` and committed, and the first got `40001` for an insert
elsewhere. No node had failed, and no definition had changed. In PostgreSQL the `LOCK` waits, and both commit.

**Cause.** Readers take no lock on a table, so a `LOCK` cannot find them or wait for them. A write that rested on such a read used to slip past
the lock, and is now [refused at its commit](c2-commit-checked-only-what-it-wrote.md). No wrong answer is given, and nothing is lost.

**What was weighed.** To let the commit through would bring that wrong answer back. To have the `LOCK` wait, every coordinator would have to be asked
for its open readers, and one that was cut off would hold the `LOCK` up or be failed all the same. That has not been built.
Nor is it enough to let the commit through if the holder of the lock wrote nothing. An application may change a price, and then take the lock only to know that no order at the old price is still to come.

**What was tried.** Every statement at READ COMMITTED took a shared lock on the definitions of the tables that it read, as in PostgreSQL (a few lines in `sql/src/catalog/admission.rs`).
The case then passed, and so did those of the wrong answer. But a transaction of one point read took 1.6 ms where it had taken 0.5, in a debug build, and all readers of a table met at one key.
Worse, a query then waited behind a `LOCK` or a migration, and those behind any idle reader, which [they never do](../../docs/reference/sql.md) now. Three stories in `crates/sim/tests/waits/migrations.rs` hung for that.
A transaction cannot know at its read whether it will go on to write, so the lock cannot be kept to those that need it. The change was taken out again.

**Fix.** A `LOCK` asks every coordinator's threads for their open readers, and waits for those. A reader sends nothing. See [premises.md](../premises.md).

**Test.** `local_locks`, in `sim`'s `waits`.

**Cost.** A `LOCK` waits for an idle block that has read its table, and a read-write block at READ COMMITTED waits to read a locked table. Both do in PostgreSQL.
A reader whose coordinator does not answer within a second still gets `40001`.
