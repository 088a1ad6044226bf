# Where a subquery's columns are worked out

**The problem.** `SELECT n FROM (SELECT id, raw::int AS n FROM knobs) s JOIN dials ON knob = id` failed on a row that the join drops.
A subquery was planned as one member of its join, and so computed its columns first. PostgreSQL merges it into its reader.
Of 29 queries that PostgreSQL answers (`tests/sql/postgres/pulled_up_columns.slt`), 21 failed: under every kind of join, a `CASE`, a `FILTER`, a lock and a write.

| option | why, or why not |
|---|---|
| carry an error as a value, and raise it when it is read | Every operator, packed row and temporary file would have to know such a value, and so would the shards of the last release. |
| merge the subquery's tables into the outer join, as PostgreSQL does | It also frees the order of the joins. So a cast that the subquery's own join guards today could begin to fail. |
| **move only the expressions up** | The subquery stays one member, and gives what its columns are made from. Each is put in its place wherever it is read. |

Only what may fail is moved, so `a + b` of numerics is still made at the shards before a shuffle. Nothing moves from beside a volatile call.

**Wrong guesses.**

- A strict expression seemed to need no guard on the nullable side of an outer join. But `x + 12 / coalesce(y, 0)` is null if `x` is, and still fails on a row of nulls.
  So that side always gives a constant, and the expression runs only where that is not null. The same keeps a lateral subquery's own `WHERE` ahead of a condition on its column.
- Moving the columns left 4 of the 21. `ORDER BY n` sank below the join, as any order does, and took the cast with it. That needs no subquery at all.
  Keeping every such order above the join would have lost indexes on expressions. So the plan is made, and made again only if it drops rows after sorting them.

A condition on such a column still sinks to its table, where it can fail. So does PostgreSQL's.
