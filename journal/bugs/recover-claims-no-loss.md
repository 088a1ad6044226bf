# `recover` said that no commit was lost, when it could not know

Status: mended

**Found by** a tester of the operator's tools.

**How it showed.** One of three machines was down while 100 payments committed, and the other two were lost. `recover` said `no last copy was behind, so no commit is lost`, and none of the 100 was left.

**Cause.** The loss itself [cannot be noticed](hx-losses-that-remain.md): only an oracle that has lost nothing can show that a copy has kept up. But the command took the want of evidence for proof.

**Fix.** If the oracle went on from a last copy, and a shard did too or has a transaction in doubt, it says so, and gives the time after which commits may be gone.

**Test.** `recover_says_that_no_commit_is_lost_only_if_it_knows`, on real processes, and `four_disks::recover_does_not_call_a_copy_whole_if_the_only_oracle_fell_behind_with_it`.
