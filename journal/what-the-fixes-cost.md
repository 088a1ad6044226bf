# What the fixes before 0.1.0 cost

This is the record as of 0.1.0, commit `c5f4d421`. [Upgrade](../docs/operating/upgrade.md) has the steps, and [Performance](../docs/performance.md) the present figures.

A review of `d6066e1` found [over a hundred bugs](bugs/README.md), torn reads and lost updates among them, and more were found after `11a2e39`. Where a fix cost
speed or availability, or changed a format, the fix was kept. This page adds up those costs. Each link leads to the bug.

## Speed

Five shortcuts were unsound, and are gone: the commit in one durable round ([B17](bugs/b17-reader-waits-for-a-witness.md)), commit timestamps taken before the prepares
([B1](bugs/b1-commit-below-a-moved-snapshot.md)), guessed snapshots ([B3](bugs/b3-guessed-snapshots.md)), rows buffered at the coordinator ([B4](bugs/b4-buffered-row-of-a-lost-lock.md)), and passing a hot row on before its holder's
outcome ([B6](bugs/b6-holders-out-of-order.md)).

### Hops

These are the one-way messages that a transaction waits for in sequence, the client's included. The simulator counts them exactly, in
[hops.rs](../testing/sim/tests/hops.rs). Where the network is what takes the time, latency grows in proportion.

| [form](../bench/quillpay/README.md) | `d6066e1` | `d75fa5e` |
|---|---|---|
| a point read | 4 | 6 |
| one update, `pipelined`, `guarded`, `idempotent` | 8 | 12 |
| `ledger`, which draws serial numbers after its first write ([B7](bugs/b7-number-before-the-lock.md), [C8](bugs/c8-draw-under-an-old-definition.md)) | 10 | 26 |
| `interactive` | 22 | 28 |
| `interactive` at READ COMMITTED, with prepared statements ([B5](bugs/b5-snapshot-of-a-description.md)) | 22 | 32 |
| `orm` | 26 | 44 |
| a hot row is held, a statement at a time, if it is paid last | 4 | 14 |
| the same, if it is paid first | 17 | 28 |
| the same, if its column is [reservable](../docs/developing/hot-rows.md) | 0 | 0 |

So declare a hot balance reservable.

### Rates

**With a usual pool, most forms lost from an eighth to a little over a quarter of their rate, `ledger` two fifths, and a hot row that is paid a statement at a time five sixths.**
With 1,024 clients the loss is about an eighth.

One virtual machine with 32 cores of AMD EPYC, three copies, fsync, TLS and 1 million accounts, in a closed loop. A cluster of each commit was up, and
[`measure`](../bench/quillpay/README.md) ran each script on one and at once on the other. With 64 clients there were 3 data nodes, 2 coordinators and six such pairs of 3 s,
in alternating order. With 1,024 there were 8 data nodes, 6 coordinators and three pairs of 5 s, the old commit first. Each round had a fresh load. Every audit was
exact, the books agreed after every run, and no transfer was retried or failed. The host was busy for the first half, so trust the ratios more than the rates.

| script | clients | `d6066e1`, median /s | `d75fa5e`, median /s | ratio | pair by pair | worst p99 ms, old and new |
|---|---|---|---|---|---|---|
| pipelined | 64 | 22,104 | 16,231 | **0.73** | 0.64 to 0.86 | 9.2, 9.9 |
| guarded | 64 | 21,520 | 16,870 | **0.78** | 0.66 to 0.82 | 8.9, 9.8 |
| ledger | 64 | 11,948 | 7,011 | **0.59** | 0.55 to 0.66 | 14, 16 |
| interactive | 64 | 11,924 | 10,062 | **0.84** | 0.78 to 0.88 | 13, 15 |
| orm | 64 | 9,760 | 7,024 | **0.72** | 0.63 to 0.77 | 17, 23 |
| merchant | 64 | 20,728 | 15,818 | **0.76** | 0.69 to 0.90 | 10, 8.9 |
| merchant-guarded | 64 | 19,542 | 15,349 | **0.79** | 0.72 to 0.88 | 8.4, 9.7 |
| merchant-interactive | 64 | 1,890 | 324 | **0.17** | 0.17 to 0.17 | 59, 270 |
| merchant-reservable | 64 | 9,792 | 8,615 | **0.88** | 0.75 to 0.92 | 15, 17 |
| pipelined | 1,024 | 55,603 | 48,180 | **0.87** | 0.87 to 0.96 | 39, 39 |
| guarded | 1,024 | 48,147 | 43,180 | **0.90** | 0.84 to 0.91 | 54, 61 |

| script | clients | `d6066e1`, each run, /s | `d75fa5e`, each run, /s |
|---|---|---|---|
| pipelined | 64 | 21,350, 17,723, 17,801, 25,112, 25,419, 22,858 | 13,685, 15,322, 14,817, 17,804, 18,353, 17,140 |
| guarded | 64 | 19,566, 18,604, 19,955, 28,200, 25,532, 23,084 | 16,111, 13,799, 13,189, 20,836, 17,704, 17,629 |
| ledger | 64 | 10,602, 10,114, 11,104, 14,654, 12,791, 14,013 | 7,010, 6,506, 6,480, 8,507, 7,012, 7,769 |
| interactive | 64 | 11,448, 9,454, 10,762, 14,692, 13,148, 12,400 | 9,580, 8,312, 8,343, 11,426, 10,544, 10,559 |
| orm | 64 | 8,669, 7,979, 8,625, 12,310, 11,073, 10,851 | 5,488, 6,122, 5,849, 8,573, 8,033, 7,927 |
| merchant | 64 | 19,579, 17,424, 16,936, 21,876, 24,281, 23,690 | 14,914, 13,729, 15,297, 17,592, 17,508, 16,338 |
| merchant-guarded | 64 | 17,530, 15,975, 16,626, 24,929, 21,554, 23,580 | 13,849, 12,803, 14,583, 17,853, 16,115, 17,944 |
| merchant-interactive | 64 | 1,748, 1,507, 1,800, 2,273, 1,980, 1,988 | 295, 257, 308, 387, 341, 344 |
| merchant-reservable | 64 | 9,801, 8,821, 9,544, 12,011, 9,782, 11,075 | 8,217, 6,600, 7,683, 9,054, 9,013, 9,248 |
| pipelined | 1,024 | 43,830, 55,603, 59,183 | 42,198, 48,180, 53,182 |
| guarded | 1,024 | 41,307, 48,147, 53,713 | 34,664, 43,180, 48,951 |

