# A search of definitions and writes

Testers had found a dozen bugs where triggers, upserts, cascades and partitions meet. Each needed three or four things at once, which no list of examples covers.

`./dev twin --writes` draws 60 steps from a seed, and plays them on a plain table and on a partitioned one, each beside PostgreSQL. After every step it compares
the answer, the rows, what the triggers have logged and, after a definition, the catalogs. It also checks every index. The gate runs 1,000 steps from seed 1.

| what to compare with | verdict |
|---|---|
| Our partitioned table with our plain one | They rightly differ: a row that moves fires DELETE and INSERT triggers, and `ONLY` means something. And both may be wrong alike. |
| **Each with PostgreSQL's of the same layout** | Chosen. They then agree with each other wherever PostgreSQL's do. |

Three differences are counted as unjudged, about 1% of all steps. A statement that both refuse may be refused for different reasons. And one whose rows come in no
stated order may get `23505` or `27000` from only one side. That is rolled back on both, so the search cannot see a wrong `27000` from an `UPDATE` or a `DELETE`.
It can from an upsert, whose rows are listed. Lastly, PostgreSQL alone may refuse to delete two parents at once, since it takes them one by one. Deleting one is judged.

It found [J1](bugs/j1-records-forget-scales-and-domains.md) again within 36 seeds, and then [the depth of a cascade](bugs/jx-trigger-depth-in-a-cascade.md) and [five corners](bugs/jx-corners-of-partitions.md).

Four of its reports were its own faults. A `MERGE` depended on the order of its join. A trigger returned a `record` that PostgreSQL refuses and that is converted here.
A BEFORE trigger logged a generated column, which has no defined value there. And PostgreSQL cannot add a column to a partitioned table and `SET NOT NULL` on it in one statement.

## Functions in `RETURNING` and `WITH`

A tester found a corrupt index there that the search had missed, so it now calls functions that read and write the table in both places. They are chosen to give the same answers in any order of the rows.
The first that wrote was not, where two rows shared a key. Without that bug's fix, the search shows it in about one seed of five.
It also found [a write that passed over a row](bugs/gx-write-passes-over-its-transactions-row.md), and a longer run found [a key's name](bugs/jx-key-name-below-an-attached-table.md).

Three differences that the tester saw are no bugs:

- An upsert inserted a unique value that a later one of its rows vacated. The manual lists that.
- A `MERGE` gave a row a parent that its own cascade deleted. PostgreSQL refuses or accepts that by the order of its join.
- A prepared statement's enum literal follows the label's name after a rename. PostgreSQL keeps the value only while its plan lasts: the same `EXECUTE` gave row 1, and after an `ANALYZE` row 2.

Three false reports remain, each seen once in several hundred seeds. PostgreSQL may refuse a `TRUNCATE` for a deferred check of a key that had not changed (`55006`).
What `recode` returns can depend on the order of rows that share a key. And if a BEFORE STATEMENT trigger fails a `COPY` there, the driver closes its connection, which ends the run.
