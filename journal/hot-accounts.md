# Hot accounts: additions side by side

## The problem

At the baseline, when every transfer pays one account, 106 commit each second. The row's lock is held
for a whole commit, and each commit then fails everyone who was waiting, since their snapshots are
older. PostgreSQL with two standbys manages 1,050.

## The two that were built

**Tallies** (`97c1c25`). An update that only adds to its columns reserves its increment between two
bounds: all pending losses alone, and all pending gains alone. If it passes its constraints at both, it
passes in any order. News of commits arrives in any order, so increments are folded into versions only
when nothing can still commit below them.

Two other ways to handle that were rejected on paper. Rewriting the later versions when an earlier
commit turns up costs as many writes as the news is late. Keeping history as undo increments makes an
old snapshot cost one step for each version since, which breaks promise 8.

**Grouping** (`c039a21`, on `809ba6b`). A coordinator merges the transactions that wait for a row into
one physical commit, with consecutive timestamps and their own errors. It is less code (676 lines
against 1,116), carries any blind update, and for a single merchant sends 0.27 messages a transfer
against 6.3. Early lock release was not built: it still serialises the decisions, and cascades aborts.

## The race

Separate machines, 8 data nodes, 2 coordinators, 512 clients, 4 s runs. Tallies had two runs and
grouping four; the first of each shared machines, as did the second and third.

| | tallies | grouping |
|---|---|---|
| 12,000/s, 1%/30%: p99 ms | 61, 47 | 155, 143, 147, 104 |
| Zipf /s | 14,331, 17,452 | 9,272, 9,971, 10,546, 11,856 |
| Zipf with four reads: p99 ms | 57, 47 | 159, 138, 137, 118 |
| merchant /s | 18,300, 12,933 | 13,369, 11,934, 11,644, 13,598 |

Tallies won every row. Groups of different coordinators must take turns, or they deadlock, and the 1% of
ordinary transfers that get grouped then set the p99. Eight coordinators would make that worse.

## What went wrong on the way

- Review and a property test found three bugs in the first tallies: an addition that rounds, one with
  a cast of its own, and a wrong error. See `bugs.md`.
- A debit too large to judge yet first waited at the head of the row's queue, and so stopped all
  additions behind it. It now waits beside the queue (`b752ae8`), and may be declined once everything
  that was there before it has folded. We expected that to lift the Zipf rate. It did not (22,120
  before, 19,198 after, on a busy machine), but p99.9 fell from 260 ms to 140. One run each.
- An ordinary transaction that lost a conflict was rerun at the back of the queue, and could lose for
  ten seconds on end. Its rerun now takes over its locks (`b4e8cf6`).

## What is still slow

Tallies serve only additions with no filter beyond the key. At first they served only blind ones:
`early-lock-release.md` tells how interactive transactions came to use them.
