# Wrong answers under locks

Some of the limits below have since been mended: [a changed key](bugs/b24-changed-key.md),
[range locks](bugs/b23-range-locks.md), [their rollback](bugs/b22-rollback-keeps-locks.md),
[replaced rows](bugs/b11-replaced-row.md) and [FOR KEY SHARE](bugs/b10-for-key-share.md).

## The problem

Four defects had been reproduced against PostgreSQL 15, and the SQL reference listed many more differences as if
writing them down mended them. Each was put to one question: does an application get other rows, or leave other data,
with no error? If so it was fixed, or made an error. The stories are in `crates/sim/tests/waits`.

## A row whose primary key changes

Rows are stored by primary key, so such an update is a deletion and an insertion, perhaps at two shards. A writer at
READ COMMITTED that had waited for the row took it for deleted, and its update was lost. These were weighed on paper.

1. **Fail whenever a row has gone.** Every queue that deletes its jobs would then see 40001. Rejected.
2. **A forwarding address in the old version**, like PostgreSQL's `t_ctid`. After `SET id = id + 1` the old key holds
   another row, so every version would need the field, and spills, savepoints and the log would carry it. Not built.
3. **A tombstone at a companion key** (`move_marker`), written by the mover. Chosen. It commits, spills, splits, rolls
   back and is collected like any deletion, and no format changed. A shard looks for it only at READ COMMITTED, and only
   if the row is newer than the statement's snapshot or must be waited for.

The marker says that a row left, not where it went. So the statement fails with 40001, and is run again unseen if its
client has been told nothing. If its conditions hold the key to one value it passes the row over, as PostgreSQL does.

## Judging a row again

A lock now says whether its row is newer than the snapshot. That mended three things. KEY SHARE brought no row, and so
never judged the one that it had waited for. Every other lock judged all rows twice, which is wrong for a volatile
condition. And a cursor's locks were judged by its transaction's latest snapshot, not its own.

FOR UPDATE used to be applied inside each view and subquery, and so locked all of their rows. The binder now pulls
such locks up (`bind/src/query/pull_up.rs`), and conditions sink below those that must stay where they are.

## Sequences

PostgreSQL locks a sequence at a transaction's first draw. Here that would add the catalog's shard to the commit of
every insert with a serial key. So only a block that has written nothing yet, or a transaction that changes the catalog,
takes the lock. Any other notes its counter, which the commit checks along with its tables, at no cost unless the
catalog has changed (`sql/src/catalog/draws.rs`). A restart first waits for the writers of the tables that it numbers.

## Each difference, and its verdict

| difference | verdict |
|---|---|
| a row whose key changed is passed over | **now an error**, 40001, unless it was wanted only at the old key |
| a waited-for row keeps its partners in outer joins | **fixed**. If a lateral item read the changed column, **now an error** |
| FOR UPDATE over a joined view locks rows that the join drops | **fixed** |
| a cursor FOR UPDATE shows a row that its transaction has since changed | **fixed**. If a subquery above the lock makes the cursor read all its rows before that write, **now an error** |
| a range lock makes SKIP LOCKED and NOWAIT see free rows as held | **fixed** by keeping a hash of each key, at first for up to 900,000 rows at a shard and [now for all](bugs/b23-range-locks.md) |
| ON CONFLICT DO NOTHING keeps other rows | **fixed**: a winner yields to an earlier row that must try again |
| `SET column = DEFAULT` through a view | **fixed**: it is null |
| actions of foreign keys come before NO ACTION checks | **fixed** for one parent, and from one level of a cascade to the next. For several parents at once PostgreSQL goes by the order of its heap, and we keep the standard's order |
| a foreign key is checked against the newest rows | a parent that the snapshot lacks is **now an error**. One that has gone was an error already, with another code |
| draws do not wait for ALTER SEQUENCE, nor it for them | **fixed**, or 40001 for a drawer that a restart cannot see |
| LOCK waits only for writers that hold a row | **fixed** for a writer that waits, which went on with its old snapshot. One that had begun and held no row is **now an error** at READ COMMITTED. EXCLUSIVE now bars ROW SHARE |
| SHARE locks exclude each other; readers wait for no LOCK or definition | not a wrong answer: the first only waits, and a reader sees a whole committed snapshot |
| a writer older than a change of definition gets 40001 | an error already |
| locks die with a leader; the limits on savepoints and advisory locks; inserting a key deleted after the snapshot | errors already |
| the victim of a deadlock; sharers deferring to a waiter; waiting for a holder that is committing; the delay of a cancel; a deferred key locking its parent at once; locking shard by shard, or at all shards at once | not wrong answers: they change who waits, or who gets an error |
| a notice in place of a warning; which broken rule an error names; gaps in a sequence | not wrong answers: SQL defines none of them |
| unique keys are checked once all rows have changed | not a wrong answer: it is what the standard says |
| MATCH FULL fails at once; a CHECK may not be volatile; the size of an index key | errors already |
| DDL while checks are deferred; `FREEZE` | not wrong answers: the checks are still made, and the rows are the same |
| concurrent index builds; rewriting for a primary key; storage parameters | not wrong answers: no row differs |
| `DROP DATABASE` is always `FORCE` | **fixed**: see below |