An earlier attempt, with `e9d1598`, alternated only after each set of scripts, in runs of 6 s. Its host was so busy that runs of one commit differ twofold or
more, so its ratios say little, and those above 1 are noise. Its answers too were all right.

| script | clients | `d6066e1`, each run, /s | `e9d1598`, each run, /s | old median | new median | ratio of medians | of best runs | worst p99 ms, old and new |
|---|---|---|---|---|---|---|---|---|
| pipelined | 64 | 27,005, 25,957, 14,944 | 8,786, 12,457, 9,952 | 25,957 | 9,952 | 0.38 | 0.46 | 11, 16 |
| guarded | 64 | 15,742, 26,867, 15,701 | 9,275, 12,334, 15,199 | 15,742 | 12,334 | 0.78 | 0.57 | 10, 16 |
| ledger | 64 | 16,346, 7,466, 8,207 | 5,407, 9,212, 8,643 | 8,207 | 8,643 | 1.05 | 0.56 | 17, 21 |
| interactive | 64 | 7,043, 14,110, 7,488 | 4,283, 11,738, 13,699 | 7,488 | 11,738 | 1.57 | 0.97 | 18, 30 |
| orm | 64 | 5,671, 11,200, 6,289 | 2,859, 5,140, 8,772 | 6,289 | 5,140 | 0.82 | 0.78 | 24, 53 |
| merchant | 64 | 13,507, 22,555, 11,945 | 9,445, 13,453, 21,257 | 13,507 | 13,453 | 1.00 | 0.94 | 12, 16 |
| merchant-guarded | 64 | 28,061, 23,997, 13,921 | 10,607, 12,203, 19,554 | 23,997 | 12,203 | 0.51 | 0.70 | 11, 13 |
| merchant-interactive | 64 | 2,335, 1,122, 1,363 | 207, 213, 370 | 1,363 | 213 | 0.16 | 0.16 | 98, 361 |
| merchant-reservable | 64 | 12,329, 5,805, 6,266 | 11,013, 12,723, 3,609 | 6,266 | 11,013 | 1.76 | 1.03 | 26, 40 |
| pipelined | 1,024 | 63,224, 33,649, 57,137 | 30,311, 61,505, 14,692 | 57,137 | 30,311 | 0.53 | 0.97 | 54, 292 |
| guarded | 1,024 | 35,889, 26,894, 26,643 | 27,367, 47,234, 15,767 | 26,894 | 27,367 | 1.02 | 1.32 | 97, 319 |

**The fixes after `11a2e39` cost up to a tenth more.** `pipelined`, `guarded` and `ledger`, which are sent whole, lost from 4% to 9%, and their medians lie below every run of `11a2e39`.
The other medians lie within its range. Which fix is the cause has not been found out. These are four runs of 3 s on the same kind of machine, with 64 clients, 3 data nodes and 2 coordinators,
alternating after each set of scripts, the old commit first. Every answer was right, and no transfer was retried or failed. No script has a READ COMMITTED statement that must begin again, or a wide row.
The last column is from the same comparison with an earlier commit, on another occasion.

| script | `11a2e39`, each run, /s | `924a9648`, each run, /s | old median | new median | ratio | ratio for `2cc7f109` |
|---|---|---|---|---|---|---|
| pipelined | 17,139, 17,134, 17,925, 17,776 | 16,089, 16,430, 16,646, 17,720 | 17,458 | 16,538 | **0.95** | 0.98 |
| guarded | 17,660, 17,305, 18,351, 17,526 | 16,118, 15,844, 16,033, 17,926 | 17,593 | 16,076 | **0.91** | 1.02 |
| ledger | 7,681, 7,600, 7,988, 8,116 | 7,572, 7,470, 7,316, 7,596 | 7,834 | 7,521 | **0.96** | 0.99 |
| interactive | 10,371, 11,094, 11,089, 9,968 | 10,436, 10,461, 10,188, 10,680 | 10,730 | 10,448 | **0.97** | 0.95 |
| orm | 7,444, 7,589, 7,880, 7,772 | 7,611, 7,728, 7,793, 8,180 | 7,680 | 7,760 | **1.01** | 0.94 |
| merchant | 16,540, 18,719, 19,320, 17,855 | 16,773, 17,094, 16,753, 17,814 | 18,287 | 16,934 | **0.93** | 1.00 |
| merchant-interactive | 348, 397, 381, 383 | 368, 367, 349, 381 | 382 | 368 | **0.96** | 1.03 |
| merchant-reservable | 8,791, 10,001, 10,201, 9,555 | 9,199, 9,573, 9,722, 10,643 | 9,778 | 9,648 | **0.99** | 1.00 |

Nothing has been run again on many machines. These commands repeat the first comparison, though they
alternate after each set of scripts, and so want a quiet machine. They need PostgreSQL 15's `pgbench` and `psql`.

```sh
export CARGO_PROFILE_RELEASE_LTO=thin CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16
for commit in d6066e1 d75fa5e; do git worktree add ../$commit $commit && ../$commit/dev build; done
compare="bench/compare --runs 6 --seconds 5 --accounts 1000000 $(realpath ../{d6066e1,d75fa5e}/target/release/ledgerline)"
$compare --data-nodes 3 --coordinators 2 --clients 64 \
    --scripts pipelined,guarded,interactive,orm,merchant,merchant-guarded,merchant-interactive,ledger,merchant-reservable
$compare --data-nodes 8 --coordinators 6 --clients 1024 --scripts pipelined,guarded
```

For the last comparison, build `11a2e39` and `924a9648` instead, and give the first `$compare` `--runs 4 --seconds 3`.

The fixes since `47e81b5a` were timed in the same way, in four runs of 3 s with release builds. Runs of one commit differ by 4% to 16%, so a cost of 5% is neither shown nor excluded.

