# Partitions

A partition is an ordinary table with a check that has no name. A parent holds no rows.
So keys, indexes, foreign keys, backups and the shards know nothing of partitions, and a plain table pays one `Option` test for them.

| option for writes | verdict |
|---|---|
| One key space for the parent, with partitions as views of it | Keeps the blind path, but `DETACH` and `DROP` must move rows, and those are what partitions are for. |
| **Find rows as any query does, and hand each to a writer of its partition** | Chosen. It is never blind. |

A row that moves leaves the marker that a changed primary key leaves, so whoever waits for it tries again and does not take it for deleted.

The hash is PostgreSQL's own, since `pg_dump` loads each partition by its name.

`ctid` is worked out from a row's key, and `xmax` is only known in `INSERT ... RETURNING`. That covers removing duplicates, deleting in batches, and telling an insert from an update.

These were compared by reasoning, and not measured.
