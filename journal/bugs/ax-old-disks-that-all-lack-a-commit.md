# AX. A shard went on from old disks without a commit, though the map's leader knew of it

Status: mended

**How it showed.** One of a shard's nodes was down during a commit. Of the other two, one lost its disk and one came back on an old copy, or both came back on old copies.
The oracles ran throughout. The shard went on without the commit, and `status` called it healthy.

**Cause.** Only an empty replica heeded [the note of how far the shard had got](ax-two-wiped-disks.md), and only if just one log was left.

**Fix.** Every restarted replica of a shard goes on waiting if all have answered and no log, its own included, reaches the noted entry (`replica/src/group/restart.rs`).
`status` says so and names `recover`, which goes on from the best copy and evicts nobody. The entry was committed, so after any one fault, or a crash of everything, some log has it.
A last copy leaps beyond the noted term too, so that it never seems to be behind afterwards.
A last copy that is still its shard's only voter waits in the same way if its disk is old. It must not then count as a majority, or `recover` would find nothing to do.

[The oracles' own groups](ax-oracles-on-old-disks.md) now wait likewise.
The note has [the same gaps as before](ax-losses-that-no-node-can-see.md).

**Test.** `last_copy::old_disks_that_all_lack_a_commit_go_on_only_on_an_order` in `node`, with the planted bug `go-on-from-old-disks`,
and `last_copy::a_last_copy_that_is_still_alone_can_be_recovered_again_from_an_old_disk`.
The leap has `last_copy::a_copy_from_before_an_earlier_recovery_does_not_seem_to_lack_commits_after_its_own`, with `leap-short-of-the-note`.

**Cost.** Such a shard is unavailable until an operator acts. That includes one whose three disks were put back on purpose.
If two copies that lack the commit go on all the same, because they were given no note, a third that has the note [joins them
some 10 s later](ax-shard-forgot-why-it-waited.md).
