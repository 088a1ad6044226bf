# Thirty real schemas

**Problem.** The aim was that 23 of 27 ledgers, billing systems and job queues install their schema. Most of that list was not known to us, and nobody had measured any such figure since functions and triggers came.

## Method

We took 30 projects, at their latest commit or package, and ran each on PostgreSQL 15 and on a local cluster. SQL files went statement by statement, each under a savepoint, so that one refusal did not hide the next.
Django, Alembic, Knex, Liquibase, Active Record and the Node queues ran their own migrators. A project counts if nothing fails that PostgreSQL accepts.

Not everything was the project's own. Oban's Ecto migrations were turned into SQL by a stand-in for Ecto. Fineract's steps in Java and BTCPay's in C# were left out. Polar's two imports of itself were stubbed. Taler is a copy from December 2024.
Formance's tests were pointed at a running server in place of Docker.

## What each change gained

**19 of 30 installed before anything was built for them.** That is the honest guide to a list that we have not seen; 27 is an upper bound.

| feature | projects that it blocked | that now install |
|---|---|---|
| temporary tables | Formance, OpenMeter, Fineract, LedgerSMB, Hatchet | the first three |
| `NOTIFY` | Formance, Taler, graphile-worker, LedgerSMB | the first three |
| `EXCLUDE` | Lago, Hatchet, LedgerSMB | not built |
| [text search](text-search.md) | Polar, LedgerSMB | Polar |
| rules | Bank of Anthos, LedgerSMB | Bank of Anthos |
| ranges, `btree_gist` | Lago, Hatchet | not built |
| `SET column.field` | Taler | Taler |
| `SET STORAGE`, `CREATE STATISTICS` | Polar | Polar |
| `pg_available_extension_versions` | Fineract | Fineract |
| enabling row security, without policies | graphile-worker | graphile-worker |
| event triggers | Kill Bill | Kill Bill |

`EXCLUDE` ranks third, but would have let none in by itself: Lago also needs `pg_partman`, Hatchet its own range type, and LedgerSMB inheritance. So the features that each finished a project came first.
We had guessed that [jsonpath](jsonpath.md) would block some. It blocked none.

Advice on storage is checked and then forgotten. Keeping it would have added fields to the stored catalog that nothing reads. The price is that a dump leaves it out.

## Event triggers

PostgreSQL collects a command's parts as it runs them. Here a definition is an edit of the catalog, so the rows are worked out from the catalogs before and after, and no kind of definition has to report anything. A command that changes nothing then has no row.

`ddl_command_start` fires after the command has been worked out once, and the command is then worked out again. Looking for triggers first would have cost every definition a read of the latest catalog.

## What the projects' own tests found

- **A wrong answer.** River hides `current_setting` with a function of its own, by putting `pg_catalog` last in the search path. It silently got the built-in one.
- **A deadlock.** Formance makes a ledger by `CREATE SEQUENCE .. OWNED BY` and then `CREATE TRIGGER` on the same table. Two of those each held a shared claim, and each waited to raise it. The first statement now takes turns.
  That took its largest suite from 28 of 49 to 43. The rest deadlock with writers, and we have not traced why. We suspect that `CREATE TRIGGER` here also waits for those who have only read the table.
  It does, and for those who have only locked its rows, since `matters_to_readers` counts a new trigger. `./dev known-bugs a_new_trigger` shows such a deadlock. Whether all of Formance's are of that kind was not checked.
- **A false alarm.** In debug builds Blnk's tests ended the coordinator: the check of templates ran the executor in the previous block's `READ ONLY`.
- **A wait that could not be seen.** A statement that waited while it was being prepared was not shown in `pg_stat_activity`.
- Liquibase needed `pg_sequence_last_value`.
