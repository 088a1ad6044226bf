# Sequences repeat after recovery joins two histories

Status: open

**Found by** a tester of recovery.

**How it shows.** Numbers that were given in the lost history are given again.

**Cause.** `fork::mark` makes last copies of only the two groups of the oracles, so the counters of a shard that went back with them do not leap.

**Fix.** None has been tried yet. 

**Test.** None yet.
