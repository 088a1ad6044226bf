# Materialized views, rules, triggers on views, and `xmin`

Billing and ledger schemas use all four. Each was built so that a table without it pays nothing, and the shards learn nothing new.
The options were compared by reasoning, and not measured. The tests' answers were recorded from PostgreSQL 15.

## Materialized views

| option | verdict |
|---|---|
| A new kind of object | Indexes, statistics, backups and privileges would each need a second case. |
| **A table that keeps a view's query** | Chosen. What must differ is refused where a name's kind is checked. |

| option for `CONCURRENTLY` | verdict |
|---|---|
| New storage, as for a plain refresh | No reader waits for that here anyway. But it takes three epochs, and holds back or fails every transaction that reads the view and writes elsewhere. |
| **Delete and insert in place, under a lock on the definition** | Chosen. No epoch and no gate. |
| Write only the rows that differ, as PostgreSQL does | Fewer writes, but needs a join of old and new that can spill. Not built. |

Refusing to read an unpopulated view in the binder would break `pg_dump`, which builds views on one before it fills any. So that is part of a plan's verdict on privileges, which each run looks at already.

## Rules and triggers on views

`DO INSTEAD NOTHING` becomes a filter in the binder, so the planner and the engine know nothing of rules. The action of a foreign key never passes the binder, and would have gone round a rule. It is refused instead.

A view keeps its triggers in a *facade*, a table with no key and no rows. The other way, a second owner of triggers in the catalog, the binder, the engine and `pg_trigger`, would have doubled all that code.
An `INSTEAD OF` trigger then fires exactly as a `BEFORE` trigger does, and the write after it is left out.

## `xmin`

| option | verdict |
|---|---|
| The version's commit timestamp | It is not known until the commit, and optimistic locking reads it by `RETURNING xmin`. |
| The writer's id, stored in each row | Exact. But every row of every table would pay for it, and so would each addition to a hot row. |
| **A hash of the row's values** | Chosen. `WHERE xmin = $1` then means that the row is as it was, but for one chance in four billion. An update that changes nothing goes unnoticed. |

Tools that sync by `xmin::text::bigint > n` would silently miss rows, so that cast is refused.
