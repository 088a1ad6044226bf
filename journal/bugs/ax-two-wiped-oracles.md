# AX. Two wiped oracles refilled from a third that was behind, and new tables were not found

Status: mended

**How it showed.** One oracle was down while tables were defined and shards moved. The other two lost their disks, and all three were started. The cluster went on, but a table that had just
been created gave `42P01`, `status` showed a shard on nodes that it had left, and a split never ended.

**Cause.** As for [a shard's two disks](ax-two-wiped-disks.md), the third log was all that anyone reported. So the catalog's epoch and the map's version went back, and were used again.

**Fix.** The answer to each heartbeat says what that oracle has applied of its two logs, and every node remembers the latest. An oracle whose logs are empty asks the nodes before it takes its seat
(`node/src/council.rs`), and then waits just as a shard's replica does. `recover` restores the newest map and leaps the epoch, and evicts nobody.

Once an oracle had been replaced, two empty ones never refilled, even from a third that had kept up: they wanted two charters, or three equal `--join` lists.
One charter is now enough if every oracle that it names has answered (`node/src/charter.rs`; `last_map::so_do_they_once_an_oracle_has_been_replaced`).
If the third has another cluster's folder, the two take up that cluster, whose oracles serve none of this one's nodes. No row is harmed, and the right folder puts it right (the story after that one).

It goes unnoticed if [no node that heard of the later entries still runs](ax-losses-that-no-node-can-see.md).

**Test.** `last_map::from_an_oracle_that_was_behind_they_refill_only_on_an_order_and_no_definition_is_hidden` in `node`, with the planted bug `refill-from-a-copy-that-is-behind`, and the story before it.

**Cost.** There are no timestamps in that case until an operator acts. An oracle on an empty folder starts to refill later by one survey, or by some 3 s if no other has the map yet.
A node's report and the answer to a heartbeat each have one more field.