| script | `47e81b5a`, each run, /s | `859c6bdc`, each run, /s | ratio of medians |
|---|---|---|---|
| pipelined | 17,786, 20,559, 18,733, 19,264 | 17,579, 18,243, 19,034, 17,658 | **0.94** |
| guarded | 18,070, 18,734, 18,023, 20,113 | 17,394, 17,648, 18,905, 18,940 | **0.99** |
| ledger | 7,865, 8,052, 7,921, 8,989 | 8,661, 7,902, 8,204, 8,662 | **1.06** |
| interactive | 11,363, 11,581, 10,765, 11,467 | 11,596, 10,400, 11,317, 11,115 | **0.98** |
| orm | 8,029, 8,154, 8,317, 8,276 | 9,256, 8,515, 8,025, 8,029 | **1.01** |
| merchant | 18,598, 18,459, 16,815, 18,090 | 19,654, 18,434, 18,161, 18,728 | **1.02** |

### Smaller costs

- These take the round trips of an ordinary transaction even if they are sent whole: one that calls `nextval` after its first write, or `clock_timestamp()` or
  `statement_timestamp()` at all ([B7](bugs/b7-number-before-the-lock.md)); a serializable one that draws a number, or one that asks for REPEATABLE READ by name and then updates a row ([Bx](bugs/bx-number-before-a-moved-snapshot.md)); one that returns an array or a `jsonb`
  ([E8](bugs/e8-computed-before-counted.md)), upserts through a view with a condition ([F1](bugs/f1-upsert-through-a-view.md)), or holds a portal across a write ([D5](bugs/d5-portal-sees-later-writes.md)).
- `nextval` takes one more round trip, to the oracle ([C8](bugs/c8-draw-under-an-old-definition.md)). A statement whose steps can see each other's draws goes a row at a time ([D6](bugs/d6-order-of-sequence-calls.md)).
- Reading a sequence as a table, or through `pg_sequences`, takes one more round trip ([Cx](bugs/cx-dropped-sequence-in-an-old-snapshot.md)).
- An addition to a reservable column also reads its row ([B12](bugs/b12-reservable-sum.md)), and an insert over a deleted key writes one more tombstone ([B11](bugs/b11-replaced-row.md)).
- Each write to the log is about 40 bytes longer ([A5](bugs/a5-damage-taken-for-a-torn-tail.md)), the log is synced once more for each flush of the store ([A17](bugs/a17-recover-after-a-snapshot.md)), and each data node syncs the map
  at each change ([A3](bugs/a3-recover-from-a-stale-map.md)).
- `FOR KEY SHARE` may read its row once more, and a query that begins again may keep a lock on a row that it no longer returns ([B10](bugs/b10-for-key-share.md)).
- At READ COMMITTED, a statement that changes some rows and reads others may take two more round trips, and begins again if it has seen part of a commit ([Bx](bugs/bx-key-share-in-a-join.md)). So may an upsert that reads other rows, and a queue whose locking query has a join ([Bx](bugs/bx-torn-choices-and-absences.md)); an `ON CONFLICT DO NOTHING` that reads other rows ([Bx](bugs/bx-do-nothing-for-half-a-commit.md)); and a locking clause that finds a row missing ([Bx](bugs/bx-deleted-and-inserted-elsewhere.md)). One that keeps losing to new rows may run 65 times, and holds up their writers meanwhile ([Bx](bugs/bx-short-after-eight-races.md)).
- A write of a row with long arrays or `jsonb` measures them, and a scan of rows of over 4 MiB on many shards may read each twice ([Dx](bugs/dx-long-array-stopped-every-dump.md)). A row of `COPY FROM` counts twice towards memory ([Dx](bugs/dx-wide-row-not-restored.md)).
- Wide rows are [written](bugs/ex-wide-rows-in-the-log.md), and [read by a crowd](bugs/ex-crowds-at-wide-rows.md), up to two or three times more slowly. Transactions of over 64 KiB [take turns to prepare](bugs/ex-crowd-of-large-prepares.md).
- An `UPDATE` whose `SET` has a subquery with effects takes one more round trip, and is never blind ([Dx](bugs/dx-effects-of-an-update-of-no-row.md)). An upsert of a key that it vacates may take one more too ([Dx](bugs/dx-upsert-needless-cardinality-error.md)).
- At READ COMMITTED, up to 38 MiB of a statement's rows are held back while it may yet begin again, and so reach the client later ([Bx](bugs/bx-too-late-to-begin-again.md)). One that begins again may close a cycle of waits, which takes up to 200 ms to find ([Bx](bugs/bx-deadlock-over-locks-taken-again.md)).
- [Deferred checks](bugs/ex-small-deferred-checks.md), and [definitions that a transaction has replaced](bugs/ex-replaced-definitions-kept.md), count towards a coordinator's memory. A transaction with millions of the first, or thousands of changes to a very broad table, may get `53200`.
- More counts towards a statement's memory: its changes, if it also locks their table ([Dx](bugs/dx-lock-sees-its-own-statement.md)), and the keys that an upsert holds back ([Dx](bugs/dx-upsert-loses-a-moved-row.md)). A large write streams all the same, and keeps only its keys ([Dx](bugs/dx-large-write-beside-a-lock.md)).
- A statement that puts up a gate takes one more round trip ([Cx](bugs/cx-gate-closed-behind-a-writer.md)), and a revocation one for each lock ([Fx](bugs/fx-more-ways-to-put-off-a-revocation.md)). A transaction may scan its table after its own `SET NOT NULL` ([Cx](bugs/cx-order-after-set-not-null.md)).
- A transaction that outlasts eight changes of the catalog may plan its statements again ([Ex](bugs/ex-plans-keep-old-catalogs.md)), and an idle database's definitions may have to be loaded again ([Ex](bugs/ex-definitions-without-bound.md)).
- A node makes up to four more syncs a second ([Ax](bugs/ax-log-that-lost-its-end.md)) and one more system call a millisecond ([Ex](bugs/ex-sockets-unread-between-slices.md)). Its store's buffers may hold 100 MiB more ([Ex](bugs/ex-wide-rows-in-the-log.md)).
- A coordinator that is over half full gives freed memory back, and so faults in more pages ([Ex](bugs/ex-freed-memory-kept-by-threads.md)).
- Every allocation is counted ([E6](bugs/e6-uncounted-memory-at-data-nodes.md)), and huge plans are not cached ([E9](bugs/e9-caches-priced-by-text.md)).
- Some migrations scan their table once more ([Cx](bugs/cx-check-after-a-wider-type.md), [C4](bugs/c4-update-lost-after-own-rewrite.md), [Cx](bugs/cx-copy-then-drop.md)) or take one more commit ([C2](bugs/c2-commit-checked-only-what-it-wrote.md), [C9](bugs/c9-number-from-a-dropped-sequence.md)). Renaming an enum's label rebuilds the
  indexes that mention it ([D1](bugs/d1-index-on-renamed-label.md)).
