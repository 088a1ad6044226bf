# What a transaction relies on

## The problem

Readers take no lock on a table, and five checks stood in for those locks: the gate, admission, uses, the warrant and the list
of freshly prepared statements. Each kept its own record, and had its own rule for when that was cleared. 47 bugs came of that. Five were open:

- A parameter was read as a type that a migration had taken away, since a definition, a savepoint or a new time zone cleared the list.
- Two sessions force-dropped each other's databases. A superuser's definition had no warrant, so nothing checked its own database.
- `LOCK TABLE` failed a reader at READ COMMITTED, and `ADD COLUMN` failed every transfer that had looked up its key.
- `DROP DEFAULT` passed a rival's open `SET DEFAULT`, since it changed nothing in its own snapshot, and so locked nothing.

## One record, one check

`binder::resolver` owns the catalog while a query or a write is bound, and records whatever it gives out. `Premises` holds that, with the
tables written, the numbers drawn, the permits, the warrants, the session's database and its prepared statements. `Draft::check` takes it apart with no `..`.

An enum of premises in one map was sketched. A struct is as exhaustive, and keeps the small vectors that a transfer uses.
The meaning of each object is now worked out once for each plan, and not for each transaction.

Definitions do not go through the resolver. They are worked out from the latest catalog under locks, and now lock all that they touch, changed or not.
That needed three more rules. A `REVOKE` that finds nothing to revoke must still evict. A role with no grant option must not get a lock by trying. And a
lock on a sequence no longer means that the transaction has altered it.

## Finding readers

1. **Every reader locks the definition.** [Built earlier](bugs/bx-lock-table-fails-a-reader.md): a point read went from 0.5 ms to 1.6.
2. **A reader that stays open publishes its uses after a delay.** Not built: every change would have to wait out that delay, thousands of times in a restore.
3. **Ask each coordinator.** Only a coordinator's first thread has an address, and the map's list is slow to lose a dead one.
4. **Chosen: threads attend a directory on each oracle node**, with a request that waits. A change asks the directories, and each thread looks through its
   sessions' premises. These are PostgreSQL's fast-path locks. A statement pays two stores to memory and no message: no count in `hops.rs` moved.
   A thread that has open transactions keeps three wires awake, at five pings a second each, and leaves after some seconds without any.

The inquiry also tells the thread of the gate's epoch. Before that, a transaction with an old snapshot saw no gate at all, and learnt of the change at its commit.

It is only courtesy. A thread that does not answer in a second is passed over, and the check at the commit is left. That hid the check from the
tests, so they now lose inquiries on purpose, and the simulator has the fault `LoseAttendance`. With that alone, two old planted bugs escaped 148 and 116 seeds. With inserts that sleep between their plan and their lock, they are caught within ten. It was not put through the model checker, since no safety rests on it.

## Whom to wait for

Waiting for every reader, as PostgreSQL does, would let an idle session stop all of a table's writers, and would break the promise that a migration waits for no reader.
Waiting for none fails running transfers. So:

- Every change waits for those that have used its relation and written anything. They would certainly fail otherwise.
- `LOCK` waits for every reader in a block that could write. That is its purpose.
- Any other change waits for such a reader only until that is 500 ms old.

A reader that begins during a `LOCK` would still fail when it wrote. At READ COMMITTED that is promised not to happen, so there a read-write block waits to read.
Elsewhere it reads on, since audits run at the default level.

A transaction that is waited for must pass the open gate, and any other must not. Clocks cannot settle that at the edge of the 500 ms.
So a thread that has once answered "none" treats that gate as closed. Readers in their grace are not shown to the deadlock detector, as that wait ends by itself.

## Adding a column

Waiting covers only those that had begun. One that had not yet touched the table has an old snapshot, and PostgreSQL would give it the new definition.

1. **Let old plans commit.** An old `UPDATE` would cut the new column off a row, and an old `INSERT` would miss a default of `now()`. Not built.
2. **Move the snapshot.** That fails if anything that was read has changed.
3. **Chosen: keep the snapshot, and go on to the latest catalog**, as a transaction that defines something already does. A table records its last run of
   *extensions*: new columns with their rules, and defaults, since Django drops a default straight after adding its column.

That was not enough under contention. A snapshot could not move into another epoch in the middle of a statement, and each migration makes three. So a transfer that
waited for a busy account across one of them got `40001`, whatever table was being changed. Now the engine is asked whether the running plans suit the later
catalog: the same storage and indexes, all premises holding, and no right revoked (`coordinator/src/epochs.rs`).

The price: an extension is no longer an exclusive lock against idle readers. A migration that relies on that must say `LOCK`.
A volatile default moves the rows to new storage, which an old snapshot cannot read. There a transaction that had not used the table before the change gets `40001`
above READ COMMITTED, unless its snapshot can move. PostgreSQL's REPEATABLE READ shows it an empty table.

## Grants and the past

A statement's reads are judged under its snapshot's catalog as well as today's: the role, its login and memberships, the owners of views, and `pg_has_role` in a view's filter.
A superuser is exempt, since it can become any role. So are writes, which work on the present.

PostgreSQL lets a grant reach an open REPEATABLE READ transaction, and so shows it erased values. Our default level would do the same where PostgreSQL's does not, and a
grantee chooses its own level. So every level is held to the rule. The snapshot first tries to move past the grant.

The first version gave `40001` if it could not. Within 40 seeds the simulator's check of causes objected that a transaction which only reads never gets that. It gives `42501`.

## Constants

42 shapes of `regclass`, `regtype`, `regnamespace` and `regrole` constants were dumped and restored, here and on PostgreSQL 15. Cycles through other views and tables all restored.
Five did not: a view that names itself, in four spellings, and a `CHECK` that names a role that was then dropped. Both are now refused, the second as in PostgreSQL.
PostgreSQL cannot restore two of the four either. An index that a constant names is a dependency, which is read off the definition, so it holds for views that exist already.
