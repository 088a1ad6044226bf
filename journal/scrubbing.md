# Scrubbing, and dropping a damaged copy

**The problem.** Most of a ledger is never read again. Rot was found only when a refill read it, which is just when a copy is already missing. The node then halted until an operator emptied it.

## Finding it

A thread iterates over each of RocksDB's families, past the cache, at up to 16 MiB a second. It rests nine times as long as a round took, from 10 s to a day. A node of 60 TB takes six weeks.

Comparing replicas by hash was not built. Each drops garbage in its own time, so their bytes differ by design. The simulator compares copies instead.
The log is not scrubbed, since it turns over in minutes.

## Being rid of it

The first guess was to clear the group and take a snapshot, with no restart. But clearing only writes a tombstone. Compaction would later read the bad block, and stop the store.

| option | cost | verdict |
|---|---|---|
| refill the whole node | days, for one block | only if nothing less will do |
| RocksDB's repair, without the file | it rebuilds the manifest, which alone holds the order of ingested files | not tried |
| **drop the file unread, with the groups that it covers** | a shard or two | chosen, but RocksDB allows it only below level 0 |

A dropped file may have held tombstones, so its groups are cleared both before and after. Until the second clearing is flushed, the store counts as damaged throughout.

## Not losing data by it

A copy with one bad block is nearly whole, and may be the best there is. So it goes only if the others have a majority of whole copies, of which one has no known damage.

To ask while serving is a race: two nodes can each count on the other. So the node restarts, and asks again before it opens a replica. A whole store is only renamed until the refill is over.
The planted bug `drop-a-damaged-copy-unasked` is caught by two stories in `crates/node/tests/stories/rot.rs`. The simulator's fault is `rot-store`.

**What a tester found.** With a second node down, the damaged one had to keep its copy. It led again, a scan met the block, and it halted, since it had restarted once already. Every shard was then down.
Now a damaged node avoids leading, as a slow one does, and always restarts.

**Left open.** If all of a shard's copies are damaged, each in another block, nothing joins their good parts.
