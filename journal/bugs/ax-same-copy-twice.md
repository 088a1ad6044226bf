# AX. To go back to the same copy twice gave OIDs and serials twice

Status: mended

**How it showed.** A shard's three folders were put back from copies, and `recover` was run. A table was made and filled. After the same was done again, a new table got that one's OID, and showed 47 of its rows. Serial columns repeated too.

**Found by.** A tester of the fixes to `recover`, who had not written them.

**Cause.** A copy [leaps once more](ax-sequences-repeat-after-recover.md) for each recovery that it has missed, and those were counted by the members that they had given up. One that gave up nobody left no trace.

**Fix.** Each recovery adds a million to the group's term, above any that the oracles have noted. So the terms count recoveries: the survivor's sequences leap once for each million between its log's last term and its new one
(`replica/src/group/salvage.rs`). Where they leap more often for another reason, so does the term. A source that is to make a split again leaps at least as often as that heir's term shows, since the heir takes over its count
(`node/src/admin/recover.rs`). The map's generation would not do: it rises for other shards and for each eviction, and a copy does not say in which it was made.

**Test.** `cold_copies::to_go_back_to_a_copy_again_gives_no_number_twice` and `nor_does_a_copy_from_before_a_split_whose_heir_has_been_recovered`, in `node`.

**Cost.** None that is new in a first recovery. The count [can still fall short](ax-sequence-that-outran-its-leap.md) if no term shows the earlier recovery.
