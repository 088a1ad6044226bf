# `recover` tore an acknowledged commit, and said that nothing was lost

Status: mended (carried-1)

**Found by** a tester of commit and replication, in 0.5.0. Release 0.4.1 has it too.

**How it showed.** After a `recover` that discarded nothing, a shop's balance was one less than the count of its sales. The damaged shard had never lost its majority.

**Cause.** Additions A and B had committed on one row, A first, and the leader had heard only of B when the fence went up. After 200 ms it asked the oracle about A.
Behind a fence it may finish nothing, and `finish_the_committed` dropped A with `filter_map` and returned `Ok`. Its caller took that to mean that nothing undecided was below B, and folded B.
After the restart the row had a version later than A, so A counted as shown already, and was dropped with no word.

**Fix.**

- `finish_the_committed` returns an error behind a fence, and also if any commit that it was told of is still in doubt when it ends.
- A leader that has not caught up logs no fold.
- An inherited addition counts as shown only if the store has a version with its very timestamp. If it has been passed over, its columns become [lost values](../lost-values.md), so a like mistake can no longer be silent.

The first idea was to fold nothing at all behind a fence. That is safe too, but `--keep-later` would then lose additions whose commits the shard had heard of and the last oracle had not.

**Cost.** One more read of the store, for an inherited addition that is older than its row.

**Tests.** The model is `testing/model/src/fenced_folds.rs`, and the stories are in `testing/sim/tests/rules/hard_cases/fenced_additions.rs`.
Half of the simulator's disasters now begin with a rush of additions to one row, amid which a coordinator crashes. They catch the planted bug `settle-behind-the-fence`.
`tests/known-bugs/cases/recovered_additions.py` has the tester's two cases.

## The half-kept commit of `recover --keep-later` was not this

A case of `recover --keep-later` once kept 64 of the 200 rows of its last commit, and was then changed so that its last commit changed no value. The cause had only been guessed.

That commit was `SET balance = 1`, which makes no addition. The case puts every oracle's disk back, so the commit's decision is lost, and only what the one surviving data node had finished is left.
It was run again with that node killed at set times after the acknowledgement. At 0.5 ms all 200 rows had the value before, and at 2 ms and 20 ms all had the last. So each shard keeps the commit if its finish
arrived in time, and the old assertion asked for a commit whose only record the case had destroyed. `--keep-later` says that it may leave transactions in part.

The first attempt at a strict form was a new case that killed the node at once, and demanded that a plain `recover` leave the commit whole or absent. A tester of the fixes showed that it proved nothing:
that recovery goes back to the fork, before both commits. It was removed. As that tester proposed, the old case ends on a commit that changes every value, waits until the survivor has logged its finishes, and demands that value.
It still does not kill the node at the acknowledgement, as it first did. Passing that would take `--keep-later` to finish a prepared commit on other shards' evidence, which was not tried, and which could not help a carried one.
