# Consensus: raft-rs, driven by hand

## The problem

A node runs many Raft groups. They must share fsyncs and packets, replay exactly from a seed, replace
a lost leader within two seconds, and hold no election merely because a machine is busy.

## Decisions

**`Raft`, not `RawNode`.** `RawNode` holds back all of a follower's messages until its disk has
synced, so a slow disk looks like a dead node. We sort messages ourselves: only votes,
acknowledgements and reports wait. With every sync taking 3 s there is no election, and a leader is
still confirmed within 10 ms. The cost is that we touch `raft`'s public fields, so its version is
pinned.

**Our own timers.** `raft` draws its timeout from ambient randomness, and notices a lost majority only
after one to two election timeouts. We count 100 ms ticks as they are run. Patience is 9 to 13 ticks
by rank. A leader that hears no majority for 9 resigns, and says so.

Milliseconds until the next commit, in the simulator, over 500 seeds each:

| fault | least | median | most |
|---|---|---|---|
| leader killed | 904 | 996 | 1,105 |
| leader frozen | 904 | 1,000 | 1,105 |
| leader cannot speak | 904 | 1,001 | 1,105 |
| leader cannot hear, and resigns silently (rejected) | 1,605 | 1,951 | 2,305 |
| leader cannot hear, and says that it resigns | 1,061 | 1,204 | 1,304 |
| all three restarted | 103 | 105 | 205 |

**Confirmation has its own two messages.** `raft`'s read index rides on heartbeats, and each answer to
one can provoke an append. The oracle confirms every batch, so it gets a numbered round and its echo.

**No commit index on disk.** The store records what it has applied, and a leader tells the rest. So
a commit costs no write, and followers learn of it with the next append or heartbeat.

**Snapshots are installed in place**, under a mark, outside `raft`. Staging a second copy would need
twice the space and a rename that the store does not have. The replica gives up its old contents,
which is safe because it does so only when it lacks committed entries that both others hold.

**The log is cut to the flush**, and then only as far as every member has it, or else to a bounded
tail. Heartbeats carry that point, so healthy followers keep no tail for the log's files to copy forward.

## Bugs found

All by reading the first version again; the random-fault test has found none.

| bug | now |
|---|---|
| A follower that applied more slowly than the leader gathered log without bound | it refuses entries past a bound |
| A restarted member could be handed the lead while replaying its log, because old entries' sizes are unknown | it must apply within a tick of committing |
| Messages held for a stuck disk had no bound | they have one |
| A leader whose disk alone was stuck sent heartbeats and applied nothing, for ever | it resigns after 3 s; a story |

## Left for later

- A leader applies only what it has synced itself, so its slow disk slows the group.
- Proposals made in the last round trip of a handover fail, though they were never logged.
- A follower acknowledges each append, even when several share a sync.
- Entries older than the cache are read on the node's own thread, 4 MiB at a time at most.
