# A cluster that is stretched over regions

## The problem

Release 0.4.1 already survived the loss of a site if its zones were regions: with round trips of 30, 60 and 60 ms, commits resumed in about a second, and none was lost. But it lacked placement.

- Leaders were everywhere, so a whole transfer took 154 ms.
- After ten times `--replace-after`, repair gave one region two of each shard's three replicas. `status` then said `healthy`.
- A far node counted as slow for ever.

A standby cluster, fed by the stream of changes, is the other design. It allows two regions at any distance, but loses the last two seconds and needs an operator's word. It was not built. Stretching needs no change to commit, or to Raft's safety rules.

## What was chosen

| question | choice | what lost, and why |
|---|---|---|
| where the list is stored | A new variant of the map's `Establishment`, from cluster version 8 | A new field: postcard goes by position, so every older map would need converting |
| what `give-up` records | Nothing but that the region is off the list. The most replicas that a region may hold follows from the list's length | A state for each region: it would need rules for a region that returns. Now its nodes simply rejoin, rank last, and are given replicas again as soon as that spreads them better |
| a node in an unlisted region | Refused as it joins; `regions add` lists a new one | Accepting it: `eest/1a` would count as a fourth region, and hide that east had a majority |
| who keeps a region from a majority | The balancer's `refill`, the commands, and each Raft group's choice of swap | The map's `Move`: `recover` must be able to aim a shard at its last copies wherever those are |
| founding | `init --regions` checks the layout, founds as usual, and then does what `regions prefer` does | A new `LayOut` message: the cluster version is not yet 8 while a cluster is being founded. This way an existing cluster is stretched by the same code |
| where leaders go | Replica sets are ordered by region, and a leader hands over to any ready voter in a better region | Having the map reorder them when a region goes down: that needs a verdict that it is down, and the map's own leader may be there. Handing over to any better-ranked voter: in a cluster with no regions that adds a second handover to each failure |
| slowness | If the first neighbour to answer is in another region, a node's sample is only how late it woke, and its disk's sync | Subtracting each neighbour's least round trip: a route that lengthens for good would leave a node slow until that minimum was forgotten |

With three replicas, *every* neighbour of a data node is in another region. So the rule for a lone node is the usual case, and not the exception that it was expected to be. A node whose own link is slow is therefore not noticed in such a cluster.

## Every quorum spans two regions

It is not enough that each replica set does. A group goes from one to the next by swaps of voters, and a silent voter is demoted and promoted again meanwhile. `crates/cluster/multiraft/src/configuration/regions.rs` counts *seats*: the voters, and the demoted, since those regain their votes as soon as they answer.

**A wrong guess** was that giving the existing rule for zones a third level would do. That rule counts only voters. With five replicas, take voters E1, C1 and W1, with E2 and C2 demoted in that order, and a goal that replaces E2 by E3. A newcomer takes the seat of the *last* of the demoted, which is C2. If E2 then answers, east has three votes of five.

| option | verdict |
|---|---|
| Let the newcomer take any demoted seat | No. Reinstatement reads a promotion as a swap with the last of the demoted, and its model rests on that |
| Refuse the promotion | Safe, but a group with a region down could then never replace a dead node elsewhere |
| **Refuse it, and first put the unwanted member last** | Chosen. That step has no swap before or after it, so both configurations have the same voters and the same demoted. The model of reinstatement starts from either order |

A random search changes goals and silences nodes at any step, with three replicas and five. It checks every configuration and its reinstatement, and that the group reaches its goal once all are back. It must also fail with the rule left out. A second property test does the same for the balancer's moves and splits.

## What distance uncovered

**`init` could take a minute, or give up.** An oracle does not copy the founder's bootstrap record if the founder has meanwhile asked it where it stands in order to found. `init` repeats its request, and the founder went on asking in that way after it had written its record. At 60 ms the others were nearly always asked in the middle of their own round. The founder now stops once it has a record. The first simulated story with distances found this.

## Rehearsing on one machine

The drill already had a TCP relay in front of each node, which learns from `/proc` which node is calling. It moved to the `local` crate, and `local start --round-trips` runs it as one more background process, which ends when no node is left.