These came to light meanwhile, and are left as they are.

- **KEY SHARE may give a newer version than PostgreSQL does.** A shard does not remember in which mode a committed writer
  held its row. The newest committed version is a right answer at READ COMMITTED, and the older one may not be.
- **A row that is deleted and inserted again counts as updated.** The result is that of running the waiter afterwards.

## A unique column as a key

A child locked only the entry in the index that it refers to. That keeps the foreign key: eight sessions at all three
levels raced inserts, deletes and changes of both keys for 20 s, and 1,256 audits found no orphan. But FOR UPDATE locks
the row, and so neither waited for the other. Three ways were weighed on paper.

1. **FOR UPDATE locks the row, then its entries.** It would hold the row while it waits for a child, whose transaction
   often updates the parent next. That deadlocks where PostgreSQL does not.
2. **It locks the entries, then the row.** Likewise, with a transaction that updates the parent and then adds a child.
3. **The child reads the entry, and locks the row before the entry.** Chosen: everyone meets at the row first. It costs
   such a child two round trips and its place in a blind transaction. Children of a primary key pay nothing.

An update that changes a unique column locks its row outright, in a round of its own, before it touches the entries. That
goes by the values, since ORMs assign every column. The same race then found no orphan in 1,341 audits.

## An ALTER SEQUENCE that is rolled back

*This was replaced: every ALTER now copies the counter. See [C8](bugs/c8-draw-under-an-old-definition.md).*

The counter is outside any transaction, so draws under a reversed increment moved it back for good. PostgreSQL copies the
counter at every ALTER. Here a draw checks the catalog beside its request, not after it, so one could land on the old
counter just after the copy, and its number would be given twice. Checking afterwards would add a round trip to every
serial key. So only a change of direction copies the counter: it gives old numbers again by definition. The other way
back is a cycle, which is refused until the ALTER has committed.

## DROP DATABASE

Coordinators do not know one another. A lock for each session would cost a request at every login and two a second after
it, so each thread holds one for all its sessions in a database (`sql/src/catalog/occupancy.rs`). The built-in databases,
which most clusters use and nobody drops, take none, and need FORCE.

## Evidence

Forty-six of PostgreSQL 15's isolation specs were run against both servers, with triggers, functions and partitions
taken out. One silent difference in final data was found and mended: the child of a parent that its snapshot lacks
(`fk-snapshot`). The others are the version that KEY SHARE gives, a `nextval` that PostgreSQL calls twice, and a first
statement that is run again where PostgreSQL gives 40001. `ADD FOREIGN KEY` and `VALIDATE` wait for more than they do there.

Of 1,200 random queries that lock through views, subqueries and joins, all gave PostgreSQL's rows. At first 33 left other
rows locked, all of them through lateral subqueries, which were not yet pulled up. Now none does.

At first the hashes of a range lock's keys were not handed to a new leader, which then refused to skip. The simulator's
seed 52 found no cause for that 55P03, rightly.
