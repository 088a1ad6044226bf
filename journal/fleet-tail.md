# The tail on many machines

These runs are of `7c580330`, which followed 0.4.0 and was never released. It is called "the release" here, and its `docs/performance.md` has the tables. [Where the time goes](where-the-time-goes.md) has later runs.

## The questions that needed them

1. **In which step, and at which machines, do the slowest transfers spend their time?** A build that times each step runs on the target's own shape: 64 data machines, 8 coordinators and 3 oracles.
   A smaller one has neither that fan-out nor, as a rule, a starved machine. It also shows whether a calm cluster holds needless elections, and rehearses the faults at full size.
2. **How much of the tail is owed to each suspect?** The same shape and servers, with only the load generator, a flag or a priority changed.
3. **Which remedies lower the p99, each by itself?** They trade packets against waits, and only that network says what a packet is worth. The same shape, with knobs.
4. **Do 94 cores carry 150,000 a second, if they are spread over enough data nodes to be wide?** That is 24 data machines of 2 cores, 5 coordinators of 8 and 3 oracles of 2.
5. **Does the release meet the targets?** Both shapes, with the binary that ships.

## Where the time went in 0.4.0

The commit is "Time each step of a transfer on many machines". A minute at 150,000/s had a p50 of 42 ms and a p99 of 991; the median second's p99 was 105. `stall-probe` gave 8 and 26.

| step, at the median machine | p50 ms | p99 ms |
|---|---|---|
| preparing at all shards, with the wait for a round | 19 | 86 |
| of that, a frame to one leader and its reply | 9 | 22 |
| of that, a round of Raft | 2 | 6 |
| deciding | 13 | 31 |
| a timestamp, asked for by a coordinator | 7 | 22 |
| the same, by a data node | 4 | 14 |

- **The coordinators' own packets were the slow part.** Each sent 41,000 a second and received 44,000, for 18,750 transfers. By `ss`, a client's connection carried nearly one bare acknowledgement for each message, *both ways*.
  TCP waits 40 ms for something to carry one. Half of the replies took longer than that, and the load generator used its connections in turn, so each rested for longer too.
- **A coordinator had two commit queues**, since its six threads were more than a queue's four. That doubled its frames to every data node and to the oracles.
- **Five data machines lost a quarter to a half of their time to their hosts**, and answered twice as slowly as the rest. Only one found itself slow. It took its lead back while the cluster was idle, and then stalled for a second.
- **Any stall left a backlog for several seconds**, since slower replies bring more acknowledgements. So did the start of the run.
- **There was one election**, for the machine that stalled. The 200 ms lease and the quick elections caused no needless one.

## The suspects, one at a time

These are 0.4.0's servers on a second set of machines, at 150,000/s. One coordinator lost a fifth to a third of its time to its host, and for long spells could not carry its eighth of the load.
Its backlog then set the p99, so the medians and the packets say more. Each figure is that of a span of 10 s.

| commit queues | connections | p50 ms | p99 ms | probe | a coordinator's packets: sent, received | a data machine's: sent; its cores |
|---|---|---|---|---|---|---|
| two | pooled | 44, 40 | 610, 893 | 11, 37 | 41,500; 35,900 | 3,780; 0.98 |
| one, by `--threads 4` | in turn | 33, 31 | 1,606, 119 | 6, 17 | 28,600; 44,900 | 2,390; 0.80 |
| one | pooled | 33, 32, 28, 28 | 2,179, 2,785, 2,687, 85 | 7, 16 | 28,200; 29,300 | 2,400; 0.80 |
| one | pooled, and each load machine uses every coordinator | 30 | 82 | 6, 13 | 30,800; 29,100 | 2,690; 0.80 |

- **One queue is the large gain**: about 10 ms of the median. With it `ledger` made 150,642 a second in a closed loop.
- **`--pooled` is a change to the load generator, not to the database.** It saves a third of the packets that a coordinator receives, and perhaps 2 ms.
- **A lower priority for flushes, merges and compactions** was on in the second and fourth spans of the third row, and in the last row. It showed no gain.

## The race

The commit is "Race remedies for the tail on many machines, with knobs", on a third set of machines. It has one queue to a coordinator, and pooled connections to every coordinator. One run at 150,000/s changed a knob every 12 s,
in this order. The probe gave 9 and 30. In the rows marked *, one coordinator was starved by its host and set the p99, so the steps' times at the *median* coordinator are given too. All are p50 and p99, in ms.

