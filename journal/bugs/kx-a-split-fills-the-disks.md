# An operator's split halted data nodes

Status: mended

**Found by.** A tester of the operator's tools.

**How it showed.** On disks at their reserve, `ledgerline split` halted up to all three data nodes.

**Cause.** Only the balancer checked for room, and only as it planned. No copy looked at the disk while it ran, and nor did a snapshot.

**Fix.** The command refuses a split whose rows would not fit above the reserves. A child's leader and a snapshot's receiver wait in the last quarter of theirs.

**Test.** `testing/sim/tests/rules/disk_room.rs`: `an_operators_split_must_fit_above_the_reserve`, `a_refill_waits_for_room`.

**Cost.** A shard stays a copy short while that copy's disk has no room.
