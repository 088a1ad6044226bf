# Size limits

A statement may fail itself, but must not stop a node or hold up those who want none of its rows. These did:

- `ROLLBACK TO` over 840 rows of 110 KB, and a commit with locks on 55,000 keys of 1 KB, each made a log command
  longer than a frame. That failed an assertion at the shard's leader.
- 2,200 clients waiting for one row held all of a coordinator's turns, so it refused unrelated reads.
- 200 half-sent messages took a coordinator with `--memory 1GiB` to 2.9 GB. One statement of 2 MB took 730 MiB to parse.
- Out of file descriptors, new clients hung in the backlog.

Figures are from a debug build on a machine whose load average was two to three times its cores.

## Commands and messages

We listed all that is proposed or sent, and what bounds it. `base/src/limits.rs` has the sums.

| | was | now |
|---|---|---|
| a rewind's spill | 256 rows of any size; rows that grew back in memory were not counted | it stops to spill after any row |
| a prepare's pins | 65,536 keys of up to 8 KiB, since their length was not counted | counted; past 1 MiB the log gets blankets, and the leader keeps the exact pins |
| spans in a blanket or an undo step | two whole keys for each table, and any number of tables | 128 bytes an end, and 16,384 tables |
| a write that a new leader resumes | could add a second wide row before it spilled | spills first |
| a spill of no rows, after a rewind on a crowded node | would have failed an assertion when undone | is not logged |
| folds | all that were ripe, each a whole row twice | a megabyte a round; rows over 64 KiB are not tallied |
| a tally behind a home that is down | no bound | 1 MiB, and then additions queue for the row |
| a write's reply | `54000` past 32 MiB | the shard stops at a page, and is sent the rest again |
| a list of changes or keys | left to each caller | cut into pieces of 2 MiB in `txn` |
| a request too large for a frame | encoded again and again for 10 s, then reported as an outage | `54000` at once |
| a bequest | missed pins' keys and the last reply | counts them |
| many large writers | all queued in the log, ahead of small ones | 8 MiB a node on its way, or one larger command |

Spills, undo pages, split parcels, snapshot chunks, scan pages, read sets and catalog rows were bounded already.

**Pins could have been split over several parts.** That keeps them exact, but a commit would still log 32 MiB that is
read only if the leader dies in the next few milliseconds. Blankets cost false waits only then.

**A surprise.** Once a shard may answer only some of a write's changes, the rule that a write must be repeated to both
halves of a split is not needed: its planted bug could no longer be caught. The half that mistakes the next write for a copy
answers none of it, and is asked again. The rule is gone, and its story stays.

**The simulator** draws frames of 32 KiB for half of its seeds, and every limit shrinks with them. At 8 KiB the catalog's own
rows no longer fitted. The sideshow `sizes` catches each of three planted bugs within the first eight seeds.
It also found that a split failed a transaction that was too large for a bequest. The cut is now put off.

**Not solved then: one very wide row.** (It now goes through the log [in pieces](bugs/ex-wide-rows-in-the-log.md).) A change carries the version that it replaces, so updating a row of 16 MB logs one entry of
32 MB. A bystander that wrote at every shard waited as below. In one run the last case also made a node judge itself slow, and hand over its lead.

| | longest wait |
|---|---|
| the rollback of wide rows | 108 ms |
| the commit with long keys | 104 ms |
| one update of a 1 MB row, and eight at once | 15 ms, 63 ms |
| the same, of 4 MB | 136 ms, 295 ms |
| the same, of 16 MB, in three runs | 639 to 898 ms, 3.4 to 3.7 s |

[Resting the log between such rows](stalls.md) has since eased the case of eight. The cure is to stage such a row through the log in pieces. Staged pieces must then survive a restart, a snapshot and a
split, as prepared parts do.

## Waiters and admission

- *Let a turn expire* after some time. Under a real overload everything is slow, so every turn would expire.
- *Add a turn for each known waiter.* Waiters in transactions that hold no turn would be counted too.
- *Let the waiter give up its own.* Chosen. After 20 ms in a queue the shard sends one small notice, which the link
  passes to whoever watches the calling task (`base/src/waiting.rs`). The same call serves `pg_sleep`, a wait for a table's
  writers, a client that does not read and a COPY that stalls.

With 2,200 clients behind one row for 6 s, a bystander's longest transaction took 47 ms, and in another run 95. When the holder committed, the
row could not serve them all within its 2 s, and 996 got `53000`. A crowd at a hot row is now thinned only at that row, by the rule of
`overload.md`, and no longer at the door too. A wait for a shard with no leader keeps its turn, or an outage would let in a storm of retries.

## A coordinator's memory

Everything shares the pool that sorts had (`sql/src/memory.rs`). With one limit, those who hold much would shut out
everyone. A share for each connection would be 30 KiB. So there are classes: the less one holds, the fuller the pool may be.

A message for which there is no room is dropped as it arrives, and answered with `53200`. The 200 half-sent messages
now take the coordinator to 724 MiB, and the 2 MB statement is refused before it is parsed.

**Parsing costs far more than we guessed**, which was 450 bytes a token. The growth of resident memory, for 300,000 tokens:

| | bytes a token, at the peak | kept by a prepared statement |
|---|---|---|
| `VALUES (1, 1, 'x'), ...` | 503 | 423 |
| `IN (1, 1, ...)` | 629 | 56 |
| `VALUES (1), ...` | 919 | 810 |
| `SELECT 1, 1, ...` | 978 | |
| `ARRAY[a, a, ...]` | 1,835 | 329 |
| `a = 1 OR a = 2 ...` | 2,114 | 244 |
| `a + a + ...` | 3,372 | 204 |

Charging the worst for every token would refuse an INSERT of 23,000 rows. So `syntax/src/tokens.rs` weighs each kind of token,
with a lexer of its own, since the grammar's scanner keeps every token. Lists are now shrunk once converted: they kept the
memory of the grammar's larger nodes. Long statements wait for each other rather than fail. That alone left a 384 MiB
coordinator at 396 MiB, because each thread's allocator kept what its parse had freed. A long job now gives that back.

## Descriptors

The number of sessions follows the limit on open files, so the usual refusal comes after the TLS handshake, where every driver
shows it. Callers who never log in could still take the rest. The kernel gives out the lowest free number, so a socket's own
number says how few are left: one among the last is sent `53300` in the clear, and closed. If none is left, a spare is closed to do that.
