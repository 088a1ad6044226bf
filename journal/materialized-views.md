# Materialized views

Reporting and billing schemas use them, and could not be installed. The options were compared by reasoning, and not measured. The tests' answers were recorded from PostgreSQL 15.

| what it is | verdict |
|---|---|
| A new kind of object | Indexes, statistics, backups and privileges would each need a second case. |
| **A table that keeps a view's query** | Chosen. What must differ is refused where a name's kind is checked. `TableKind` has templates, feeds and backups each say what they do with it. |

| option for `CONCURRENTLY` | verdict |
|---|---|
| New storage, as for a plain refresh | No reader waits for that here anyway. But it takes three epochs, and holds back or fails every transaction that reads the view and writes elsewhere. |
| **Delete and insert in place, under a lock on the definition** | Chosen. No epoch and no gate. |
| Write only the rows that differ, as PostgreSQL does | Fewer writes, but needs a join of old and new that can spill. Not built. |

The lock keeps out later refreshes, but a snapshot may be older than the last one. If the view was empty then, deleting its rows would conflict with nothing, and both refreshes' rows would stay. So a refresh first checks that the view is unchanged since its snapshot.

Refusing to read an unpopulated view in the binder would break `pg_dump`, which builds views on one before it fills any. So that is part of a plan's verdict on privileges, which each run looks at already.

The simulator's workload `refreshes` refreshes in both ways under faults, beside writers and index builds.
