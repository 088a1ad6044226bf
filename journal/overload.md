# Overload

A coordinator took on all the work that its 20,000 connections sent, and refused nothing.

Now 1,024 connections may be at work at once (`postgres/src/admission.rs`), on each thread that serves
clients: 2,048 on a coordinator of six cores or more. The others wait in order of
arrival, and after 5 s are refused with 53000, having done nothing. A transaction that has begun never
waits there: those who hold the turns may be waiting for its locks.

- **Why 1,024.** An eighth of 150,000 transfers a second, at 50 ms each, is 940 under way.
- **Why 5 s.** A failover takes up to 2 s, and should look like a delay.

With 8,000 closed-loop clients on one coordinator, Zipf 0.99 and a busy machine, 6,543 commits a second
took 1.21 s at the median and 1.65 s at worst, with no errors: a fair queue, short of its bound. The
refusal is shown in the simulator (`crates/sim/tests/connections.rs`).

## A crowd at a few rows

That did not help `ledgerline drill --schedule overload --skew zipf --hold-seconds 15`. Its 2,000
clients, on three coordinators, all got a turn, and then queued at a few rows: 514 commits a second, and
21,460 requests unanswered within their 5 s. There was no election, and the longest read took 74 ms.
A wait for a lock had no bound but `statement_timeout`, as in PostgreSQL.

Two cures did little. Each row is one run, on a busy machine; the first three held the overload for
30 s and the rest for 16 s.

| | commits a second | unanswered | refused |
|---|---|---|---|
| as it was | 847 | 13,498 | 0 |
| at most 256 wait for a row, and the next gets 53000 | 221 | 5,336 | 1.1 million |
| at most 64 | 226 | 979 | 1.2 million |
| as it was | 819 | 15,318 | 0 |
| a blind transaction that runs out of patience is tried blind 3 more times | 1,347 | 8,915 | 0 |
| 8 more times | 2,226 | 7,216 | 0 |
| for ever | 1,719 | 5,599 | 0 |

**A bound on each row's queue lost.** The refused came straight back, commits fell, and some still went
unanswered. Those two runs shared the machine, and their peaks were half of the first's.

**Three more blind tries stayed.** Falling back to exclusive locks does feed the queue. With 8 or more, the
longest read rose from about 0.1 s to about 1 s, which we did not trace. It made no difference to the
300 or so requests that go unanswered after a failover, with 512 clients at 1,200 transfers a second.

**The cause was the order of the queue.** Additions could all go at once, but each interactive writer among
them split them, and waited for the tally before it to drain. So an addition waited for every interactive
writer ahead of it, ran out of patience, lost its place, and in the end needed the row to itself too.
Three changes went in together (`shard/src/locks/queue.rs`, `verbs/write.rs`, `sweeper.rs`):

1. Additions wait as one party. Other writers go first for up to 100 ms, and then all the additions go.
2. A writer whose client has seen its snapshot fails as soon as the row has changed. It used to wait
   its turn only to fail then, holding its other rows meanwhile.
3. While more than 64 wait for a row, whoever has watched that queue *move* for 2 s gets 53000. Time
   behind one holder counts for half a second at most, so a long transaction fails none of its waiters.
   Unlike a bound on the queue's length, this makes the refused wait first, so they cannot flood back.

One run each, with `--hold-seconds 6`, on a machine whose load average was about three times its cores:

| | commits a second | p99 | longest | unanswered | refused |
|---|---|---|---|---|---|
| as it was | 1,541 | 45 s | 45 s | 17,029 | 0 |
| all three, counting only the sweeps in which someone was served | 17,855 | 0.7 s | 1.7 s | 86 | 0 |
| as it is | 12,252 | 0.9 s | 5.6 s | 5 | 255 |

The bound is for each row, so a transaction that waits at several can still take longer than 5 s.

## Deadlocks

A writer of every row, among transfers that take theirs in any order, is meant to commit within 2 s of a
coordinator's death (`hard_cases/coordinators.rs`). That story passed, but failed on 15 of 24 other seeds.
The writer met one deadlock after another, each took 100 to 150 ms to find, and as a rerun it was always
the youngest. Now a rerun is as old as its first run; with that and the changes above, 8 of 24 failed.
And while the detectors are finding deadlocks, shards report every 10 ms: 2 of 24. Always reporting so often
would cost the oracles thousands of messages a second in clusters that never deadlock. The last cause was a
rerun queueing behind its own earlier runs, which no detector sees. It now takes over from them: 0 of 48.

On 100 further seeds, 3 failed, and traces show that none was starvation. In each, the writer had got past the dead
coordinator's locks, and was waiting for one live client that thought for 400 ms between its statements, and so held a
row for over a second. Nothing is promised of that wait.

## Those who only wait

A statement that waits for a lock, or for a client that has stopped reading or stalls in a COPY, gives up its turn
after 20 ms. See `size-limits.md`.
