# Splitting a shard under load

## The problem

A shard holds a range of slots, but its keys sort by primary key, so that a range scan is a merge. The
rows of half its slots are thus every other row, and there is no place to cut. Moving data is also where
Dgraph and CockroachDB lost writes, and a leader here holds much that is in no log: locks, waiters,
tallies, a home's notes. None of it may be lost, and no client may see an error.

## Decisions

**Copy into a new group, and do not divide the old one.** Dividing in place would have every replica
rewrite half its keys while applying one entry, would make a group that is born by replaying a log (a
new case for the restart rule), and would still need a move afterwards. An heir is an ordinary group,
founded empty on the nodes where it should end up. The price is that the copy passes through its log.

**One entry is the split.** Before the source logs it, an attempt is only junk in the heir, which the next
clears. After it, the heir's log already has everything, so any leader of the source can finish with one message.

**The cut is a handover to two leaders.** The first plan held only the requests for the ceded slots. But a
request spans slots: a write may be halfway through rows of both halves, waiting in a queue, and every
verb would have had to check again after every wait. Instead the leader ends, as at any handover, and two
start from its bequest. A leader's slots never change, so they are checked once, in `dispatch.rs`. Both
halves pause, where one would have done: for three log rounds at the source, and four at the heir.

**A request names its whole route, and must match exactly.** Checking only its keys would spare each
coordinator one refusal. But a scan names no keys, a prepare must learn that it has two shards now, and a
deposed leader would answer half of a write with the answers that it kept for the whole.

**Both halves keep every transaction.** So a coordinator's progress, kept by range of slots, stays true of
each part. A half with no row of a write that meets a split may have counted it, and takes the next write for a copy.
It then answers none of that one's changes, and is sent them again, like any that a shard leaves (`size-limits.md`).

**Both halves keep every decision.** A decision does not name its home. Storing the slot would cost each
transfer four bytes for good, to halve something that is copied once and expires within minutes.

**Each page is read as of its own instant.** One frozen view would pin the store for the whole copy. A page
goes before every write that is still waiting, which is all the order that is needed.

**A size is counted in the log**, as rows commit, and not asked of the store. The store's figure includes
ceded rows until they are compacted away, and would have the map split the source again.

## What failed

- The simulator's checks took a source's sifted rows for history, though the heir may yet undo a spilled
  one. Hence `Sieve::has_moved`.
- The store's sifter compacts a busy stretch once half of it is waste, and wants every prefix of its sample to
  agree. A ceded half only just reaches that, so moved keys have a lower bar of their own.
- The first copy sent a page and the waiting writes in separate round trips, and read only between them.
  By arithmetic, at 8 ms a round it could not have kept up with 16 MB/s of writes. Now they share a parcel, and
  the next page is read while it travels.

## Figures

In the simulator (`splits::writers_pause_for_a_few_rounds_and_not_for_a_lease`), with a lease of 8 s, the
slowest transfer between the two halves takes 14 ms.

`bench/split BINARY --accounts 5000000 --rate 3000 --seconds 12` splits all three shards of a local cluster at
once: 166 MB in 5.7 s, with no retry, no failed transfer and no wrong audit. The machine had three times as
many busy threads as cores, so the times below compare only with each other. It has not been run on a quiet one.

| | p50 | p99 | p99.9 |
|---|---|---|---|
| before | 51 ms | 97 ms | 121 ms |
| meanwhile | 83 ms | 168 ms | 223 ms |
| after | 45 ms | 95 ms | 115 ms |

The sources paused for 56, 56 and 72 ms, or about as long as one transfer took there.

The model (`model/src/split`) has 128,113 states, and fails without any one of its eight rules.

## What is left

- A leader that dies or hands over during the copy starts it again from nothing.
- One that is told to hand over during the pause itself leaves no bequest, so unprepared transactions are rerun.
- If the heir falls silent during the pause, the shard waits 300 ms before it serves again. That was once fixed, so with an heir
  that took 400 ms to answer every cut failed. Each failed cut now doubles the next one's wait. A parcel that takes over a second to arrive is still sent twice.
- The copy starts afresh if 64 MiB of writes are waiting, so a load faster than the heir's log puts a split off.
- Shards never merge.
