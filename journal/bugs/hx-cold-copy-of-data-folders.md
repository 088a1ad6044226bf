# A cold copy of only the data folders loses its last quarter second

Status: mended, from cluster version 7

**Who found it.** A tester of the operator's tools, on real processes.

**How it showed.** The cluster was stopped gently just after 200 payments. Its data folders were later put back beside newer oracles, and `recover` discarded the last payments, though the copy had them whole. It gave the time, and wrote them to its file.

**Cause.** `recover` goes back to the least resolved timestamp. A shard logs one four times a second, and none as it stops.

**Fix.** Resolving takes an oracle and a majority of the shard, and any of those may stop first. So on SIGTERM a data node takes a timestamp, and stays until its shards have resolved it. An oracle does the same for every shard (`node/src/stop.rs`).

**What else was weighed.** A pause of fixed length would only make the loss rarer. The oracle could keep the shards' positions as of each restart, which would serve after a kill too. But a commit's decision may then be at the oracles alone, who forget it.
So a copy of the data folders alone cannot be sure of commits that came as its nodes were killed, or after they were told to stop.

**Test.** `cold_copies::the_data_folders_alone_have_every_commit_from_before_a_gentle_stop_in_any_order`, with a planted bug. On real processes, `the_folders_of_stopped_data_nodes_bring_back_their_last_commits`.

**Cost.** One new request. It runs beside the handover and within the same 5 s, but a node that finds no oracle now takes 2 s to stop.
