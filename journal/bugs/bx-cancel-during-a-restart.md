# BX. A cancel under a savepoint could lose the whole transaction

Status: mended

**How it showed.** At READ COMMITTED, a statement under a savepoint was cancelled just after a rival had committed. In 18 of 150 tries, `ROLLBACK TO` then gave `40001`, though no node had failed.

**Found by.** A tester of clients and drivers, who had not written the code.

**Cause.** The statement was being taken back, to begin again. A rollback that is dropped midway leaves the transaction unsure of its shards, and so lost.

**Fix.** Under a savepoint, a cancel or a timeout waits for that rollback (`sql/src/session/restart.rs`), in a portal too. A tester of this fix saw that take 11 s beside a stalled shard,
so it waits for a second at most, and the transaction is then lost as before.

**Test.** `savepoints::a_cancel_of_a_statement_that_is_being_taken_back_loses_nothing_before_its_savepoint` in `sim`'s `rules`, with the planted bug `cancel-a-rewind-midway`.

**Cost.** Such a cancel or timeout comes later by the time of the rollback, up to that second, as one does during `ROLLBACK TO`.
