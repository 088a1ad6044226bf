# Each answer that 0.4.0 admitted to differ from PostgreSQL's, judged

## The problem

The manual of 0.4.0 listed answers that differ from PostgreSQL 15's with no error. To list one does not mend it. So each was asked whether it gives an ordinary application wrong data.

| verdict | means |
|---|---|
| mended | It no longer differs. |
| left open by SQL | The standard or PostgreSQL's manual allows both answers, so no application can count on either. |
| open | It differs. The last column says what an application sees. |

Items marked * were run beside PostgreSQL for this list. The others are judged from the manual and from their bugs' files.

## Expressions and queries

| difference | verdict | why |
|---|---|---|
| A subquery's cast fails on a row that a join drops | [mended](bugs/j10-cast-on-a-row-that-a-join-drops.md) | |
| A row beyond the `LIMIT`* fails, or a subquery of a write that matches nothing | left open by SQL | The order of evaluation is not defined. It is an error, and no wrong row. |
| Constants are not folded | left open by SQL | Likewise. Only an error is missing. |
| Sums of floats, their functions' last digits, and `array_agg` with no order | left open by SQL | PostgreSQL's depend on its plan and its C library. An aggregate over an ordered subquery* keeps that order. |
| `0x10` and `1_000`*, ambiguous calls, a subquery with no alias | open | PostgreSQL 15 refuses them, so no application of its has them. |
| `GROUP BY a::bigint` also groups by `a`* | open | Only a cast that changes no value does that, so the groups are the same. It spares a `42803`. Grouping sets of both get `0A000`. |
| `now()` is each coordinator's clock | open | Rows from two coordinators can be out of order by their skew. PostgreSQL's `now()` is not in the order of commits either. |
| `'now'`, `'today'` and a literal with no zone, in a named statement* | left open by SQL | PostgreSQL also reads them once, and its manual warns of that. It reads them again whenever it happens to plan afresh, as after a change to a table or the path. Here they never change. |
| Zone rules are compiled in | open | A changed law needs a new release. |
| `to_date`'s pictures* | [mended](bugs/dx-rare-pictures.md) | No picture is known to give another value. Some that give a field twice are refused by only one of the two. |
| A subquery's order in a join, and the order of effects in `WHERE` | left open by SQL | |
| `first_value` with `EXCLUDE TIES` | [no bug](bugs/dx-ties-beside-the-frame.md) | PostgreSQL's answer is against its own manual. |
| A binary `xid8` of 2^64-1 was stored as -1 | mended | From 2^63 it is refused, as text* is. |
| A `timestamp` at a skipped local time, beside a `timestamptz`* | no difference seen | With and without an index. |

## Writes, locks and definitions

| difference | verdict | why |
|---|---|---|
| An `UPDATE` is held to unique keys only at its end | left open by SQL | The standard asks for that. No duplicate is stored. |
| It can swap keys across partitions | [mended](bugs/jx-swap-across-partitions.md) | |
| `23503` and `40001` the other way round; the check for children looks at the present; a deferred key locks at once | open | Another error, or an earlier wait. No orphan is stored. |
| Foreign keys act in the standard's order, and before `AFTER` triggers | left open by SQL | PostgreSQL's order follows from the names of its triggers. |
| READ COMMITTED retries a whole statement, and its functions | left open by SQL | The first run is undone. One that cannot be gets `40001`. |
| Sequences skip more numbers | left open by SQL | |
| `SKIP LOCKED` skips more rows | left open by SQL | It promises no consistent view. A queue's next poll finds them. |
| `NOWAIT` and its kin wait for a commit; a locking cursor locks all as it opens | open | A wait. |
| A locking cursor with a `LIMIT` or a volatile call gives rows that its transaction has changed since | open | **A loop that changes rows ahead of such a cursor meets them as they were.** |
| Readers never wait for DDL or `LOCK` | open | They see one whole snapshot, and get `40001` if they then write. |
| `ctid` outlasts an `UPDATE`, and `xmax` is 0 or 1 | open | **A program that takes `ctid` for a row's version notices no change.** PostgreSQL's manual advises against that, and `xmin` is refused. |
| Printed definitions, `enumsortorder`, `format_type` and OIDs | open | The text differs. [The meaning no longer does](definitions-keep-their-meaning.md). |
| A failing write has sent rows; a portal looks names up late; `WITH HOLD` reads at once | open | An error or a cost comes at another moment. |
| `UNLOGGED`, storage parameters and advice to the planner change nothing | left open by SQL | No answer depends on them. |
| `DROP DATABASE` leaves connections, or misses one | open | They get `3D000`. |

## Routines and types

| difference | verdict | why |
|---|---|---|
| No handler catches `40001`, `40P01`, a cancel or a timeout | open | The client gets the error. |
| READ COMMITTED after a procedure's `COMMIT` | [no bug](bugs/gx-serializable-after-a-commit.md) | A level that was named stays. |
| A `FOR` loop reads its query first | left open by SQL | Its rows are the same. PostgreSQL reads ahead too. |
| Late notices; a `refcursor` as text; domains in arrays and fields described by their base type | open | No value differs. |
| An index's function runs in UTC, with its own path | [mended](bugs/gx-index-differs-from-the-querys-call.md) | No query misses rows for it. |
| So does a generated column's, and that by which a unique index judges | left open by SQL | It matters only to a function that is falsely declared `IMMUTABLE`. **`$1::date` in one stores the day in UTC**, where PostgreSQL stores each writer's. To change that would mix two kinds of day in the tables of 0.4.0. `SET timezone` on the function gives both the same. |
| `pg_stat_activity` and its kin | open | They hold no application's data. |

## Change feeds

| difference | verdict | why |
|---|---|---|
| Net changes, their order, changed keys, and pipelined transactions as one | [mended](change-log.md) from cluster version 7 | |
| Repeated `xid`s, the options of `TRUNCATE`, and a dropped database's slots | mended: [one](bugs/ix-repeated-xids.md), [two](bugs/ix-truncate-without-options.md), [three](bugs/ix-slots-of-a-dropped-database.md) | |
| A rewrite sends updates, under its commit's definition | [open](rewrites-in-feeds.md) | **A copy that then runs the same `USING` is converted twice.** |
| A backup has no slots, and a slot is given up after six hours | open | The consumer gets an error. |
