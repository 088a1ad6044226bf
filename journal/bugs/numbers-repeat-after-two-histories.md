# Sequences repeat after recovery joins two histories

Status: mended, from cluster version 7

**Found by** a tester of recovery.

**How it shows.** Numbers that were given in the lost history are given again.

**Cause.** `fork::mark` makes last copies of only the two groups of the oracles, so the counters of a shard that went back with them do not leap.

**Fix.** The incarnation counts the recoveries that lost commits together with the oracles, and every counter leaps for each. See [sequences after a recovery](../sequences-after-a-recovery.md).

**Test.** `four_disks::no_number_that_was_given_in_the_lost_history_is_given_again`, with a planted bug. The tester's case passes on real processes.

**Cost.** After such a recovery, sequences at sound shards skip too.
