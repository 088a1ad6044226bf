# The carried commit as the default

[The carried commit](carried-commit.md) gains 1.4 to 1.9 times with 64 or 256 connections, and was off until three checks had run with it. This entry has those checks, the budget that real nodes now get, and one hot row.

## The checks

A model that wrote none of the carried commit ran them, and read it against its design. The machine was shared, at a load of 30 to 100.

| check | on | result |
|---|---|---|
| fresh seeds, all carried | `a1fb8177` | 22,511 ran, and 6 failed. None gave a wrong answer or lost a commit. See below |
| power cuts | `a1fb8177`, ext4 | 20 rounds and 5 first starts, with 154 disks cut. Nothing acknowledged was lost. The oracles that were cut had carried 21,000 commits, beside 24,046 transfers |
| 0.4.1's check of the promises | `a1fb8177` | 61 faults and 316,945 transactions. At least 167,271 commits were carried, by the oracles' metrics, and 369 were declined for a takeover. **38 of 40 verdicts held.** See below |
| a rolling upgrade from the real 0.4.1 | the default, on `f23e6407` | It passed, with 52 of 52 audits exact |
| the project's own check, with a feed and a backup | the same build | 65 faults and 329,744 transactions. 46 of 47 verdicts held, `answers` among them. **`available` missed 7 of 56**, with gaps of 0.53 to 0.98 s where 0.3 or 0.7 is promised. It has yet to run on a quiet machine |
| power cuts | the same build, `data=writeback` | 15 rounds lost nothing, and then **a data node halted** on its full disk of 1.5 GB. See below |

Those builds precede the change that puts a carried commit's writes in one command, and the coordinators' gateway to the oracle.

The node that halted had 1,051 MB of the log's *rewrite* files, all from its last minute, and 14 MB of rows. It was cut off twice in that minute, probably as it copied a long log forward, which a boot's first purge does.
That is the shards' log under large updates, which are never carried. It was not traced further, and is not mended.

`answers` broke in 0.4.1's check, by [its old rule](bugs/kx-long-pipelines-in-the-check.md), which gives a whole pipeline 75 s. Three pipelines of 140 transfers passed that, each across five faults or more. The final tables show that
all three were moving: they had reached transfers 103, 118 and 109. `deadlocks` missed its time once in 108, at 0.388 s.

### The seeds that failed