- At READ COMMITTED, a bulk `ON CONFLICT DO NOTHING` and a pipelined get-or-create ran about ten times more slowly beside clients that kept deleting their keys ([Bx](bugs/bx-do-nothing-for-half-a-commit.md)).
- At READ COMMITTED, an error in the data of a statement that both reads and locks takes two more round trips ([Bx](bugs/bx-error-from-half-a-transfer.md)). Shards keep a note of each row that a statement changes, until the next,
  and one that begins again draws new numbers ([B24](bugs/b24-changed-key.md)).
- A write or a scan of over 4 MiB opens a second connection to its data node, and every write is measured before it is sent ([Ex](bugs/ex-locks-lost-behind-wide-requests.md)). A large request takes one more small message ([E14](bugs/e14-large-scans-in-line.md)).
- A cursor over a table that its transaction has written hashes its first 4,096 rows ([Bx](bugs/bx-cursor-closed-by-a-cancelled-write.md)). A large write that locks rows which it has overwritten takes two more round trips ([Dx](bugs/dx-large-write-beside-a-lock.md)).
- A statement that may set `TimeZone` or `IntervalStyle`, or whose `set_config` has a name that is no constant, goes a row at a time ([Dx](bugs/dx-zone-set-midway.md)). A subquery's column that draws a number is worked out for all its rows under an
  outer `ORDER BY ... LIMIT`, as in PostgreSQL ([Dx](bugs/dx-numbers-in-the-outer-order.md)). Some simple queries that repeat a call in `GROUP BY` or `ORDER BY` share no plan ([Dx](bugs/dx-lifted-output-and-its-key.md)).
- One more request is made by a rerun that had drawn a number ([B8](bugs/b8-rerun-reuses-numbers.md)), by some commits after a rewrite ([C6](bugs/c6-two-holders-after-a-rewrite.md)), by a first write that waits over 20 ms ([Bx](bugs/bx-deadlock-with-a-late-copy.md)),
  and for each 16 tables, indexes and sequences that a revocation discards ([Fx](bugs/fx-drop-owned-put-off.md)). Past seven eighths of the bound on definitions, each new one walks the catalog twice ([Fx](bugs/fx-one-role-took-all-room-for-definitions.md)).
- While the map has no leader, oracles ask the data nodes for their reports ([Ax](bugs/ax-cut-off-oracle-kept-no-notes.md)). Oracles that start before any other node take up to 2 s longer to elect ([Ax](bugs/ax-oracles-on-old-disks.md)).
  Under a savepoint, a cancel waits up to a second while its statement is being taken back ([Bx](bugs/bx-cancel-during-a-restart.md)).
- As in PostgreSQL, the idle timeouts do not end a client that falls silent in the middle of a pipeline ([Dx](bugs/dx-idle-timeout-in-a-pipeline.md)).
- Shards report lasting waits twice as often ([Bx](bugs/bx-deadlock-bound.md)), and a leader keeps 128 KiB more for each shard ([Bx](bugs/bx-deadlock-with-a-late-copy.md)). An index build on wide rows records its progress more often ([E3](bugs/e3-backfill-of-wide-rows.md)).
  Each thread of a coordinator takes a timestamp every 5 s while any role but `ledgerline` is connected ([F15](bugs/f15-revoked-session-kept-its-locks.md)).
- There is a little more work for each addition ([B2](bugs/b2-late-copy-bequeathed.md)), each borrow of shared state ([E1](bugs/e1-pause-under-the-outbox.md)) and each text that is parsed ([Dx](bugs/dx-later-grammar.md)), and 20 KB more of zone rules ([D27](bugs/d27-zones-before-1970.md)).

## New errors

