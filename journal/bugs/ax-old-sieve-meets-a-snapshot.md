# AX. A replica kept its old sieve while it installed a snapshot

Status: mended

**How it showed.** By reading. After `recover`, a replica's own history may have gone further than the last copy's. Its sieve could then drop rows
of the snapshot that replaced it: those of slots that it had ceded, or of a table that it was purging.

**Cause.** The sieve was replaced only once the snapshot was whole.

**Fix.** An installation begins by giving the store a sieve that keeps everything.

**Test.** `snapshots::a_snapshot_does_not_meet_the_sieve_of_what_it_replaces`, with the planted bug `sift-a-snapshot-as-before`.
