# AX. `recover` never brought a shard back if its folders were put back while a split was under way

Status: mended

**How it showed.** The data nodes' folders were copied. Later they stopped while a split was copying rows, and the copies were put back. `recover` failed after 30 s, every time, with a hint to run `recover`.

**Found by.** A tester of the fixes to `recover`, who had not written them.

**Cause.** An empty heir is recovered if [a copy that cannot yet say its slots](ax-unflushed-source.md) is of one of its ancestors. Those were sought among the map's shards, where an heir
is not listed until its split ends. So the heir passed for a group that needs no help, and its source waited for it.

**Fix.** The ancestors of such an heir are its source, and those of its source (`placement/src/diagnosis/prognosis.rs`). The split then begins again.

**Test.** `cold_copies::copies_that_are_put_back_while_a_split_is_under_way_go_on` in `node`.

**Afterwards.** A tester of this fix found that `recover` still waited for a leader of the source that had no majority. Its last copy now counts at once:
`cold_copies::a_last_copy_goes_on_though_the_heir_of_its_unfinished_split_is_empty_on_running_nodes`.
