# The oracle's log of decisions

## The problem

Only a shard's own disks knew what it had committed. So the oracle now logs each decision in the step that
stamps it. That puts it on every commit's path. It must be quick, must not grow, and must not make a reader
wait for a writer's sync.

## Decisions

**Pages of 256 consecutive tickets.** A node keeps a run of 16,384 tickets until it is half used or 100 ms old, so
pages are dense under load. A stored decision takes 2.2 bytes, key included. The newest 64 MiB of pages are whole in
memory, so a recent lookup reads no key even if there is no record. An older one reads one key.

**Pages are written only in a save, and deleted by a logged command.** A compaction filter would need no writes.
But its deletions outlive a crash that loses the mark, and a last copy would then take a forgotten commit for
undecided. One command deletes at most 4,096 pages, so a long backlog stalls no replica. The filter was not built.

**A full oracle gives no tickets.** The plan was to refuse decisions. But a refusal leaves prepared rows, which
only an abort record can end, so the store would still grow. At 4 GiB commits now fail before they prepare.

**A seal for each ticket.** The design sealed the log just below its first uncommitted commit, so under load almost
every question would wait for a sync. The primary knows its own tail. A question now waits only if that very ticket's
commit is uncommitted and at or below the snapshot. Only the primary answers: standbys could, and nothing needs it yet.

**Three kinds of batch.** Timestamps, decisions and questions gather apart, and share a frame when they leave
together. In one batch, every snapshot would wait for a sync.

**The standby answers directly.** The primary replies when it has synced, and so does one standby that makes a quorum
with it. That is three hops, and a whole transfer 9 in place of 10. If that standby is slow, a timer could fall
back on the primary, but would add its own length to those commits. So the client also asks the primary, at once, to say when
the entry is committed. That costs one small reply a batch, and a slow disk at any one oracle then costs one hop.
The two have not been raced for throughput. The commit "Log commit decisions at the oracle" has the primary's answer alone.

## Speed

`cargo run --release -p oracle --example decisions`, with thin LTO: three oracles with real logs, over loopback
without TLS. Other builds kept the 32 cores at a load of 30 to 80, so the rates are rough, and the shares are better evidence.

| change | clients | million decisions/s | load | the primary's profile |
|---|---|---|---|---|
| a hash entry for each uncommitted record | 4 | 2.7 | 45 | about half in that table |
| uncommitted records in pages too | 4 | 2.9 | 31 | 27% in finding committed pages in a tree |
| the same | 8 | 5.3 | 28 | |
| committed pages found by hash | 8 | 3.3 | 79 | 11% in finding them |

With the mark five seconds behind, the store held 32 to 58 MiB over 30 s, in step with the rate.

## The models

The commit's model and the standby's were searched before the build. The seal for each ticket, and the model of a row's
additions, spills, handovers and splits, came after it. They found no fault. That row's model has six scenarios, of
4.1 million states in all. There are 59 planted faults in the three models, and each is caught. The tests take 49 s of CPU.
Depth first, the standby's faults took 35 million states, so those are searched breadth first.

Left out: the working out of the mark, the horizon, savepoints, span watches, changes of the oracle's members beside a
direct answer, and liveness.

## What a change of timing uncovered

Two stories failed when the oracle's messages changed size. Without that change they failed on 7 and 12 of 30 other seeds.

One was a real fault. A rerun that described a statement waited up to 20 s for a snapshot, while its predecessor held
locks. The first guesses, a serializable check and a draw, changed nothing. Printing the caller of each long wait found it.
With that wait bounded, 40 of 40 seeds pass. The other story caught its planted bug only by luck, and now crashes a follower
at 21 points in place of 3.