| code | when | |
|---|---|---|
| `40001` | A migration has changed a table that the transaction had read, and the transaction writes, even elsewhere. | [C2](bugs/c2-commit-checked-only-what-it-wrote.md) |
| `40001` | Above READ COMMITTED, a transaction reads, then locks or defines, and then uses a table that another has altered meanwhile. | [C1](bugs/c1-old-rows-under-new-definitions.md) |
| `40001` | A writer's snapshot is older than another's `LOCK TABLE`. | [C5](bugs/c5-lock-table-at-the-default-level.md) |
| `40001` | A migration drops, truncates or renames a table that it has used, or renames its schema, or drops or swaps a column, and others have written it since its snapshot. Lock the table first, or use READ COMMITTED. | [Cx](bugs/cx-copy-then-drop.md), [Cx](bugs/cx-copy-then-swap.md) |
| `40001` | Any `ALTER SEQUENCE` fails the open transactions that have drawn from it, if it could not wait for them. | [C8](bugs/c8-draw-under-an-old-definition.md) |
| `40001` | Above READ COMMITTED, an addition to a reservable column meets an update of another column. | [B13](bugs/b13-addition-to-a-replaced-row.md) |
| `40001` | A transaction that has asked for REPEATABLE READ by name draws from a sequence, another draws after it, and it then meets a row that is newer than its snapshot. So it is in PostgreSQL. | [Bx](bugs/bx-number-before-a-moved-snapshot.md) |
| `40001` | At READ COMMITTED, a locking cursor, or another statement that cannot begin again, would show part of a commit. That includes one whose coordinator had no room to hold its rows back. | [Bx](bugs/bx-too-late-to-begin-again.md), [Ex](bugs/ex-held-rows-crowd-out-statements.md) |
| `40001` | A transaction keeps a table or a role locked for 5 s against a grantor that revokes its right, or is in a deadlock with any revocation that may evict it, even if it is the older. | [Fx](bugs/fx-grantors-revocation-put-off.md), [Fx](bugs/fx-revocation-fended-off.md) |
| `40001` | The author of a definition loses a right to its schema or database before it commits. | [Fx](bugs/fx-definition-after-a-lost-schema.md) |
| `40001` | A large answer is lost on its way, and its shard is handed over before it is asked for again. | [Bx](bugs/bx-handover-of-large-answers.md) |
| `40001` | A transaction is open across a `recover`, or when a node returns from one that the map has forgotten. | [Ax](bugs/ax-coordinator-that-only-the-evicted-know.md), [Ax](bugs/ax-generation-whose-map-is-lost.md) |
| `40001` | A migration changes the types of a statement between its Parse and its run, and the client has seen part of the transaction. | [Cx](bugs/cx-parameters-read-before-a-migration.md) |
| `0A000` | A statement was prepared during a migration that changed the types of its parameters, and did not wait for it. Prepare it again. | [Cx](bugs/cx-parameters-read-before-a-migration.md) |
| `40001`, `54000` | `COMMIT` follows a `ROLLBACK TO` that failed. It used to answer `ROLLBACK`, with no error. | [Ax](bugs/ax-commit-after-a-failed-rollback-to.md) |
| `53200`, `54000` | `COMMIT` ends a block that `53200` or a refused `SAVEPOINT` has left failed, or `ROLLBACK TO` names that savepoint. | [Ax](bugs/ax-savepoint-refused-for-lack-of-room.md) |
| `0A000` | The statement that an `EXECUTE` names is prepared anew, with other columns, between its Bind and its run. | [Dx](bugs/dx-execute-under-old-columns.md) |
| `34000` | A cursor is fetched from after a `ROLLBACK TO` has released locks that it took ahead of its rows. | [Bx](bugs/bx-cursor-gave-rows-that-a-rollback-unlocked.md) |
| `22P04` | A `COPY` in text has data behind a line that ends with `\.`, even if that is its header. | [Dx](bugs/dx-copy-end-marker-in-a-line.md) |
| `54000` | A row could not be dumped: it would take over 160 MiB of memory, or the numbers in its arrays and `jsonb` would be too costly to print. | [Dx](bugs/dx-long-array-stopped-every-dump.md), [Dx](bugs/dx-long-numbers-in-jsonb.md) |
| `54000` | `aclexplode` would give more than 524,288 rows. | [Ex](bugs/ex-long-steps-at-a-coordinator.md) |
| `42501` | A transaction that has drawn from a sequence loses its right to that before it commits a write. | [Fx](bugs/fx-write-after-a-lost-sequence.md) |
| `0LP01` | A mere grantor passes on a column's grant option, and has that only on the table. | [Fx](bugs/fx-column-option-outlasted-its-tables.md) |
| `57014` | In a transaction that was sent whole, it may answer an earlier statement than the slow one. | [Bx](bugs/bx-cancel-taken-back.md) |
| `40P01` | Deleting a parent waits for whoever is deleting its child, and so can deadlock, as in PostgreSQL. | [Bx](bugs/bx-child-being-deleted.md) |
| `53200` | A large statement runs at a node that is past 5/4 of its memory, even if another statement caused that. | [E6](bugs/e6-uncounted-memory-at-data-nodes.md) |
| `54000` | A statement's constants and parameters would take more than 128 MiB at a shard. | [E2](bugs/e2-copies-of-a-constant.md) |
| `54000` | A database's definitions would take more than a third of a coordinator's memory. | [Ex](bugs/ex-definitions-without-bound.md) |
| `54000` | One role's definitions would take more than seven eighths of the room that the others leave. It may come at `COMMIT`. | [Fx](bugs/fx-one-role-took-all-room-for-definitions.md) |
| `53200` | A large write must wait for a lock at a data node where 456 MiB of writes already do. | [E6](bugs/e6-uncounted-memory-at-data-nodes.md) |
| `53200` | A coordinator's sessions would hold more than about 38,000 advisory locks, or [10,000 cursors](bugs/ex-small-things-that-a-session-keeps.md). | [Ex](bugs/ex-many-advisory-locks.md) |
| `53200` | A transaction's open cursors keep more old versions of definitions than its coordinator has room for. | [Ex](bugs/ex-open-transaction-kept-old-catalogs.md) |
| `54000` | A password is longer than 16 KiB. | [Ex](bugs/ex-long-password.md) |
| `0A000` | A default or a generated column names an index as a `regclass`. | [Dx](bugs/dx-index-named-in-a-dump.md) |
| `0A000` | A view is made that no dump could restore. | [D17](bugs/d17-restored-views.md) |
| `0A000` | A check, an index or a generated column uses `tableoid` or the whole row, or a definition takes `pg_typeof` of an untyped literal. | [Dx](bugs/dx-tableoid-in-a-definition.md), [Dx](bugs/dx-whole-row-in-a-check.md), [Dx](bugs/dx-types-of-constants-in-a-dump.md) |
| `0A000` | A `"char"` is not ASCII. Some other missing SQL gets this code too, where it got `42809`, `42883`, `42704` or `42804`. | [Dx](bugs/dx-char-beyond-ascii.md), [Dx](bugs/dx-missing-sql-with-other-codes.md), [Dx](bugs/dx-more-refusals-by-name.md) |
| `2201B` | A pattern has a `\u` of fewer than four digits. Replace any check, index or view that has one before upgrading. | [Dx](bugs/dx-escapes-and-comments-in-patterns.md) |
| `42803`, `42804` | A query or a view has an ungrouped `tableoid`, or a foreign key is between arrays of different types, even in a dump. So it is in PostgreSQL. | [Dx](bugs/dx-rare-results-and-refusals.md) |
| `25001`, `22023` | `[NOT] DEFERRABLE` is set too late, or a variable to `'08'` or `'interval 5'`, as in PostgreSQL. | [Dx](bugs/dx-rare-settings.md) |
| `42704` | A script makes an unnamed index on a cast, a subscript, an `ARRAY` or a `CASE`, and then uses the name that it used to get. It now gets PostgreSQL's. | [Dx](bugs/dx-names-of-indexes-on-expressions.md) |
| `42830`, `42809` | A foreign key, or `USING INDEX`, names an index on a cast such as `(v::text)`, as in PostgreSQL. | [Dx](bugs/dx-index-on-an-idle-cast.md) |

