# `recover` erases the only copy of a lost history's commits

Status: it now says so first, and the loss is open

**Found by** a tester of [the merging of two maps](../two-maps.md), whose last fix caused it.

**How it showed.** A shard split, a commit was acknowledged, and everything was killed at once. Four folders were put back and vouched for, against the manual.
`recover` had the one sound data node erase its copies, and said that no commit was lost. `--keep-later` erased them too.

**Cause.** By reading: a commit that is only prepared shows no fork. And nothing told the operator of the erasure.

**Fix.** The plan says that copies will be erased, and must be confirmed. Afterwards `recover` never says that nothing is lost.
To save those commits, it would have to read copies that must not be opened. That was not tried. Without the erasure, such a copy could win an election and stop the whole cluster.

**Test.** `two_maps::a_copy_that_split_in_the_lost_history_gives_way_to_those_that_are_served` checks the plan. `the_changes_of_a_child_that_gives_way_are_listed_as_discarded` is expected to fail.