| | whole transfer | preparing | deciding |
|---|---|---|---|
| as it was, three times | 34, 75; 31, 88; 30, 74 | 18, 50; 17, 52; 16, 47 | 9, 18; 7, 16; 8, 15 |
| **stragglers give up their leads**, twice, and from here on | **29, 60; 31, 61** | 16, 35; 17, 34 | 7, 14; 8, 18 |
| rounds of 8 ms, not 12 * | 33, 118 | 17, 40 | 9, 49 |
| rounds of 6 ms * | 34, 187 | 15, 35 | 10, 22 |
| no further knob * | 41, 230 | 18, 38 | 15, 51 |
| the data nodes' rounds staggered, in four phases * | 38, 163 | 18, 35 | 11, 28 |
| twice as many batches to the oracle * | 34, 158 | 17, 34 | 9, 24 |
| one entry in flight in the oracle's log, not four * | 53, 157 | 19, 44 | 21, 59 |
| two entries in flight at a shard, not one * | 36, 94 | 18, 40 | 9, 21 |
| no further knob * | 34, 96 | 18, 36 | 9, 19 |
| staggered rounds of 8 ms | 33, 73 | 16, 40 | 9, 23 |
| rounds of 8 ms, and two entries at the oracle | 28, 59 | 14, 29 | 8, 17 |
| a straggling primary gives up its lead too | 33, 71 | 16, 29 | 9, 28 |

| `ledger`, from 12,288 clients | commits/s | p50, p99 ms |
|---|---|---|
| as it was, with one queue | 159,957 | 73, 177 |
| **draws merged every 1 ms** | **179,524** | 66, 124 |
| every 3 ms | 184,286 | 65, 126 |
| every 1 ms, and a sequence's reserve of 32,768 | 192,721 | 60, 140 |

## What was kept

All three apply only from 24 data nodes on, so small clusters are as they were.

- **Eight threads share a commit queue.** That thread then takes half a core at 18,750 transfers a second, so by arithmetic it caps a coordinator of 8 cores near 40,000.
- **A straggler gives up its leads**: a node whose *mean* delay is over twice its neighbours', plus 2 ms. The old rule's median hid stalls, and its margin was 20 ms. The price is movement. In five minutes nodes found themselves
  slow 34 times, about seven led nothing at a time, and `status` then says that there is less to spare. No handover failed.
- **A coordinator merges its draws every twelfth of a round.** Each had been sending 6,250 requests a second to the sequence's one shard.

## What was left out

- **Shorter rounds** save about 2 ms of the median, and send half as many frames again from the coordinators, whose packets are the weak spot. No other knob gained more than the noise.
- **The primary as a straggler.** It is always busier than the standbys that it would be compared with, so the lead might never rest.
- **A larger reserve** gains `ledger` 7%, but the manual promises that a crash skips at most 1,024 numbers. At this rate that is 3 ms of them, so every draw waits for the log and for the oracle.

**A starved coordinator is now what makes the tail.** The second and third sets of machines each had one. The database cannot move a client, so that needs a balancer in front which goes by latency.
Teaching the load generator to do so would have improved the figure and not the database, and was not done.

## 94 cores

With the race's build and 150,000/s offered, three spans of 10 s carried 112,519, 102,079 and 137,092 a second. The last had the rule for stragglers off, but most of them were still on probation, so it says little about that rule.
These were the worst machines of all: one of the five coordinators lost half its time and another a quarter, and six of the 24 data machines about a third. The probe gave 4 and 34.
On other machines the release carried the whole rate for a minute. Why its closed loop, straight after loading, made less than that was not found. Neither cluster's books were reconciled.

## The release

Its figures came from one cluster, in this order: the faults, the calm five minutes, 40 s without pooling, the two closed loops, and `ledger` at 150,000/s.

- **The five minutes' p99 fell from 877 ms to 74, but not all of that is the database's gain.** The load was pooled and the old one was not, this build has LTO, and these machines were better:
  no coordinator lost over a tenth of its time in that run. The 40 s by the old method gave 62 ms, beside a quicker probe. So on sound coordinators pooling gains nothing that shows.
- **The median second's p99 was 64 ms**, and the best 47. The first 30 s were the worst, at 75 to 152. They came soon after the reconciliation; the cause was not found.
- **There were 70 changes of leader, and no election.** Each was a handover, to or from a node that had found itself slow, which happened 35 times. No transfer was retried.
- **`ledger` kept up for about 35 s, at a p99 of 115 to 322 ms by the second, and then fell 2.6 s behind.** Its ceiling is only a tenth above the rate, and four coordinators lost about a tenth of their time.
- **The balancer still split 11 even shards.** It split none during the load, and then those 3 s after it, as the backup and the feed began. Why was not found. All of the runs had them.

A bare round trip's p99 was 26 ms, a transfer needs four and a half round trips, and it waits up to 12 ms for a round. So on this network 50 ms leaves little room, and the next gain must be fewer packets or hops at the coordinator.
