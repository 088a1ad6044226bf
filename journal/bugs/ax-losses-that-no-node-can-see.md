# AX. After several faults, data can be lost in ways that no node can tell from a safe case

Status: mended, but for three limits

**Two wiped or [old](ax-old-disks-that-all-lack-a-commit.md) disks and a third that is behind.** The shard [waits for `recover`](ax-two-wiped-disks.md) if the map's leader knows that it had got further.
[Each oracle saves that note](ax-oracles-forgot-how-far-shards-had-got.md), but it lacks the last second before the loss, and whatever happened while that oracle was down or reached no data node, or before it lost its disk.
Oracles could pass whole notes on, but that takes a new message, and a note that is no longer true would go round for ever.
For [the oracles' own two groups](ax-oracles-on-old-disks.md) the other nodes keep the note, until they restart. To save it would add a sync to every data node's log twice a second.
And one of them must reach the oracles as they start. A tester of these fixes showed that a pause of 0.8 s was too long, so they now wait up to 1.5 s to hear from any. They cannot wait for ever, since data nodes need the map in order to start.
Without a note, every disk and memory that is left is just as it would be had the third copy kept up, and then the two must refill by themselves (promise 61).
To wait after every double loss would close this, and would stop that. The last second could be covered only if every commit
waited for the oracles' disks, or for all three copies, and then one dead node would stop a shard (promise 54).

**`vouch` for an old disk.** It is refused, or [elects no leader](ax-vouched-for-one-at-a-time.md), on the same evidence, and with the same gaps. Without that evidence `vouch --all` must accept disks that look just like old ones (promise 68).
[Damage to the last 250 ms of a log](ax-log-that-lost-its-end.md) looks like a torn write.

**`recover` from a copy that was behind.** The commits are on no disk that is left. To refuse would keep the rest of the shard's rows from their owner too, so it says what may be lost, and asks.

**Nodes that were given up and still run.** To a coordinator that reaches only them, they are a majority of every group, with one copy cut off, and must serve (promise 54).

**`init` from an old backup.** That backup, with no oracle running, is just what the first `init` sees.

**Fix.** The oracle's log now records every commit's positions, so the notes and their gaps are gone, and `recover` leaves no transaction in part. See [recovery to one moment](../recovery-to-one-moment.md), which also states the three limits that remain.

**Test.** `crates/node/tests/stories/whole_books.rs`, and `./dev sim --fault disaster`.
