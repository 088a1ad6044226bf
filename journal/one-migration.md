# Dropping cluster version 6, with one migration

## The problem

Release 0.4.1 could run as 0.4.0 did. It had 44 branches on the cluster version, and a second set of rules for functions (`Rules::Version6`), by which it kept up the indexes that 0.4.0 had built.
Five of its 17 known wrong answers came from that, and four outlasted finalizing: an old index missed rows and admitted a duplicate, old defaults and checks skipped a domain, old generated values stayed wrong, and a dump moved a date.

Deleting the old rules leaves a trap. A finalized 0.4.1 still has old indexes, and a build without those rules cannot find their entries.

## What to do with an old index during a rolling upgrade

| option | what is wrong with it |
|---|---|
| refuse its table's writers until a migration at finalizing | The window is as long as the operator likes, and every write through a new coordinator gets `55000` in it. An upgrade step that is missed becomes an outage. |
| write it by the new rules where the two sets agree | It keeps the guess at where they agree on the write path, where a wrong guess strands an entry. The other indexes still need an answer. |
| keep the old rules until finalizing | That deletes nothing. |
| migrate as a coordinator starts, before it takes clients | One large table would keep every client of every database out. Restores would need a second trigger. |
| **migrate what is loaded, at once, and have that table's writers wait** | It is chosen. |

The plan was the first option. What changed it was seeing that **a rebuilt index needs nothing from version 8**: it is what `REINDEX` under 0.4.1 stores, and 0.4.1 keeps it up by the new rules.
So the migration need not wait for finalizing, and the way back stays open.

The trigger is the loading of a catalog, which already lists the objects that changed. So an upgrade, a restore and a recovery that goes back all start it, with no record of progress and no hook in any of those commands.
A cluster with no old definitions sends no message for it. A hook at login was weighed, but a login reads only the cluster's part of the catalog.

Safety does not rest on the wait. `Catalog::compute` refuses to work out any entry of an old index, so whatever slips past gets `55000`.
A writer first waits in memory, where no deadlock is seen, so that wait ends after five seconds. By then the renewal has its gate up, and the writer waits on a lock like any other.

**Measured once**, on a busy machine with a debug build. The real 0.4.1 served a table of 200,000 rows with an old unique index, on two coordinators. Six clients inserted through both: alone, and in transactions at READ COMMITTED and at the default level.
One coordinator was restarted with 0.5.0, then with 0.4.1, and then with 0.5.0 again. Every client waited 7.7 s once. None got any error but the `57P01` of those restarts.
All 11,887 acknowledged rows were there, and both releases found the index whole and read it. With 30,000 rows the wait was 2.1 s.

## Generated columns

Nothing stored says which release generated a value. And PostgreSQL keeps stored values when their function is replaced, so working every column out again would overwrite, say, the fees of old invoices after a change of rate.

| option | what is wrong with it |
|---|---|
| work out every column that calls a function | It overwrites such values, also in clusters that never ran 0.4.0. |
| only report the differences | The wrong answer stays. |
| compare the row's commit timestamp with the function's | A restore gives both new timestamps, and binding an old body changes the function's row. |
| **only columns whose functions use something that the old rules got wrong, and only if some value differs** | It is chosen. A function that does, and has also been replaced, still has its old values overwritten. A dump and a load does the same, and the changelog gives the step that prevents it. |

This is the one part that waits for finalizing, since it changes rows and stores a mark. New tables are born with the mark. If the rewrite is refused, the table is marked all the same: otherwise every thread would shut it again at every start.

**That choice was reversed before the release.** It could destroy a right value, and an upgrade must not destroy what it cannot prove wrong. A value follows from its row alone only if its expression calls no user's function,
and the old rules concerned nothing else. So the rewrite was deleted. The same comparison now logs each column that differs, with the `UPDATE` that computes it again.

## Expressions that 0.4.1 stored incompletely

| what was stored | options | chosen |
|---|---|---|
| `(NULL::pair).x`, without the type | Rewrite it to a null in the migration, or print it as one | Printing. It holds before any renewal has run, and an index on such an expression still matches its query |
| `f() IS NULL`, as one call for each field | It can only be rewritten, and only at version 8, which has `RowIsNull` | One transaction for each database, over every stored expression |

The second is stored just as `(f()).a IS NULL AND (f()).b IS NULL` is. An old definition is taken for the short form if it names every field in order. A new one must not be, and domains and parameters have no `is_renewed`.
So the binder marks the row of a field that is written, twice, because 0.4.1 marked some rows once. Writing the fixture also showed that a field of a function's `OUT` parameters was printed as `.f1`, in every release.

## What went wrong on the way

- **Raising the oldest version changed how the map's log is applied.** A map that names no version is at the build's oldest, and `Upgrade(7)` was applied only if it was above the map's version. The new build would have skipped the entry that 0.4.1 had applied.
  This was found by reading, minutes after it was committed. The entry is now compared with the recorded version.
- **Printing an expression and binding it again has no fixed point.** `(n / n)::cash` gains one more cast each time. "It differs once bound again" was the test of an old call, so a table was renewed, was still old, and was never finished.
  The test is now on what binding adds: collations, modifiers, and domains with their guards, where a repeated domain counts once.
- **A node of 0.4.0 hangs up on a newer one, and says nothing.** The new node could not tell that from a stopped cluster, and had already marked its directory, so that 0.4.0 could not take it back.
  It now asks with a header that claims the older versions, which draws an answer whose header names them, and marks its directory only afterwards.

## What was not deleted

Old bodies keep their open times as they were typed, and are printed with casts. To store the casts would delete nothing, since a definition or a dump can come before the renewal.
Old views and bodies keep their choice of overloads, and an omitted argument that 0.4.0 stored as a value stays a value.
