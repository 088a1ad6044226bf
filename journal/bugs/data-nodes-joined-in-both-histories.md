# `recover` refused if data nodes had joined in both histories

Status: mended

**Found by** the author of [the merging of two maps](../two-maps.md).

**How it showed.** A shard split onto new data nodes, and the oracles then went on from folders that were older than those nodes. Another data node joined. `recover` said to restore a backup, though the shard was on three sound disks.

**Cause.** Ids were counted out, so the oracles gave the new node the id of one that they had lost. A shard's log names its members by id, so the two maps could not be merged.

**Fix.** From cluster version 7, a data node that joins after `init` gets an id that is a hash of its name, address and zone, and of how many recoveries the map has had.
So two nodes get different ids, but for one pair in a billion. A lost node that joins again on an empty folder, as its refusal advises, gets its own id, and is refilled like any that has lost its disk.

| not chosen | why |
|---|---|
| Give one of the two nodes another id at the merge | The id is in its folder, and in the logs of every shard that it holds. |
| Have the new node give way, as a coordinator does | It may hold shards by then. |
| Take ids from the clock, or at random | A node that joined in both histories would have two ids and one address. |

If a new node has only the name or only the address of a lost one, the operator must choose. `recover` says to `node remove` the new one, and then goes on.

**Test.** `two_maps::recover_joins_two_histories_though_data_nodes_have_joined_in_both` and the three stories after it, with the planted bug `count-out-a-data-nodes-id`.

**Cost.** Such an id takes five bytes in a message, where it took one. The balancer breaks ties among such nodes by their hashes, and no longer by the order in which they joined.

**Two doubts of a reader.** *A hashed id may be that of a node which the newcomer displaces.* It cannot: the id is chosen while that node is still listed, and only coordinators are displaced, whose ids are counted.
A data node that is removed stays listed for good. *Ids still collide until an upgrade is finalized.* They do, since 0.4.0 must be able to apply each admission, and oracles whose folders are from before then count again.
`recover` then refuses, and changes nothing. The manual had dropped its advice to add no node first, and has it again for that case.
