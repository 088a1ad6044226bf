# Release 0.5.1: mending 0.5.0

Testers of `d134aa86` reproduced 110 bugs, of which 56 lose data or answer wrongly. This release adds no feature. The work
is in four rounds, and this entry is as of the end of the first. [The bugs](bugs/README.md#found-in-050) and
[the decisions](README.md#mending-050) each have their own files. All testers and developers were models.

## What is mended

| area | mended |
|---|---|
| Additions | A sum that left its type's range could destroy a cluster. Bounds are now judged on totals, and a value that 0.5.0 had lost gives `XX001` for its own row alone. |
| Recovery | A forced recovery could tear a carried commit. It has a model, a planted bug and a simulated rush. A tester then forced 54 recoveries and found none torn; 0.5.0 tore one in four. Sessions and slots end when their history is lost or in doubt. |
| Times | `recover`, `AS OF` and `restore` tell times by the oracle's logged leads. A restore moves the oracle past the backup. |
| Crowds | The deadlock search is linear. Open files and scans' memory are bounded. DDL no longer takes transfers off the fast path. |
| SQL | Routines read only at their transaction's own snapshot. Loops read by cursors. A table in use cannot be altered. Stored expressions have one upkeep. |
| Rights | Lost roles and privileges, client certificates, and passwords in logs. |
| Import | Cutover and the way back prove what they promise, and the closed source refuses DDL. |

Changed messages and records are version 9. A cluster of 0.5.0 upgrades while it serves, and can go back until `finalize`.

## New testers

Three began on 0.5.0 and found 16 more bugs. Eleven are mended. Five are open, and each has a case and a known issue:
locks that are released just after a rollback's answer, and four of clients and operators.

Five more attacked the fixes, and found 25 bugs: six in SQL, eight in access, six in import, two in times and three in
recovery. Many were regressions that the fixes had made. **The second fixes, for those, have not been attacked in their turn.**
Nor have `ctid`, the order of triggers, or indexed functions' time zones.

Regressions against 0.5.0 that are still open:

- `pg_snapshot_xmin` can go back once, at the first call after `finalize`.
- A client certificate beneath a P-521 or Ed448 authority, or beneath a constraint on directory names, is refused.
- An argument that could be a cursor or a string gets `42725` where both overloads exist.
- `BETWEEN` nested ten deep cannot be grouped by.
- A routine's unordered `LIMIT` over a vast join by equalities sorts the join.
- A limited loop with a stable condition can get `40001` when over 4,096 rows lie beyond its limit.

Two more were caught only when the branches were first tested together, and are mended.

- An assertion in `statement_reader` held that every transaction above READ COMMITTED tracks its reads. The server's own do not,
  so no index of 0.4.0 was renewed.
- In two runs of five, a second `recover` gave another time for the cut than the first had, since each works out its own
  calendar. It repeats the time in the file of discarded commits.

## Not reached

- The two old ways to tear a commit before `finalize`, which go when version 7 is dropped, and one bug of the runbooks.
- The generator of statements for the twin, and its search of 50,000.
- Tests for about 28 of the older known issues.
- Lockout by wrong passwords, and running out of OIDs.
- DDL at a source that no superuser closed, and standbys that their source does not know of.
- All work on speed, and on the lesser deviations. Their cases are in the tree, and are expected to fail.
- Six changes to commit, locks or recovery have simulated tests, and were read, but have no model: `5114dbbe`, `c9400c0d`,
  `557056c3`, `356b684b`, `cadc7012` and `77d6b04e`.
- `format-9.txt` pins only what format 8 did.

## Targets that are missed

The machine was shared with compilers, at a load of 55 to 130, so these say little about a quiet one.

| target | found |
|---|---|
| 20,000 lock waiters delay nobody | Bystanders took 0.14 to 0.58 s, and deadlocks 0.09 to 0.53 s, in a debug build. No lock was lost. |
| Transfers keep their rate under DDL | `wallet` kept 84 to 91%. |
| One merchant does not collapse the rate | `pipelined`, `guarded` and `idempotent` at one merchant still fall, as does `interactive` with Zipf's law. |

## What the fixes cost

| work | 0.5.0 | now |
|---|---|---|
| peak transfers, three alternated runs on a starved host | | `pipelined` the same, `ledger` 4 to 15% less, `wallet` 16% less |
| 1,000 calls of a SQL function that reads a row | 43 ms | 500 ms |
| the same, `STRICT` with a `CASE` | 27 ms | 245 ms |
| a locking loop | 63 ms | 329 ms |
| `pg_current_snapshot()`, which asks every shard | 1 ms | 3.5 ms |
| the same, before and after `xmin` got its floor, with one poller and with 16, in a debug build | 0.8 and 3.8 ms | 2.2 and 17.6 ms |
| a cutover's pause, with 100 tables | 0.2 to 0.3 s | 0.8 to 1.0 s |

The loss of `wallet` is not traced, and may be the host's noise. It is the first thing to measure again.

## Tests that were changed

- The drill's consumer of the change feed starts again after a recovery that may have lost commits, and not only after one that discarded some.
- The binder's test of expansion nests `BETWEEN` around a volatile call, since any other subject is now shared.
- `no_id_is_given_out_that_a_snapshot_has_already_called_ended` has 100 pollers that ask once, since looping ones queue at the floor. It catches its planted bug.
- The frame's test pins versions 7 to 9.
- Of the two stories of `recover` on both sides of a cut, one demands that older sessions end. The other demands that they go on,
  as it did in 0.5.0, since neither side's recovery loses a commit.
- The planted bug `take-a-cut-log-for-a-wiped-disk` has a story of its own. The old one caught it only by the luck of a seed.

## Leads

- Waiting for a rollback's locks to be released was tried and undone. With it, a cancelled procedure's last write
  appeared without its earlier step. A rewind may be able to overtake a waiting write. It was not seen without that change.
- A paused coordinator served one `FETCH` of rows that a recovery had discarded.
- By reading only: a superuser's `ALTER TABLE` can draw from a closed source's sequences, and a coordinator that
  does not answer is passed over when `xmin` is worked out.
- By reading only: if `recover` is run on both sides of a partition, which the manual forbids, and neither loses a commit, then a
  session on the losing side outlives whatever it committed there afterwards.
- `note_unproven` merges its spans, so it may doubt more commits than it must.
- Each seen once at a high load, and not traced: a gap of 1.514 s as a region was cut off, and an idle second that cost too much.
