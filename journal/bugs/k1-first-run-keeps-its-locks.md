# K1. A migration and all its table's writers stopped for good

Status: mended

**Found by.** A tester of races.

**How it showed.** A pipeline lost a race while an `ALTER TABLE` waited for it. Neither was ever answered. Under a savepoint, the first run's locks
outlived `COMMIT`.

**Cause.** A failed run keeps its locks for its retry. The timer on that began only with the retry's snapshot, but the retry's Parse came first, and
waited for the migration.

**Fix.** `Predecessor` starts its timer as it is made, and a session drops it whenever it answers or commits. The transactions that put up and remove
gates are begun by `begin_on_behalf_of`, so their waits are their session's to the deadlock detectors and to `lock_timeout`.

**Test.** The sideshow `wages` was written first, and hung in 7 of 40 seeds. No earlier workload sent a Parse beside a migration of its table. It now
catches the planted `keep-a-first-runs-locks`. Also `testing/sim/tests/waits/retries.rs`: `a_retry_that_waits_for_a_migration_does_not_hold_it_up` and
the next.

**Cost.** Such a migration waits 250 ms longer than it need. Each retry after a conflict starts one more timer.

**Model.** `testing/model/src/stand_ins.rs`, which was written after the fix.