| seeds | what happened | cause | mended in |
|---|---|---|---|
| 1799567571545941, which was known; 1799572586525659, 1799574036312441 | A listener was dismissed | [Coordinators' clocks](bugs/listener-dismissed-by-clocks.md) | the product |
| 1799571792329977 | A read failed at once, though its shard had a leader again | A coordinator gives up on a shard that has been leaderless for 20 s, after asking one replica. That one was a follower, which named the leader. Its hint is now followed once | the product |
| 1799574990596461 | `init` said that another `init` had asked for six copies | It counted the replicas of the only shard during a move | the product |
| 1799567847733780, which was known | The oracles had no primary | One was winding down to drop a damaged store, and still served, when the lasting fault took out another | the simulator |
| 1799571792330225 | No client committed after a recovery | Diverged logs go back up to 4 s before they parted, and the tables were 2 s old. The run now demands that they are gone | the simulator |
| 1799573369531999 | `53000`, with no rival for any row | Five writers queued to remove the gate of an abandoned `DROP TABLE`, and the seed allowed a crowd of two. The checker knew only of users' rows | the simulator |

None is particular to carrying. The three seeds of listeners pass with the fix and with their timing unchanged. The others pass too, but on later commits, whose timing differs, so that proves nothing.
The router's fix has a story and a planted bug. That of `init`, and the simulator's three, have no test of their own.

I guessed wrongly twice. The oracle that wound down no longer had a damaged store, since healing had mended that, so to wait for the damage to go changed nothing. And waiting *at* a gate is exempt from the bound on crowds; only removing it is not.

Reading found one real fault, which no seed could: [a debit without its credit](bugs/carried-debit-without-its-credit.md) after `recover --keep-later`. The simulator's disasters never use that option.

### Afterwards

4,892 fresh seeds, half of them carried, then ran on these changes over `edac5d10`, which has the one command for a carried commit and the gateway. One failed, and **is not mended**.
In seed 1799575638077379 the map's group never elected a leader again, with all three oracles up. One had been demoted. Of the two voters, one was cut off and then restarted, and the other came back on an old disk.
Both stayed below their floor for good. Nothing is carried in that group, so the restart rule is the first suspect.

## The budget

| option | for | against |
|---|---|---|
| 16 MiB a second everywhere | Any disk can take it | It carries nothing above 110,000 transfers a second. On 32 cores carrying won at every load, in noisy windows of 1 s: 160,000 and 145,000 against 146,000 and 128,000 with 3,000 clients, and 237,000 against 104,000 in pipelines of 16 |
| No limit | It is simple | A row costs the primary's one thread about 2.3 µs, so a fleet would be held to 140,000 to 210,000 a second |
| **16 MiB for each of the oracle's cores, up to 128, lowered while its log queues** | A rented machine's disk and network grow with its cores | One more control loop. On a fleet the primary's thread may be full before the limit is reached, which was not tried |

The loop takes the shortest recent wait for a round trip and a sync, and lowers the limit while the mean is over 10 ms above that. So distance and slow syncs, where carrying gains most, do not lower it.
It was tried only on a model of a disk, in the unit tests of `crates/cluster/oracle/src/primary/budget.rs`. With 15 MB a second offered to a disk that writes 6, it carried 31 to 38% of the commits in each second, declined none, and left a mean queue of 3.4 ms.
**No real slow disk or link was tried.**

By reading, the old share swung under wide rows. With none carried it forgot their width by a quarter every 100 ms, and so let them all in again. It now forgets slowly, and carries under 1% of them as a sample.
Without the sample, a light load stayed uncarried for many seconds after wide rows had ended, which an older test showed.

An oracle still writes nearly every row twice, to its log and to its store, since it saves ten times a second and holds a row for about 300 ms. Saving less often while it holds rows should spare most of the second write. That was not built.

## One hot row

In `merchant-interactive` every transfer pays one account, a statement at a time, so the rate is one over a turn of that row's lock. These are medians of about 100 turns with 64 connections, from `perf record` of the
system calls that send, receive and sync. Tracing adds a little to each step.

| one turn, carried, in µs | before | after |
|---|---|---|
| the coordinator hears of the lock, and answers the `UPDATE` | 123; 149 | 123 |
| the client's round trip, until `COMMIT` is read | 246; 221 | 189 |
| the decision is sent | 90; 132 | 102 |
| the oracles' answer, of which a sync is 295 before and 345 after | 559; 578 | 678 |
| the finish is sent | 126; 128 | 11 |
| the shard passes the row on, and the next coordinator thread hears | 219; 214 | 214 |

Twelve client threads share about 750 turns a second, so each is too seldom busy to poll, and each step runs on a cold cache: it takes 100 µs where a busy thread takes 30. Two changes need no new rule:

- **The finish leaves before the client's answer**, if the shard has said that others are queued. That saves 115 µs.
- **The holder's thread polls** for its next message. That saves about 45 µs.

The rates, in turn, in windows of 2 s, while the check of the promises was using the same disk. The builds are `a1fb8177` with commits carried, and these changes on `f23e6407`.

| transfers a second | three runs | on a quieter machine |
|---|---|---|
| before | 540; 300; 380 | 520 to 770, in five runs |
| after | 720; 360; 350 | 800, in one run |
| PostgreSQL, with two standbys | 600; 550; 560 | 847, in one run |

So the gain of an eighth that the timeline shows is within the noise of the rates. The row makes about 0.9 times PostgreSQL's rate, from 0.5 when logged, and **the target of 1.3 is missed**.

The oracles' round is over two fifths of a turn, and no tuning removes it. With every hop polled and every cache warm, a turn would still take about 650 µs, which is 1.8 times PostgreSQL. Four times would need the client's own round trip
out of the turn, and that round trip is what makes the update a lock. A [reservable column](../docs/developing/hot-rows.md#reservable-columns) gives that up, and is the way to that rate.

**Passing the row on before its commit is durable was neither modelled nor built.** One form may survive the oracle's losing its tail. The successor's decision would name its predecessor's ticket *and stamp*, and the oracle would abort it unless that very record
stands, so that the successor fails as one does that has lost its locks. But a lock would then have a chain of uncommitted versions, which every reader, handover and split must follow. It would save the sync, at most 450 µs of the turn.
