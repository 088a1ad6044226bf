# record-2 and runbooks-3. A restore hid new rows from an outbox's poller

Status: mended

**Found by.** A tester of clients under faults, and a tester of the runbooks.

**How it showed.** After a restore, the manual's poll of an outbox never gave any new row. The old cluster's timestamps had been a minute ahead, after `recover` had replaced its oracles.

**Cause.** Transaction ids are timestamps, and rows store them. A restore left the new cluster's timestamps where its own clock had put them, so new ids sorted below the poller's place.

**Fix.** Once it has claimed the cluster, and before it writes a row, `restore` has the oracle go past the last moment that the backup covers (`Overtake`). That is the backup's end and not the restored moment, since a poller may keep its place elsewhere. A cluster that is still at version 8 cannot be asked, so the restore waits for up to two minutes, and then fails with a hint.

**Cost.** One request. If the backup came from clocks that were far ahead, the new cluster's timestamps stay ahead for ten times as long. Times of day are [corrected for that](../times-of-timestamps.md).

**Test.** `a_restored_cluster_gives_transaction_ids_above_those_in_its_rows` in `testing/sim/tests/rules/backups/restores.rs`, with the planted bug `restore-below-the-backups-timestamps`; and `tests/known-bugs/cases/timestamps.py`.
