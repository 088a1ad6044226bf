# AX. `recover` went on from a lagging or empty copy while running nodes kept better ones

Status: mended

**How it showed.** Every folder was copied, with one of a shard's three copies 1,000 rows behind. The other two nodes were drained, and the data nodes' folders were put back.
`recover` went on from the lagging copy, and the two then erased the only copies of those rows. Where all three nodes of an heir had been drained, it started that heir from an empty replica,
which never got its rows, though three running nodes had them.

**Found by.** A tester of the fixes to `recover`, who had not written them.

**Cause.** `recover` weighed only the copies of a shard's present holders. The [old copies](ax-restored-copies-erased.md) join those once the map has moved the shard back, which it never does to a drained node.
`status` spoke of them only if no holder had a copy, and then said to undrain just one.

**Fix.** If a shard can elect no leader, and no holder has a copy from after its last move, any running node that keeps an old one may have the best (`Survey::old_keepers`). So may one that is still starting.
While there are such nodes, `recover` asks nothing and gives no order. It refuses at once if one is drained, and otherwise waits 30 s for the move. Both it and `status` name every node to undrain,
and every holder to start. To give the old copies up, the operator stops their nodes.

**Test.** In `node`, `cold_copies::no_shard_goes_on_from_a_lagging_copy_while_drained_nodes_keep_better_ones`, `no_heir_goes_on_from_an_empty_replica_while_drained_nodes_keep_its_copies`
and `a_shard_goes_on_without_the_old_copies_once_their_nodes_are_stopped`. Two earlier stories recovered beside drained nodes, and now undrain them first.

**Cost.** An unopened copy cannot say how far it had got, so `recover` refuses for one that is no better too, and recovers no other shard meanwhile. It cannot know of the copy on a node that is down.

**Afterwards.** A tester of this fix found that `recover` waited for a move back which the map never made, if the holders knew that they lacked commits. Such a shard now moves back too: `cold_copies::a_shard_moves_back_to_its_best_copies_though_a_holder_has_a_stale_one`.
Another found that it moved back only once: `it_moves_back_again_for_an_old_copy_whose_node_starts_late`. By reading, it still does not while a holder is evicted; that was not staged.
