# Privileges, and how a revocation reaches everyone

## The problem

Any user name could do anything. A bank needs a teller who cannot alter the ledger, an auditor who can only read, and a
revocation that is believed. Three things make that harder here than in PostgreSQL. Plans are shared by all of a
coordinator's sessions. A blind transaction never takes a snapshot. And a transaction sees the catalog of its snapshot, which
may be imported and hours old.

None of the options below was raced. The choices are about what can go wrong, and the cost to a transfer was counted, not timed.

## Where the check goes

1. **Refuse while binding.** Simplest, but `PREPARE` would fail where PostgreSQL fails at `EXECUTE`, and a statement bound in an
   old snapshot could be judged only by that snapshot.
2. **Note needs while binding, and judge them apart.** Chosen. Needs name objects, columns and the view that they were
   reached through, never a role, so any later catalog can judge them.

The first sketch had a cache of verdicts by plan, role and epoch. It proved needless: plans were already kept by epoch and
by search path, and the default path contains `$user`. So the session's roles joined that key and the verdict lives in the plan.
A statement of a transfer pays a comparison of three OIDs and one of two pointers. Outside a blind transaction it also reads the
clock, and adds a pointer to a list. No message is added while a transaction is less than 100 ms old.

Definitions needed none of this. They are worked out from the latest catalog, so they refuse on the spot, before any lock.

## Open transactions

Writes were easy: a commit in a later epoch already checks its tables, and now judges its statements again too. Reads:

1. **Leave them be**, as their snapshot's. Then whoever keeps a transaction open keeps reading.
2. **Ask the oracle at each statement.** Exact, but a round trip more for every statement of an interactive transfer.
3. **Use the newest epoch that the coordinator has happened to see.** Free, but an idle coordinator sees none, so nothing could
   be promised.
4. **A lease.** Chosen. A transaction asks again once its last answer is 100 ms old, and a revocation waits 110 ms before it is
   acknowledged. It trusts the rates of clocks, so it guards only reads; no commit depends on it.

The wait falls only on changes that take something away, judged from the difference between two catalogs. Otherwise restoring a
dump would pay it for each `ALTER TABLE .. OWNER TO`, which takes nothing from a superuser.

A role could at first put its revocation off by holding a lock, or carry a write past it. [break-in.md](break-in.md) has both.

## Old snapshots

Judging old needs by today's privileges is not enough, because today's object may not be the old one. Someone narrows a view, or
drops a column of secrets, and then grants `SELECT`: the grantee imports yesterday's snapshot and reads what was cut. So needs
also record each view's definition, and whatever has since been dropped or replaced is closed to all but those who may read
everything. The dropped column was missed at first, and found by reading the rule again.

## The details of errors

"Failing row contains" is written on a shard, which knows no roles, and errors leave by many ways: statements, deferred checks,
replays of blind transactions. Finding the table by the name in the error would be fooled by a namesake in another schema. So an
error carries the OID of the table whose values it shows, and the detail is removed at the one place where errors reach a client.

## Unknown names without a password

Creating a role at its first login would make a login a change of catalog, and bring a dropped role back as a superuser.
Refusing outright would stop a newcomer's bare `psql`. So an unknown name means `ledgerline` until someone creates a role.

## How it was checked

Each statement of the scripts on roles and privileges in `tests/sql/postgres` was recorded from PostgreSQL 15. That found one mistake: the binder had
its own walk of the search path, which did not pass over closed schemas. It also met a bug in PostgreSQL, where `DROP OWNED BY` two
roles that share a default privilege fails with XX000.

PostgreSQL's regression files were run statement by statement against both servers, leaving out what Ledgerline refuses with 0A000.
`roleattributes` agreed in all 80 statements. Of the 1,102 in `privileges`, 211 were refused so, 862 agreed, and 29 differed. Each of
those was an error here, about a missing feature such as large objects, or with another SQLSTATE. None allowed what PostgreSQL refuses.

## Which admitted differences leak

Each was weighed against PostgreSQL 15 under default settings. None gives a role data or a right that it could not get there.

| difference | why not |
|---|---|
| `(t).a` needs `SELECT` on that column alone | `(t).b` and `(t).*` are refused. |
| `regtype` needs no `USAGE`, and a missing table in a closed schema gives `42P01` | Any role reads those names in `pg_type` and `pg_class`, on both. |
| A view hides no rows from a hostile reader | A cast showed a hidden value here in one of three views. A cheap function shows it there. `security_barrier` and row security are refused, and not ignored. |
| `TEMPORARY` and `BYPASSRLS` govern nothing | Temporary tables and row security are refused. |
| A foreign key acts though the child's owner has revoked its own rights | An owner can grant them back. |
| `CONNECTION LIMIT` is for each coordinator | It gives more sessions, and no more rights. |
| Sessions outlive a new password, or briefly `NOLOGIN`; column grants outlive a table's grant option; `REPLICATION` reads every table | So it is there. |
| A cursor is evaluated as the role that first fetches it | A later fetch as another role is refused, and gets none of the rows that were worked out with a definer's rights. |
| Any role reads the catalogs, takes advisory locks and runs costly queries | So it is there. |
| The revocation of a read rests on a lease | It is acknowledged only once the lease has run out. Clocks whose rates differ by over 10% are a fault, and no default. |
| A node could ask for a certificate for any host | [That is mended](bugs/f11-renewal-for-any-host.md). |
| `--insecure`, and a holder of a node's key | Neither is a default or a role. |

`./dev known-bugs admitted_differences` holds the rows on fields, closed schemas, barriers, foreign keys and cursors to that, and passes on PostgreSQL 15 too.
There a role with no `CREATE` anywhere read a hidden value through each of three views, by a function in `pg_temp`, which is refused here. The other rows were weighed by reading.

Exhausting the room for definitions, or the OIDs, leaks nothing but can stop others' definitions. That remains.

`pg_stats` counts the rows of open transactions, but samples none of their values. `statistics_show_no_value_that_was_never_committed` holds it to that.
Two stories in `testing/sim/tests/rules/privileges.rs` revoke before every leader is killed, and while a coordinator is cut off with the deposed oracle. Both passed at once.