| option | verdict |
|---|---|
| `tc netem` on loopback | needs root, and cannot tell nodes apart by address |
| a delay inside the nodes' own transport | cheapest, but puts a test's switch in the path of every message |
| **the drill's relay** | chosen. It also carries the traffic within a region, so `bench/regions` measures it with no delay too |

Its timers count whole milliseconds and fire about one late, so it asks for one less each way.

## Distance in the hot path

The design proposed one configured round trip. None is configured, since it would be wrong whenever the near region is down, or the clients are elsewhere.

| limit | choice | what lost, and why |
|---|---|---|
| which standby confirms a timestamp or a decision | Ask both, and take the first | The next region's: it need not be the nearest, and may be the one that is down. Both cost one more small packet for each batch |
| batches and log entries in flight | Up to 16, spaced by 200 µs for each that is in flight, and at least 1 ms | Only a higher limit was not tried: batches would leave in a burst, and the next would still wait a round trip |
| timeouts of waves | They grow with the measured time that the oracles take to answer | A fixed factor suits only one distance |
| a silent primary | After 150 ms, ask the others whether they have taken over | Waiting out the call's 500 ms |

These are medians in the simulator, in ms, with transfers a second. The clients are in the leading region unless another is named. The changes were measured together, and not each alone. The earlier runs had 50,000 accounts, and the later 20,000.

| script | round trips | clients | before | after |
|---|---|---|---|---|
| `idempotent` | none | 8 | 5.0 | |
| `idempotent` | 10, 60, 60 | 8 | 26.0 | 25.0 |
| `idempotent` | 10, 60, 60 | 256 | 30.6 (7,973) | 27.1 (8,857) |
| `idempotent` | 30, 60, 60 | 64 | 77 | 68 |
| `idempotent` | 10, 60, 60 | 64, in west | 145 | 137 |
| `idempotent` | 60, 60, 60 | 64 | 134 | 128 |
| `wallet` | 10, 60, 60 | 8 | 46.8 | 36.0 |
| `wallet` | 10, 60, 60 | 256 | 45.1 (5,145) | 39.0 (5,982) |
| `wallet` | 60, 60, 60 | 64 | 305 | 211 |
| `wallet-fee` | 10, 60, 60 | 64 | 47.5 (1,276) | 47.4 (1,268) |
| `wallet-fee` | 60, 60, 60 | 64 | 432 (160) | 308 (191) |
| `wallet-fee` | 60, 60, 60 | 64, in central | 33,600 | 548 (128) |

**`wallet` misses 30 ms.** Its draw is checked against a fresh timestamp before it prepares, which is a third crossing. Overlapping that check with the prepare is a change to the protocol, and was not tried.
Simulated processors are infinitely fast, so these runs show only that latency stays flat as clients are added. The share of throughput that distance costs needs `bench/regions`, on a quiet machine.

**The guess about `wallet-fee` was wrong.** Scaling `MEMBER_TIMEOUT` and `CROWD_TIME` left the collapse at 33 s. Two other things caused it:

- A refused transaction makes three trips to the oracle before it draws again, and had 100 ms for them. Beyond 33 ms it always gave up, and joined the queue of ordinary transactions.
- With that fixed, 64 clients still took 12 s. The counts of rare branches showed 30 waves for 104 transfers. A transaction that is refused twice marked *all* its rows on that shard as crowded, its own account too. Waves are kept apart by their rows, so each such transaction got a wave to itself, at 400 ms each. In a stretched cluster, a row that is already crowded now takes the blame alone. A cluster with no regions still does as before, where such a wave takes a few milliseconds; it may be worth changing there too.

## Again, with commits carried

`bench/regions` needs 18 s for each run's logins, and the machine could be had for only 45 s at a time. A first try with runs of 7 s measured nothing but logins. So each pgbench logged in beforehand and was stopped,
and was then let run for 4 s, of which the last 2 count. These runs made no audit. **Other programs used half of the cores or more in all three rounds**, so the processors were the limit sooner than on a quiet machine, which flatters the ratios.