## New waits

- Sharers of a lock queue behind an exclusive waiter ([B21](bugs/b21-starved-exclusive-lock.md)). A writer waits for a locked row that met its condition at the snapshot ([B9](bugs/b9-later-rows.md)).
- `CREATE INDEX` at the head of a pipeline holds its table's writers back ([D14](bugs/d14-index-at-head-of-pipeline.md)). Renaming a label waits for some writers ([D20](bugs/d20-stale-lists-of-labels.md)), a change to a table
  for whoever is copying its columns with `LIKE` ([Cx](bugs/cx-like-did-not-hold-its-model.md)), and a change to a role for its definitions that are committing ([F18](bugs/f18-definition-held-up-past-its-revocation.md)).
- A cancel waits for a commit that has begun ([C13](bugs/c13-cancelled-but-committed.md)). A whole transaction that must run again may wait 250 ms, or 1.2 s if a message is lost ([B16](bugs/b16-rerun-skips-its-own-rows.md)).
- A handover may start 2 s later ([B19](bugs/b19-handover-during-a-cut.md)), and its shard pauses for longer if more than 64 MiB is locked ([B18](bugs/b18-large-handover.md)). A replica that is vouched for may wait 2 s more ([A2](bugs/a2-vouch-for-half-taught-replicas.md)).
- A wrong password may wait over 1 s if more than 25 connections from its address keep failing at its role, and any login may be refused beside more than 250 ([F17](bugs/f17-many-connections-bought-guesses.md)).
- A revocation is acknowledged 110 ms after its commit even if it changes nothing ([Fx](bugs/fx-repeated-revocation.md)). A change of owner, `DROP OWNED` and `REVOKE GRANT OPTION FOR` now count as revocations ([Fx](bugs/fx-more-ways-to-put-off-a-revocation.md)).
- An idle session with more than 64 advisory locks may learn later that it has lost a few: within half a second for each 64 ([Ex](bugs/ex-many-advisory-locks.md)).
- A transaction logs its locks past about 65,000 at a shard ([Bx](bugs/bx-locks-fill-a-node.md)), and spills its rows sooner while its node holds over 64 MiB of them ([Bx](bugs/bx-handover-of-a-full-node.md)).
- While a node's locks take over 64 MiB, a large write under a savepoint waits for a round of the log for each 128 KiB of notes, which the stores keep until some time after it ends ([Bx](bugs/bx-journal-forgotten-at-a-handover.md)).
  Among thousands of small transactions that hold as much, a write of over 4 KiB is logged at once, and reads pass over a list of those that have spilled ([Bx](bugs/bx-handover-of-many-small-transactions.md)).
- A frame of over 8 MiB may wait for up to a second behind peers that have stopped in the middle of theirs ([E6](bugs/e6-uncounted-memory-at-data-nodes.md)). If a rollback overtakes a write of over 4 MiB,
  its rows are free only after 1.2 s ([Ex](bugs/ex-locks-lost-behind-wide-requests.md)).
- At READ COMMITTED, a statement that changes two to eight rows takes up to a round trip for each ([Bx](bugs/bx-deadlock-within-one-statement.md)). A locking clause that does not reach its `LIMIT` costs as much as one that has none ([Bx](bugs/bx-limit-that-is-not-reached.md)).
- An update of a reservable column that is no plain addition, or returns its row, takes the round trips of any other update ([Bx](bugs/bx-reservable-column-not-judged.md)).
- At READ COMMITTED, a statement that finds one of its rows changed begins again if what it searched or read has changed too, by whichever commit. Beside busy writers it may run three times, and many more if they keep changing which rows it wants.
  A queue with `SKIP LOCKED`, or that reaches its `LIMIT`, does not ([Bx](bugs/bx-not-as-of-one-moment.md)). Nor does a claim such as `UPDATE ... WHERE id = (SELECT ... LIMIT 1)` ([Bx](bugs/bx-claims-that-began-again.md)).
- At READ COMMITTED, an addition to a reservable column takes up to three more round trips if its statement has read a table. It runs up to nine times if others keep changing both its row and what it read ([Bx](bugs/bx-newer-rows-that-went-unnoticed.md)).
- At READ COMMITTED, a statement that has given way in a deadlock stands back for about 200 ms ([Bx](bugs/bx-two-that-gave-way-in-turn.md)).
- Two transactions that store settings for one role or database take turns ([F7](bugs/f7-settings-without-bound.md)).

## For operators

- `recover` takes a shard only once the oracle has a primary, or is being recovered too ([A16](bugs/a16-cached-table-that-recover-lost.md)). It takes up to 5 s longer while a coordinator is down
  ([A18](bugs/a18-timestamps-from-evicted-oracles.md)), and an emptied oracle is replaced under a new name ([A11](bugs/a11-recover-beside-an-empty-oracle.md)).
- A node that returns with word of more than 16 evictions that the map has forgotten, or of a map that was restored elsewhere, can stop timestamps for about a second, or while an oracle is down ([Ax](bugs/ax-generation-whose-map-is-lost.md)).
- Wiped or old disks wait for `recover`, and `vouch` refuses, if the copies that are left are known to lack commits ([Ax](bugs/ax-two-wiped-disks.md)).
  That includes three disks that were put back on purpose, unless the oracles' folders are put back to the same moment or an earlier one. If two copies go on all the same, the third waits for some 10 s ([Ax](bugs/ax-old-disks-that-all-lack-a-commit.md)).
  Restarts do not end the wait. A data node syncs one more record as it starts, which earlier builds of format 3 pass over ([Ax](bugs/ax-shard-forgot-why-it-waited.md)).
  Each oracle syncs such a record up to twice a second, and as often fetches the nodes' reports from the map's leader ([Ax](bugs/ax-oracles-forgot-how-far-shards-had-got.md)).
  Wiped or old oracles wait likewise, and there are no timestamps meanwhile. Any oracle on an empty folder starts to refill later, by up to some 3 s ([Ax](bugs/ax-two-wiped-oracles.md)).
  One that restarts on its own folder votes later by one survey of the nodes, and by 2 s at most ([Ax](bugs/ax-oracles-on-old-disks.md)).
