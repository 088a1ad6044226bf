# READ COMMITTED has one rule

## The problem

A statement chose its rows by its snapshot, and then used the newest version of each, as PostgreSQL does. That can show half of a commit. Some 1,200 lines and six planner flags guessed
whether it had, and whether a retry was affordable. They had bred 23 bugs, and 17 expected failures remained ([rows left out](bugs/bx-rows-left-out-of-a-locking-read.md), [too late to begin again](bugs/bx-too-late-to-begin-again.md)).

Retrying had been tried and taken out, since [queues starved and deadlocked](bugs/bx-claims-that-began-again.md). A loser had no priority at the *next* job. It took its last run's locks again, on jobs that were now
others', and kept them until its commit. And no lock covers a row that does not exist yet.

## The rule

A run reads everything at one snapshot. If a row that it locks or changes has a later version, it is undone and run again. At a shard this is REPEATABLE READ's conflict test, with another answer
(`OnConflict::Retry`), so following moved rows and judging conditions again could both go.

A statement that reads nothing but what it names and locks uses the newest versions: once it holds them all they stand together. A key that it *misses* is not locked, so with several keys, one missed and one
newer, it is run again by its snapshot.

A cursor locks its rows in a first pass, and streams them in a second. The simulator found that one `FOR KEY SHARE` could then get `40001`: a new leader must take every recent
change for one by a holder of `FOR UPDATE`. A row that the transaction holds already is now never stale for that lock.

One of Hermitage's answers now differs from PostgreSQL's: `DELETE ... WHERE value = 20` deletes the row that has become 20. Deleting neither is to go by half of the update.

## Large results

A result too large to hold back was always made twice, and so [called `nextval` twice](bugs/bx-large-result-made-twice.md). Now only one that has called nothing volatile is.

## Progress

| option | verdict |
|---|---|
| Keep a lost run's locks as real pins, through the rollback | Not built. The undo log would need a second kind of rewind, and a way to release some of a savepoint's locks. Handovers and splits would have to carry both |
| Pins of a companion transaction | Not built. It needs a timestamp, and a way past its own writer's spilled rows |
| **Precedence**: soft state at the leaders, repeated by the coordinator | Chosen. Spares and filters are one mechanism. Nothing is logged or handed over, and no answer depends on it |

A waiter defers by the path that already served for spilled rows, and the detector already knew waits that can be ended without a victim.

These choices differ from the design that was modelled beforehand.

- **A lost run stops at the end of its batch**, and does not finish locking. Going on would feed made-up rows to volatile functions, such as `setval`. Spares accumulate from run to run, and a large statement posts its filter after one loss.
- **Spares go after a wait of 20 ms**, not before any wait, since only then does a coordinator hear of one.
- **A transaction that began before a filter was posted does not defer to it.** It may hold a row already, and each such cycle would cost 100 ms or more to find. It can cause only one loss.
- **A join insists** after four losses and a second of discarded work: its filter then holds up everyone. The design gave it `40001`, which is worse than a wait.
- **Advisory locks are spares too.** Otherwise a statement that takes one before its row loses it at each retry.
- **An addition that a plain search has found still goes beside others**, unless a stored version is newer than the snapshot. At first every one became an ordinary update, and `each_half_keeps_its_open_additions` hung.

The simulator's loads (`waits::progress`), over four simulated seconds. None gets an error.

| load | turns | fewest of one client | longest turn |
|---|---|---|---|
| `SKIP LOCKED`, 12 workers | 1,849 | 154 | 30 ms |
| `LIMIT 1 FOR UPDATE`, 16 | 177 | 11 | 402 ms |
| newest first, 32 | 192 | 6 | 816 ms |
| the same without precedence | 204 | 3 | 3,460 ms |
| `id = (SELECT ... LIMIT 1)`, 6 | 87 | 14 | 322 ms |
| replace all children, 16 | 210 | 13 | 342 ms |
| a 100 ms audit and update of all rows, beside 12 writers who also replace rows | 6 | | 701 ms |
| the same with a subquery that no shard can judge | 3 | | 1,996 ms |
| one hot row by key, 64 | 855 | 13 | 329 ms |
| one hot row by a search, 32 | 360 | 11 | 443 ms |

The last two lines are the price: a hot row that is not named by its key costs each writer a retry while it holds the row.

## SKIP LOCKED

A worker tried as many rows in a round trip as it still lacked, and waited for each holder that was committing. One that fell behind never caught up.

1. **Test a window of rows without locking**, and skip at once a holder whose commit takes the row out of the search. That ended starvation, but my guess that it would also give the rate was wrong.
   All rivals see the same first free rows, so one batch is won in each round trip. A loser then took precedence, which made the queue serial. The commit is "Give READ COMMITTED one rule: a run that meets a newer row is retried".
2. **Let each shard lock its next free row instead.** Not built: a free row at another shard would be passed over, against `ORDER BY`. To lock too many and give some back makes rivals find the queue empty when it is not.
3. **One shard allots the free rows.** Chosen. A row that was allotted during a statement is being locked during it, so to skip it is true to the clause. A plan remembers how many rows it last passed over, so an idle queue pays nothing.
4. **Divide a gradual scan's first page among the shards.** A window of 300 rows had made each of four shards send about a thousand.

Sixteen workers, batches of ten. In the simulator each also enqueues ten. The real runs had four data nodes and one coordinator, a release build without link-time optimisation, and PostgreSQL 15 with two synchronous standbys, in turn.
**They shared 32 cores with compilers, at a load of 40 to 100**, so that a round trip took 3 to 5 ms. Trust only large ratios.

| | simulator: turns, longest | real, claims only: a second, longest | real, enqueue and claim: a second, longest |
|---|---|---|---|
| `c5f4d421` | | 80, 3,005 ms | 91, 2,470 ms |
| 1 | 383, 269 ms | 143, 309 ms | 57, 413 ms |
| 1 and 3 | | 107 to 165, 355 ms | 142 to 206, 288 ms |
| 1, 3 and 4, with the oracle deciding commits | 2,206, 43 ms | 209 to 275, 191 ms | 154, 233 ms |
| PostgreSQL | | 2,095 to 2,659, 44 ms | 1,171 to 4,369, 84 ms |

**Half of PostgreSQL's rate was not reached**: it is about a tenth. Contention is no longer the cause. A claim takes 7 round trips and sometimes 10, against 5 for a lone worker, and enqueuing alone reaches only a fifth of PostgreSQL's rate there.
What is left is the cost of a trip. Two could go: the outer `DELETE` reads and locks again the rows that its subquery holds. Scans also walk the tombstones at the head of the queue, for an eighth of the time after some seconds, and more as those gather.

A hot row by key, with 16 clients, ran at 115 and 155 transactions a second in `c5f4d421`, and in turn with those at 117 and 142. Its requests are the same.
