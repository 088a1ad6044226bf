# Waits of restarts, joins, replacements and splits

Status: mended, but for two that have no fix

**Found by** a reading of the journal. None loses data. The first has a story that is expected to fail, `known_bugs::a_node_restarts_just_as_another_dies`.

| how it shows | why it is left | way out |
|---|---|---|
| A node restarts within 6 s of another's death, and their groups wait. | No fix is possible. The dead node and the restarted one may have committed alone. If the restarted disk is then put back, the two that run see just the same. See [the restart rule](../restart-rule.md). | `vouch` |
| An oracle of an older release, started on an empty folder after finalizing, halts when it sees the map. | It must not serve, and its code is already released. | Start the new release. |

## Mended

| how it showed | cause | fix, and its cost | test |
|---|---|---|---|
| A node that started while its link to the map's leader was cut waited to join. | A join may not be relayed, since the leader records the key of the connection. | An oracle that follows checks the key and the address, and passes the join on. The leader takes that only from a seated oracle's key. Oracles issue the certificates, so nobody new is trusted. A tester then found that a node still waited if only the leader's calls to it were lost, so it now asks the others then too. It needs cluster version 7. | `joining::a_node_starts_while_its_link_to_the_maps_leader_is_cut` |
| A split started again for as long as its rows were written faster than they were copied. | Nothing held writers back. By reading, a slower load could also keep the backlog above one lot for ever, so that the cut never came. | Once an attempt has overflowed, a write waits while half a parcel is waiting, for a second at most, and not at all if the copy has stalled. So that shard's writers run at the copy's pace. The cut comes after four parcels that have caught up. A change of leader still starts the copy again. | `splits::faults::a_split_ends_though_its_rows_are_written_faster_than_they_are_copied` |
| A drain waited while a node of another zone was dead. An oracle could not be replaced while another was dead. | A group filled a demoted member's place before it made any swap. The newcomer either might not take that place, or took it, and then nobody could replace the voter that was leaving. | A demoted member that is wanted keeps its place, and the swap is made among the other voters. That is the ordinary swap with a stricter quorum, so the demoted can be reinstated at any step. A move now ends with two running copies, where it used to stall with three. To promote the newcomer and then drop the voter that leaves was rejected: one zone would have two of three voters in between. For oracles it needs cluster version 7. | `zones::a_node_is_drained_while_another_zone_is_down`, `oracles::an_oracle_is_replaced_while_another_is_dead`, and the model `members`. That holds in the 15 million states from `PairAnnounced`, and the gate starts from `PairJoint` |