- Generations stop rising at 254 ([Ax](bugs/ax-coordinator-that-only-the-evicted-know.md), [Ax](bugs/ax-commits-at-evicted-copies.md)). That is enough for 36 restorations of the map in the smallest cluster, and 14 in a large one ([Ax](bugs/ax-stale-read-from-a-lost-generation.md)).
  A `recover` that shuts out no node uses one too, and so fails the transactions that are open ([Ax](bugs/ax-open-across-a-recover.md)).
- After an outage of over an hour the oracle serves up to 200 ms later, and follows the oracles' clocks if they all agree, right or wrong ([Ax](bugs/ax-timestamps-hours-behind.md)).
  An oracle that starts with its clock behind may keep history for up to one more retention ([Ax](bugs/ax-recover-aged-snapshots.md)).
- A node that stays cut off when an outage of the oracles ends keeps its leads about a second longer ([Ex](bugs/ex-cut-off-when-the-oracles-return.md)).
- Parting a fat shard takes the balancer one more wave ([Ax](bugs/ax-fat-shard-stampede.md)).
- While a node's disk hangs, its shards' other copies may not move until it is back or replaced ([Ax](bugs/ax-move-beside-a-hung-disk.md)).
- After `recover`, the shard's sequences leap by up to 2^24 ([Ax](bugs/ax-sequences-repeat-after-recover.md)), and after a recovery of the map new nodes and shards are numbered 10,000 further on ([A3](bugs/a3-recover-from-a-stale-map.md)).
  There are OIDs for 240 recoveries ([A7](bugs/a7-oids-repeat-after-recover.md)). Sessions skip the numbers that they had cached ([Ax](bugs/ax-oids-outlive-a-restore.md)).
- A shard that has split keeps the ceded rows, and their space, until all three copies of its heir have them ([Ax](bugs/ax-heir-with-no-rows.md)).
- A last copy that has missed a split stays down while all of that heir's nodes do ([Ax](bugs/ax-restored-from-before-a-split.md)).
  A node that was down while a shard left it keeps its copy until that shard has a leader ([Ax](bugs/ax-restored-copies-erased.md)).
  While such a copy may be the shard's best, `recover` refuses until its node is undrained or stopped ([Ax](bugs/ax-recover-beside-better-copies.md)).
- A node whose log has lost its end cannot be vouched for until it has caught up ([Ax](bugs/ax-log-that-lost-its-end.md)).
- No dropped table's space is reclaimed while a shard is down, and one that was dropped near a loss keeps its space for good ([A6](bugs/a6-purge-after-a-lost-truncate.md)).
- A removed machine needs a token and new certificates to join again ([F10](bugs/f10-removed-key-still-worked.md)). Adding a host's name to a certificate takes a token ([F11](bugs/f11-renewal-for-any-host.md)).
- `init` founds no second cluster from one folder of credentials until its file `founded` is deleted ([F5](bugs/f5-init-gave-away-the-authority.md)).
- An oracle's key is barred at its removal too, if it has run this version, whose first start logs one more change of the map ([Fx](bugs/fx-removed-oracles-key.md)). `init` enrols no holder of a plain token until every oracle has answered ([Fx](bugs/fx-init-trusted-a-lone-oracle.md)).
- A command whose oracles are all silent fails after 30 s, where it took 0.6 s ([F8](bugs/f8-flood-keeps-callers-out.md)).

## Formats and protocols

Clients speak PostgreSQL's protocol, as before.

### From protocol 2 to 3

These came after `11a2e39`. What is stored has only gained new kinds of command, key and file, which a folder need not have, so one of format 2 is still read.
The tests in [format.rs](../crates/node/tests/stories/format.rs) read logs and stores as `11a2e39` wrote them.

| | what changed |
|---|---|
| a node's folder | `log/` has a file [`SYNCED`](bugs/ax-log-that-lost-its-end.md), and the store has [one more key](bugs/ax-snapshot-before-the-replay.md) for each group. |
| a shard's log and store | A source [keeps what it has ceded](bugs/ax-heir-with-no-rows.md). The [hashes of locks](bugs/bx-locks-fill-a-node.md) spill, and so do [savepoints' notes](bugs/bx-journal-forgotten-at-a-handover.md). A very wide row is [logged in pieces](bugs/ex-wide-rows-in-the-log.md), which are [saved for a snapshot](bugs/ax-no-snapshot-among-pieces.md). The marker of a changed key [names the new one](bugs/bx-too-late-to-begin-again.md). A handover may [leave out old answers](bugs/bx-handover-of-large-answers.md), and logs [a writer's roles](bugs/fx-grantors-revocation-put-off.md). |
| the catalog | Stored expressions [mark the types of some constants](bugs/dx-types-of-constants-in-a-dump.md), and [`nullif` may take a zone](bugs/dx-nullif-in-a-gap.md). |
| the map's log | There are commands for [an eviction](bugs/ax-coordinator-that-only-the-evicted-know.md), and for [a generation whose map is lost](bugs/ax-generation-whose-map-is-lost.md). |
| messages between nodes | Frames bear a [generation](bugs/ax-coordinator-that-only-the-evicted-know.md). New requests [list commits](bugs/bx-key-share-in-a-join.md), [ask the time](bugs/ax-timestamps-hours-behind.md) and [ask after an heir](bugs/ax-heir-with-no-rows.md). A write says whether it is [tentative](bugs/bx-deadlock-over-locks-taken-again.md), [for which roles it is made and which it may evict](bugs/fx-grantors-revocation-put-off.md), and [how long it waits first](bugs/fx-more-ways-to-put-off-a-revocation.md). A node's report [has no key](bugs/fx-node-chose-its-barred-key.md), and says more of its splits. The answer to a join says [how far the node's shards had got](bugs/ax-two-wiped-disks.md), and reports and answers to heartbeats [how far the oracles have](bugs/ax-two-wiped-oracles.md). A replica's status has [one more field, and one more reason to wait](bugs/ax-two-wiped-disks.md). |

