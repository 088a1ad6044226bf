# A slot was lost if its consumer was connected during a recovery

Status: mended

**Found by** a tester of feeds and backups (additions-5).

**How it showed.** The slot became `lost`, and blamed `--longest-snapshot`. Neither the LSN in the error nor `pg_replication_slot_advance` helped.

**Cause.** The lease outlived the recovery, and wrote its confirmed position into the slot that had been taken back. That put the hold inside the discarded span.

**Fix.** A lease is never saved once a recovery may have lost commits since it was acquired.

**Cost.** After a recovery that lost nothing, each renewal of an older lease asks an oracle first.

**Test.** `feeds::a_slot_whose_consumer_had_confirmed_a_discarded_commit_goes_on_once_it_is_advanced` in `node`, with the planted bug `save-a-lease-across-a-loss`; `tests/known-bugs/cases/feed_recoveries.py`.
