# Fx. A role could fend off a revocation of several objects, by a deadlock or by evicting it

Status: mended

**How it showed.** A role locked its second table, let `REASSIGN OWNED` take the first, and then asked for that. The revocation was the
younger, and so got `40P01`, as often as it was sent in a block. An owner could also evict it, with a `REVOKE` of its own that had begun earlier.
The revocation was then run again, with five more seconds to wait.

**Cause.** A wait that would end in an eviction was to the deadlock detector like any other. And each run had its own deadline.

**Fix.** Such a waiter evicts at once where it would have been the victim (`shard/src/waits.rs`, `txn/src/outwait.rs`). A rerun has only
the patience that its earlier runs have left (`sql/src/catalog/author.rs`).

**Test.** `privileges::a_role_cannot_fend_off_its_revocation_by_closing_a_deadlock` and
`nor_as_an_owner_by_evicting_it_with_a_revocation_of_its_own`, in the simulator.

**Cost.** In such a deadlock it is the holder that fails, with `40001`, though it is the older. Two promises meet here: that the youngest
fails, and that no lock puts a revocation off. The second prevails, since otherwise a role could keep its rights. That is [a known issue](fx-youngest-revocation-wins.md).
