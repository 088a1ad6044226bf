# A log of what each transaction did

## The problem

[Feeds](change-feed.md) were decoded from stored versions, under the catalog that each commit left. Testers showed five ways in which that lost or changed data:
[outbox rows](bugs/i2-outbox-rows-never-arrive.md), [detached partitions](bugs/i4-writes-to-a-detached-partition.md), [rewrites](bugs/i5-rewrites-were-guessed.md),
[renamed labels](bugs/i6-renamed-label-stops-a-subscriber.md) and [new keys](bugs/i7-publications-without-deletes.md). The rule to reach was that a consumer which is right against PostgreSQL is right here.

## What to record

Only the chosen design was built.

| option | |
|---|---|
| A marker for each thing that versions hide: a move, a row that came and went, a rewrite's row | Cheapest. But each is another special case, and the order of changes stays lost, so two events of one outbox come in the order of their keys |
| Whole rows for every write | Every update would need its old row before it commits. That ends blind transactions and reservable columns on published tables |
| Shards keep each write's versions | They know neither the order across shards nor the definitions, and their locks, undo logs and spills would all change |
| **The coordinator logs every write, by key where it has no rows** | Chosen. A blind transaction changes each row once, so its versions are exact. An addition is replayed on the version before its commit |

The log is ordinary rows. So commits, savepoints, spills, splits and `recover` needed no new rule, and shards only learned to drop it at the horizon.

## What it costs

A debug build on a busy machine, one client, three data nodes on tmpfs. Each figure is the median of three turns, in microseconds of all servers' CPU. Turns differed by up to 30%, and by 80% for the unpublished pipeline.

| | not published | published |
|---|---|---|
| a transfer, a statement at a time | 6,150 | 6,850 |
| a transfer that arrives whole | 3,940 | 4,140 |
| the same, 64 in one pipeline | 297 | **3,540** |
| each row of an `UPDATE` of 10,000 | 12.0 | 13.3 |

The large cost is that logged transactions join no groups: one client's pipeline is twelve times slower. A group has one timestamp, and a feed must give each transaction a commit of its own.
The [gap](bugs/i9-later-change-lower-lsn.md) below a commit has room for those, so groups could come back. That was not built: a feed reports the moment just before a commit as passed, so a consumer could confirm a group's earlier members before it had them.

In release builds on a loaded machine, one run each, the median transfer took:

| microseconds | 0.4.0, published | not published | published |
|---|---|---|---|
| alone | 1,863 | 1,728 | 1,769 |
| 64 in one pipeline | 69 | 67 | **2,038** |

So the log itself costs little, and nothing is done twice. A pipeline simply gains nothing, which makes one connection thirty times slower.

A table that nothing publishes only has its OID noted in the transaction's draft.

## Which tables are logged

Logging everything would make all pay. `test_decoding` needs no publication, so writers must learn of its slots too. Reading the slots' row with each catalog was rejected, since no session could then start while that row's shard is away.
The catalog has a flag instead, which is set before the slot's first position.

PostgreSQL's new slot waits for all open transactions. Ours never has, and a wait is only a courtesy here, since a paused coordinator escapes it. To fail every open writer would have a new publication fail payments.
So an open writer goes on unlogged, and is sent as its net change. On PostgreSQL it would have been in the snapshot, which tells no more. Only one whose net change could hide something gets `40001`.

## Rewrites

[A later design](rewrites-in-feeds.md) keeps what follows only as its last resort.

PostgreSQL sends nothing, and its users run the same `USING` on the copy. Our manual promises the new values, so its users may not. An update by an unchanged key suits both.

| if keys change, or there is none | |
|---|---|
| Delete the old rows, insert the new | What 0.4.0 did. A copy that ran the same `USING` stops at a duplicate, or has every row twice |
| Updates from old to new | In such a copy they hit the wrong rows, as when 1 becomes 10 and 10 becomes 100 |
| `TRUNCATE`, and inserts | Debezium skips truncations, and a copy that merges several sources would lose the others' rows |
| End the feed | It would stop consumers that are right against PostgreSQL |
| **Delete by the old values, delete by the new, insert** | Chosen. Some deletes find no row, which a consumer that may be sent a change twice must bear anyway |

Two cases have no stream that suits every copy, and there we suit PostgreSQL's users. If no cast can convert a key, nothing is sent for its row. If a table with no key gains a volatile default, updates are sent,
which a copy with nulls follows, and a copy that drew its own values passes over. That copy is as wrong against PostgreSQL, and an error would stop the right ones too.

## How it is held to PostgreSQL

`tests/known-bugs/cases/feed_search.py` runs random writes and migrations under a real subscriber, and beside a PostgreSQL that has one too. 0.4.0 fails its first seed.