### From format and protocol 1 to 2

| | what changed |
|---|---|
| a node's folder | Writes to the log are sealed, and `log/` has a file `SEAL` ([A5](bugs/a5-damage-taken-for-a-torn-tail.md)). The store names its node ([Ax](bugs/ax-store-of-another-node.md)). A data node keeps the map, and its identity has a new encoding ([A3](bugs/a3-recover-from-a-stale-map.md)). |
| a shard's log and store | A group's record has one more position ([Ax](bugs/ax-vouch-for-a-half-refilled-disk.md)). A prepare has no timestamp ([B17](bugs/b17-reader-waits-for-a-witness.md)). There are tombstones for replaced rows ([B11](bugs/b11-replaced-row.md)), and counts of recoveries ([A7](bugs/a7-oids-repeat-after-recover.md), [Ax](bugs/ax-sequences-repeat-after-recover.md)). The state passed on at a handover or a split has changed ([A19](bugs/a19-commit-below-a-later-version.md), [B6](bugs/b6-holders-out-of-order.md), [B16](bugs/b16-rerun-skips-its-own-rows.md), [B23](bugs/b23-range-locks.md)). |
| the catalog | Tables ([C2](bugs/c2-commit-checked-only-what-it-wrote.md)), dropped tables ([A6](bugs/a6-purge-after-a-lost-truncate.md)), views ([D15](bugs/d15-names-in-views.md)) and stored expressions ([D7](bugs/d7-written-casts.md)). |
| the oracle's log and the map | [A3](bugs/a3-recover-from-a-stale-map.md), [A16](bugs/a16-cached-table-that-recover-lost.md), [F10](bugs/f10-removed-key-still-worked.md), the [seating of a spare](bugs/ax-dead-spare-seated.md), and [splits](bugs/ax-recover-during-a-split.md). |
| credentials | `superuser.scram` has a second line ([F6](bugs/f6-decoy-salt-gave-away-guesses.md)), and the operator's folder a file `founded` ([F5](bugs/f5-init-gave-away-the-authority.md)). |
| messages between nodes | Reads, writes and commits ([B1](bugs/b1-commit-below-a-moved-snapshot.md), [B3](bugs/b3-guessed-snapshots.md), [B4](bugs/b4-buffered-row-of-a-lost-lock.md), [B6](bugs/b6-holders-out-of-order.md), [B13](bugs/b13-addition-to-a-replaced-row.md), [B17](bugs/b17-reader-waits-for-a-witness.md), [E12](bugs/e12-arrays-of-jsonb-as-text.md)), snapshots ([A1](bugs/a1-snapshot-sent-twice.md)), a replica's status ([A12](bugs/a12-may-stop-and-a-hung-disk.md), [Ax](bugs/ax-vouch-while-a-copy-is-being-made.md)), reports of waits ([B21](bugs/b21-starved-exclusive-lock.md)), and the map's news ([A3](bugs/a3-recover-from-a-stale-map.md)). |

## Limits that were written down after a failing run

These stood at `d6066e1`. Each weakens [a promise](../tests/promises/PROMISES.md), and entered the documents once a run, a seed or a review had shown the promise broken.
Each is a bug, and not a fix.

| | the limit | weakens | added in | what had failed |
|---|---|---|---|---|
| L1 | "The bound of 250 ms is not yet kept under the hostile client": waits of up to 566 ms. `drill hostile` "does not pass yet". | 11 | `5233ed8`, `1ae87fd` | `drill hostile` |
| L2 | A row of more than 4 MB can delay others by more than 250 ms. | 11 | `5233ed8`, reworded in `74163c5` | `drill hostile` |
| L3 | Scans with more than 256 KiB of conditions and parameters wait for each other. | 11 | `74163c5` | `drill hostile` |
| L4 | A deadlock is broken within "200 ms, or 210" at three or more shards, "which is not tested". | 25 | `cc96495`, `d791680` | seed 41249, whose fix made detection slower |
| L5 | A transaction whose lock died with a leader "may be shown such a row as it held it", though others have changed it since. | 2, 15, 24 | `1ae87fd` | left over from the torn read that `a9c2a2a` mended, which a staged run had shown |
| L6 | Past 32 MiB of row locks at a shard, others may wait or deadlock "over rows that it never named". | 11, 24, 31 | `7e844a6` | seeds 1782 and 5090; the checker was changed to allow it |
| L7 | Past 900,000 locked rows, `SKIP LOCKED` and `pg_try_advisory_*` fail with `55P03`. | 24, 26, 45 | `8dffed2` | seeds 52 and 20828 |
| L8 | READ COMMITTED gets `40001` in "rare races", such as a changed primary key, or a `LATERAL` column under `FOR UPDATE`. | 16 | `8dffed2` | seed 46 is of this kind; the checker was changed to allow it. The row used to be passed over in silence |
| L9 | `FATAL 40003`: a whole transaction may end its connection with no statement answered. | 29 | `17ed1d0` | a seed, in which a provisional `UPDATE 1` was shown for an update that failed. The answer is now right; the outcome is unknown where it was once a safe abort |
| L10 | A planned handover fails a large transaction. This is only in journal/bugs.md and failed-seeds.txt, where the seed is commented out; operations.md still says that none fails. | 58 | `d791680` and after | seed 2002157, not mended |

These weaken a promise too, but came with a change for speed and not after a failing run.

| | the limit | weakens | added in |
|---|---|---|---|
| L11 | Between a commit and its decision, a reader "may need the transaction's other shards to have leaders". The brief says that readers do not stall behind a prepared row. | 9 | `17ed1d0` |
| L12 | At READ COMMITTED an addition may return before the last holder has committed, so another connection may not yet see that holder's writes. | 21 | `97d3870` |
| L13 | Above READ COMMITTED, a transaction may read a sum of a reservable column that its `CHECK` would refuse. | 22 | `97d3870` |
| L14 | A crash may skip up to 1,024 numbers of a sequence. | 38 | `23dc7b6` |
