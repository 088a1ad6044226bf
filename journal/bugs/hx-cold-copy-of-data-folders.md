# A cold copy of only the data folders loses its last quarter second

Status: open

**Who found it.** A tester of the operator's tools, on real processes.

**How it showed.** The cluster was stopped gently just after 200 payments. Its data folders were later put back beside newer oracles, and `recover` discarded the last payments, though the copy had them whole. It gave the time, and wrote them to its file.

**Cause.** `recover` goes back to the least resolved timestamp. A shard logs one four times a second, and none as it stops.

**Fix.** None has been tried. A last resolved timestamp needs the oracles, which may be stopping at the same moment.

**Test.** `the_folders_of_stopped_data_nodes_bring_back_their_last_commits`, which is expected to fail.
