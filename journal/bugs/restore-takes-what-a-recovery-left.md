# A restore took an earlier one's sequences or rows for its own, after `recover`

Status: mended. No release had it.

**Found by** a tester of the operator's tools.

**How it showed.** `recover` discarded a restore, from whose sequence one number had been drawn. A later backup was restored, with 5,010 invoices, and the next was number 12.
And after `--keep-later` had lost an interrupted restore's claim, a restore of a moment with 100 rows showed 26,463.

**Cause.** [An earlier fix](hx-discarded-restore.md) took a cluster with no claim to have nothing else of that restore. But a rollback spares counters, and `--keep-later` the other shards' rows.

**Fix.** In a cluster that has been recovered, a restore looks for them (`restore/leftovers.rs`). It refuses if the oracle has a record of one of its sequences, or a shard has rows that no sound claim accounts for. Such a cluster is not empty.
To set the counters instead was rejected: no claim guards a counter, so a restore that had been paused and superseded could set one back under its clients.

**Test.** `a_restore_takes_no_sequence_from_one_that_recover_discarded` and the case after it, on real processes.

**Cost.** A restore that is interrupted in a cluster which has had `--keep-later` needs a new cluster.
