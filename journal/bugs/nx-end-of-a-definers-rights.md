# The end of a definer's rights was no revocation

Status: mended

**Found by.** A review of [the fix for old snapshots](nx-definer-in-an-old-snapshot.md).

**How it showed.** Four ways were left, for `SECURITY INVOKER` or for `OWNER TO` on a superuser's routine.

- An open transaction still ran it as its former owner for up to 100 ms after the acknowledgement. An aggregate kept its former owner's `EXECUTE` for the whole transaction.
- A caller put the change off for as long as it liked, by an open `CREATE TABLE` with the routine in a default.
- What it had written for a default committed after the change.
- A transaction that has defined anything sees the latest catalog. Its own new default or trigger then read erased rows through a definer that was made, replaced or granted after its snapshot.

**Cause.** A change of owner was a revocation only if the former owner could lose a right, and the trait was not looked at. The checks at the commit and against the snapshot went by the routines that a plan names.

**Fix.** Both changes are revocations, so they evict, wait out the leases and are audited. The use of an owner's rights is a need like any other, which each call judges now, against its snapshot,
and for its commit (`engine/src/execute/routine/owners_rights.rs`). A transaction's own snapshot still runs a definer's body that has since been replaced. That revokes nothing, and to refuse it would fail readers at each deployment.

**Cost.** A dump loads 110 ms slower for each definer or aggregate whose owner it changes. A transaction that sees a later catalog than its snapshot's gets `40001` if a default or a trigger calls another role's definer that is new since then.

**Test.** `./dev known-bugs lent_rights`.