| transfers a second; wired directly, then 10, 60 and 60 ms apart | first round | second, the busiest | third, with the data in memory | kept |
|---|---|---|---|---|
| `idempotent`, 2,048 connections | 49,294; 40,411 | 28,076 and 40,068; 24,964 | 83,349 and 98,484; 69,138 | 62 to 89%; 70 and 83% in the third |
| the same, with 4,096 across regions | 47,713 | 35,541 and 52,802 | 69,423 | 70% or more |
| `wallet`, 1,536 and 2,048 | 24,132; 24,773 | 18,592 and 29,054; 18,515 and 25,072 | 39,973; 33,431 | 84 to 103% |
| `wallet-fee`, 1,024 | 13,020; 7,435 | | 18,882; 9,216 | 49 to 57% |
| the same, with 2,048 across regions | 7,639 | | | |

With 16 connections the medians were 12.5 and 12.8 ms for `idempotent`, 23.5 for `wallet` and 63 for `wallet-fee`. So carrying took one crossing off each of the first two, and both now meet 30 ms. `wallet` misses 20, for its draw's fresh timestamp.

- **`idempotent` is not held back by distance itself.** Twice the connections gave the same rate at twice the latency, and the leading data node's three cores were 73 to 80% busy, as they were with no delay. No change was made.
- **`wallet-fee` is bound by its one row.** 9,216 a second is nine waves of 1,024. A wave took 53 ms with no delay and 113 across regions, which is five crossings more. Waves follow one another, and have at most 1,024 members,
  so more connections only queue. Waves of twice the size should keep about two thirds, by those figures. That was not tried.

## Losing a region under load

`region_faults.rs` harms a region for 6 s, with three clients in each region, at rest and during a move and a split. No run lost a commit or tore an audit. This is the longest time in which one surviving region's clients had no commit, when east, which led, was struck. Striking another region cost under 0.4 s.

| harm | longest gap, s |
|---|---|
| wiped | 0.4 to 1.1 |
| frozen | 0.8 to 1.4 |
| cut off | 0.8 to 1.3; once 1.63, during a move |
| not heard | 0.8 to 1.6 |
| hears nothing | 1.1 to 1.7; it was 1.4 to 2.2 |
| flapping | 0.8 to 2.0; it was at most 1.5 with the same seeds before the changes above, which was not traced |

- **A deaf leader is still heard**, so nobody suspects it until it resigns, after 0.9 s. Its followers then waited their turns to stand. Across regions they now stand at once.
- **A wrong guess:** the gaps fall near 0.8 s or near 1.25 s, and the 500 ms timeout of a call to the old primary seemed to explain it. Asking the other oracles sooner left them as they were. The slow transfers took just over the 1 s after which a whole transaction is tried again, so that is the likelier cause.
- **The 1.63 s broke the test's first bound of 1.5 s.** A node that was being drained won the election, and handed over 0.3 s later. Central's clients had committed after 0.88 s, but west's met both changes. For a while the promise and the test allowed one region half a second more during a move, until another order of events made both regions meet both changes. Now a new leader serves for a second before it hands over for a swap, and the first bound is back.
- **`status` shows a demotion as soon as it is logged.** A story that restarted a region 70 ms later found two shards waiting for the lost region, as they must before a demotion has committed. It now waits the 6 s that the manual names.

On real processes, in a debug build on a machine with three times as much work as cores, the drill's longest gaps were 1.15 s for a kill, 1.28 s for a freeze and 1.26 s for a cut. That is one run, and every promise was kept.
In three earlier runs a kill took 1.66 to 1.88 s, longer than a freeze. The relay accepted connections for a dead node, so followers had no refusal to act on, and waited out the election timeout. It now refuses for the dead, in a cluster with regions. **A real proxy between nodes would cost the same.**
The drill still marks one miss after a kill: a few transfers through a surviving coordinator got no answer within the client's timeout. That was not traced.

One short run of `bench/regions` there, with 16 clients, gave medians of 10 ms with no delay and 33 ms with it for `idempotent`, and 18 and 47 ms for `wallet`.
