# A8. A shard stayed down after a crash of everything

Status: mended

**How it showed.** A leader died with its last configuration on its own disk alone, and its successor called the move off. After a restart of
every node, all three replicas waited for ever for the newcomer, which had discarded its copy.

**Cause.** A restarted replica waited for the witnesses of every configuration with the highest number. Two leaders can log rivals under one
number, and the loser's may even have the higher.

**Fix.** It goes by the configuration in the best log, by last position. Whoever holds a committed entry that this log lacks has a better log,
so the rule is as safe as before (`replica/src/group/restart.rs`). The model of a swap checks the new rule (`model/src/members.rs`).

**Test.** `moves::a_configuration_that_lost_to_a_rival_holds_up_no_restart_of_everything` and `…_of_its_author` in `replica`, and
`chaos::faults_that_are_aimed_at_moves_lose_nothing_and_the_groups_recover`. The planted bug is `go-by-the-highest-configuration`,
which the simulator's fault `call-off-move` catches.
