# AX. A coordinator that only evicted oracles knew of read stale rows

Status: mended

**How it showed.** Two oracles were given up with `recover` while they still ran, against its instructions. A coordinator that had first joined through
those two, after they were cut off and before the recovery, went on taking their timestamps. It read about a minute in the past, and missed acknowledged commits.

**Cause.** A data node serves any snapshot above its horizon, and nothing said which oracles had issued it. The leader of the restored map
[goes to every coordinator that it lists](a18-timestamps-from-evicted-oracles.md), and a new coordinator asks the data nodes whether its map has been restored. But both
take time, and a coordinator that was cut off during the recovery could read first.

**Fix.** The map counts *generations*: one begins whenever `recover` restores it or evicts a node.
- Every frame bears the latest generation that its sender has heard of, and a node notes that before it reads the frame (`rpc/src/generation.rs`). So it passes through relays, and
  from a leader to the followers that may succeed it, whether or not their own maps are behind.
- A node that has heard of a later generation than its map's takes no timestamps, and fetches the map from the data nodes or another oracle (`oracle/src/client.rs`, `placement/src/client.rs`).
- Each snapshot knows the generation that issued it, and that is checked after every answer from a shard (`txn/src/snapshot.rs`). A shard that has a commit of a later
  generation has said so in that very answer. The statement is then run again, or its transaction fails with `40001`.
- A restored map goes on above every generation that a running node has heard of, even if the map that began it is lost. One that turns up later is [overtaken](ax-generation-whose-map-is-lost.md).

To refuse old timestamps at the shards would have refused honest reads of history too, and would stop working once the new oracle had drifted back to the clock.

A coordinator that reaches nothing but evicted nodes cannot be told, since they look like a whole cluster to it. Until it reaches any other node it reads no
row that they do not hold, but answers from its cached catalog. That is why `recover` still asks that the lost be switched off.

**Test.** `crates/node/tests/stories/generations.rs`, its first three stories, with the planted bugs `hear-of-no-generation` and `outlive-a-generation`; and `a_map_that_missed_two_evictions_of_which_nodes_have_heard_is_restored_above_them`, with `restore-below-a-generation`.

**Cost.** A transaction that is open across a `recover` fails with `40001` at its next read or write, whichever shard that is at. The generation takes a byte of a
frame's header that was zero or one. It stops rising at 254, and only the earlier guards remain from then on. The map's log has one more command, and a node's report one more field.
