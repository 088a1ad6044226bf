# The oracle decides each commit

This is the coordinators' and the shards' half. `oracle-log.md` has the log itself, and the model.
It replaces the homes of `two-phase-commit.md`, and the wound-wait of `serializable-progress.md`.

## The problem

A transaction's one decision was logged at its *home*, the shard of its first row. So only a shard's own disks knew what
it had committed, and `recover` from a copy that was 100 ms behind could keep a debit and lose its credit. Homes also cost
a mechanism for each way in which a reader could get in front of a commit: floors, replaced timestamps, a second check of
reads while readers were held back, a cache of checked spans to make that quick, and wound-wait between checks. A reader
depended on a shard that it did not read. A whole transfer took 12 hops.

Now a prepare names a ticket, and the oracle checks, stamps and logs in one step. A whole transfer takes 9 hops.

## The race

`c5f4d421` against "Expect one hop less of each commit, and record how the oracle's log was chosen", in turn, on one idle
32-core EPYC machine. Both had thin LTO and 16 codegen units. Stock `pgbench`, 1 million accounts, fsync on, no TLS, an
audit each second, 6 s a script. 64 clients had 3 data nodes and 2 coordinators; 1,024 had 8 and 6. All 78 runs had exact
audits and books, and no retry. `function` was not run: neither side has PL/pgSQL.

| script | clients | homes, each run /s | oracle, each run /s | ratio of medians | p99 ms | server CPU µs each |
|---|---|---|---|---|---|---|
| `idempotent` | 64 | 18,538, 19,125, 19,543 | 19,027, 19,726, 19,711 | 1.03 | 7.0, 7.2 | 526, 570 |
| `guarded` | 64 | 18,662, 19,302, 19,811 | 19,546, 20,252, 19,133 | 1.01 | 6.5, 6.6 | 515, 559 |
| `idempotent` | 1,024 | 46,571, 51,147, 48,872 | 52,704, 53,361, 54,661 | 1.09 | 47.3, 47.4 | 348, 320 |
| `guarded` | 1,024 | 47,716, 53,210, 52,796 | 53,524, 54,950, 57,331 | 1.04 | 44.4, 49.0 | 327, 315 |
| `pipelined` | 64 | 18,084, 18,082, 19,841 | 19,378, 20,834, 19,324 | 1.07 | 7.2, 6.8 | 513, 547 |
| `interactive` | 64 | 11,936, 12,645, 13,393 | 13,196, 13,622, 12,582 | 1.04 | 9.0, 9.3 | 1,130, 1,132 |
| `orm` | 64 | 8,987, 9,007, 9,242 | 9,976, 8,925, 9,275 | 1.03 | 11.7, 10.8 | 1,641, 1,624 |
| `ledger` | 64 | 7,570, 8,542, 8,740 | 9,660, 9,238, 8,185 | 1.08 | 12.1, 11.6 | 1,762, 1,638 |
| `wallet` | 64 | 6,111, 6,596, 7,249 | 7,769, 7,809, 7,372 | 1.18 | 15.1, 13.0 | 2,244, 1,995 |
| `wallet-fee` | 64 | 187, 241, 226 | 216, 221, 287 | 0.98 | 329.8, 330.6 | 17,855, 18,197 |
| `merchant` | 64 | 18,909, 19,548, 19,475 | 20,156, 20,076, 19,924 | 1.03 | 6.9, 5.6 | 470, 508 |
| `merchant-guarded` | 64 | 17,866, 18,014, 19,470 | 19,998, 20,073, 19,936 | 1.11 | 6.7, 5.3 | 505, 523 |
| `merchant-interactive` | 64 | 381, 403, 409 | 405, 379, 401 | 1.00 | 189.6, 188.7 | 11,655, 11,203 |

The last two columns are medians, homes first. The limit was 5% slower on `idempotent` and `guarded`, and it is met.

- **Three hops fewer bought little on one machine.** At 64 clients the main job's ranges overlap. Hops are nearly free
  here, and both designs wait for two syncs. It has not been measured over a network.
- **At 64 clients a whole transfer costs 4 to 9% more CPU**, and at 1,024 it costs 4 to 8% less. The likely reason is that
  a decision used to share the data nodes' entries, and now wakes three more processes until batches grow. It was not profiled.
- **A row that is held across statements gains nothing** (`wallet-fee`, `merchant-interactive`), for the same two syncs.
- The candidate also held other changes to SQL and isolation, so these are not the commit's gains alone.

## Choices

**A watch's deadline is the coordinator's, and can be renewed.** The first plan was for each leader to answer with the end
of its lease. But a check of a large table outlasts any lease, and to check again takes as long again. So the coordinator
asks for 250 ms past its ticket. If the oracle finds that passed, one message to each shard extends a watch that has been kept without a
break, with no scan, and the span doubles. That replaced the cache of checked spans.

**Watches are not handed over.** A handover's state is never saved, and may be lost while its shortened lease stands, so
the lease must cover the deadline anyway. A leader that hands over or splits beside a serializable commit therefore holds
up commits for up to 250 ms. Finished watches do not count.

**A spilled writer is told of every watcher within its spans.** Its keys are not in memory. That can abort a reader of a
row between them, but only one that is committing in the same instant.

**A coordinator that awaits the oracle stops keeping its transaction alive after 400 ms.** It can no longer roll back, and it
may be the only node that is cut off. Its shards then ask for the abort. 800 ms was tried first, to match the earlier 2 s.
The story of a frozen primary then got its rows back after 3.1 s, just over its limit.

**Folds ask the oracle.** A committed addition waited for every earlier undecided one. One question now shows that those
will commit above it. That is the same step as resolving a timestamp, so both use `settle_through`.

**Tickets have their own cutoff.** The stored bounds are positional, so it is a command and a key apart. The old mark stays, for
the notes and fingerprints that are keyed by a transaction's start.

**A part of an earlier format is told by its ticket.** A home was a 32-bit varint where the ticket now is, and no ticket that
small may prepare. A new command, key and split item would have put a second kind of part through the whole shard. Instead
a leader that inherits one serves nothing but its own records until `migration.rs` has settled them. Beside the fixtures, three
clusters of `c5f4d421` and `11a2e39` were killed under load just after two splits. 22 parts were committed and 62 aborted, and the books were exact.

## Wrong guesses

- **"An abort of a serializable commit means that a rival won."** One seed in 2,833 showed a sweeper's abort reported as
  a conflict. Checking the reads again afterwards could not explain a spilled writer's victims, so the oracle now has two kinds of abort.
- **A planted bug that aborts a refused commit without a record** was written, and removed. Epochs and timestamps only rise, so no
  earlier copy of a refused request can commit, and no story could catch it. The abort is logged all the same, so that the rule has no exception.
- **Seeds stopped catching five planted bugs.** Two needed an unknown outcome, so a marooned coordinator is now also cut off from the
  oracles. Two shortened a lease below an answer, which mattered only for a home's floor, and now only if oracles disagree. The
  fifth needs a question that arrives after its ticket is forgotten, and 101 seeds missed it. Stories stage those three.
