# AX. `recover` could not bring back a shard whose folders had been copied before it split

Status: mended

**How it showed.** The data nodes' folders were copied, a shard split, and the copies were put back. `recover` failed after 30 s, every time, though the source had the rows of both halves.
If the heir's nodes were down it did worse: the source let go of the heir's slots, and dropped the only rows.

**Found by.** A tester of the operator's tools, who had not written the code. The second case was found by reading.

**Cause.** The heir's three replicas were empty and all up, which passed for a group that needs no help, and its source waited for it. Nor could a source make again any split
but its one last. And an heir with no running copy was taken to have its rows elsewhere.

**Fix.** Such an heir is recovered from an empty replica, if a running copy of an ancestor may hold its slots. A source then makes its splits again in their first order, each with all the slots
that it gave then (`node/src/follower.rs`). `recover` leaves alone a source that would have to drop the rows of a shard whose slots no running node holds, and says which nodes to start.

**Test.** `cold_copies::a_shard_that_has_split_since_the_copies_were_made_gives_each_heir_its_rows_again` and `it_keeps_the_rows_of_an_heir_whose_nodes_are_down`, in `node`.

**Cost.** A last copy that has missed a split stays down for as long as all of that heir's nodes do. It used to go on without the heir.

**Suspected.** The author of this fix thinks, from reading, that the refusal could last for ever in one case, which nobody has staged. The source's store is stale across two splits, so it reports the slots of both heirs.
The younger heir has its rows, and the older is [stranded](ax-heir-with-no-rows.md). `recover` would then leave the source alone until the older heir has slots (`Scene::unclaimed`), which only that source, once led, can send it.
A refusal erases nothing.
