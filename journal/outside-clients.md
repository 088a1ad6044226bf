# Software that we did not write

Our own tests ask only what we thought of. `./dev compat` runs other people's drivers, ORMs and
benchmarks, each on PostgreSQL too where that makes sense, so that a faulty check is told from a faulty
database. Where a program prints what it found, as `inspectdb` and psql do, the two outputs must be equal.

## A retry that is never needed proves nothing

At first the wallets' coordinator was restarted gracefully. It let open transactions end, so no commit
had an unknown outcome. Now it is killed. To see whether that is enough, we broke the pgx wallet so that
each retry took a new id: its books were wrong in 5 runs of 8. Unbroken, they agree.

## What outside suites found

These were run once by hand, and are not kept.

| suite | result | what failed |
|---|---|---|
| SQLAlchemy's dialect suite, less reflection of temporary tables and materialized views, and its set-up's use of extensions and `pg_stat_activity` | 1,897 passed, 8 did not | `timetz`; a temporary table; one test counts on the order of insertion |
| about 40 of Django's test applications | most pass whole; `model_fields` cannot make its tables | collations, extensions, deferrable unique constraints, EXPLAIN as XML or YAML; about ten tests seem to count on an order that they did not ask for |
| psycopg's, without its slow and asynchronous tests, before `inet` | 2,387 passed, 1,012 did not | mostly ranges, composite types, other `DateStyle`s and encodings |
| pgx's, before `inet` | 184 tests failed | mostly temporary tables and types that we lack; a few expect an error or a row at a different moment |

What stopped a whole framework was always small, and in no list of features:

| who | needed |
|---|---|
| Django's `iterator()`, and so `dumpdata` | a cursor `WITH HOLD` |
| Django's `GenericIPAddressField` | `inet` |
| psycopg, after a failed DECLARE | `pg_cursors`, or the real error is hidden |
| pgbench | `COPY ... FREEZE` |
| asyncpg's pool, each time that it takes a connection back | `UNLISTEN *` |
| Active Record, to connect at all | `regprocedure` |
| Flyway's `clean` | `oidvectortypes` |
| Sequelize's `describeTable` | `pg_statio_all_tables` |

## A held cursor is read at once

PostgreSQL reads the rest of a held cursor when its transaction commits, and spills it to disk. We could
read it then too, but nothing interrupts a commit, and that read may be long. We could go on streaming at
the old snapshot, but that would hold back the horizon for as long as a client forgets its cursor, and
the query's volatile functions would have no transaction. So it is read when it is declared, under the
memory bound. The price is that a result too large for memory must be read inside a transaction, without `WITH HOLD`.
