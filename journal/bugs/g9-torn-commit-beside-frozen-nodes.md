# G9. A commit was torn while `status` said healthy

Status: mended, from cluster version 7

**Who found it.** A tester of the core, on real processes. The known issues had called it possible, and never seen.

**How it showed.** Two oracles and two data nodes were put back from old folders, while the data nodes that knew better were frozen. One commit had set 200 balances to 1, and they summed to 168.

**Cause.** A data node compared the oracles' log with its own history only as it started. And if both histories had a term of the same number, only timestamps told them apart, so clocks that went back with the disks passed.

**Fix.** [Each shard meets each primary](../meeting-a-primary.md) before it serves it, and goes by the primary's random number. A node whose shard fails the check restarts, and stays out of service.

**Test.** `four_disks::nor_does_it_serve_them_if_it_was_only_cut_off`, `nor_if_their_clocks_went_back_with_their_disks` and `a_finish_that_arrives_from_a_lost_history_is_not_heeded`, each with a planted bug.
The model `histories`. On real processes, `no_commit_is_torn_by_old_folders_while_the_nodes_that_know_better_are_silent`.

**Cost.** One lookup in a small table for each request to a shard. After a change of primary, a shard's first request waits for three round trips to the oracle and one entry of its own log. A leader that cannot reach the oracles then serves nothing until it can, or hands over. A new message and log command.
