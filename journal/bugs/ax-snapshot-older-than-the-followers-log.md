# AX. With one node dead, a shard stayed down while its leader sent the same snapshot for ever

Status: mended

**How it showed.** A leader died while it was sending a snapshot, and the third replica had just restarted. That one was elected, and its snapshots were refused ten times a second. No answer was wrong.

**Found by.** Seed 1799418220536438, one of 51,267 fresh ones.

**Cause.** The new leader's store had gone back to its last flush, at entry 121. The half-filled follower had cut its log later than that, so it could not use the snapshot.
To apply more, the leader had to commit an entry of its own term, and a follower with no store acknowledges none.

**What was tried.** The first guess was the restart rule, since the leader's floor was 136 and `status` showed it "at entry 121". But that figure is what it had applied, and its log did reach the floor.
To let such a follower acknowledge entries would break the rule that the other follower has every commit. To let it take an older snapshot would leave a gap between its store and its log.

**Fix.** The refusal names the entry at which the follower's log was cut. That entry is committed, so a leader that has it applies that far, and sends a later snapshot.

**Test.** `snapshots::a_leader_whose_store_is_older_than_its_only_followers_log_still_refills_it`, in `multiraft`.
