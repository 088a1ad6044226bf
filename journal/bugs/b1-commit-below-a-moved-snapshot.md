# B1. A commit landed below a snapshot that had moved, and an update was lost

Status: mended

**How it showed.** Acknowledged deposits of 10 and of 1 turned 100 into 101, at SERIALIZABLE. With a lost lock in place of a savepoint, one
snapshot showed a credit without its debit.

**Cause.** A commit took its timestamp before its prepares, and a whole transaction even before its locks. Each row's floor was to refuse a
timestamp that had become too old. But a snapshot that moved raised no floor for the rows that it had locked. Once such a lock was lost, or
given up by `ROLLBACK TO`, a commit could land below the snapshot, which then took the old row for the newest.

**Fix.** Every commit takes its timestamp after all of its prepares have been answered, so it is above every snapshot that could have seen
the old rows. The floors of rows are gone. A home still binds an undecided writer above a reader's snapshot, and a new leader still outlasts
earlier leases.

**Test.** `refreshes::nothing_commits_below_a_moved_snapshot_at_a_row_whose_lock_is_given_up_later` and its neighbour; `commits`; the
planted bug `stamp-before-the-prepares`; the model `refresh`.

**Cost.** Two hops in every commit, beside those of [B17](b17-reader-waits-for-a-witness.md). On the wire, the answers to `Prepare` and
`Fused` carry no floor.
