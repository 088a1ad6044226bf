# Definitions beside writers

## The problem

Migrations change a table that transfers are writing, inside transactions, through any coordinator. A transfer must
pay nothing for that: it takes no table lock, and a blind one does not even take a snapshot. Yet a new `CHECK`, index
or foreign key must hold for every row, including one that a writer with an older plan commits a moment later.

None of the options below was raced. The choices are about what can go wrong.

## Safety: a check at the commit

1. **A table lock that every writer takes**, as PostgreSQL does. One more participant, and one hot key, for every transfer.
2. **A fence logged on every shard.** [Rejected before](catalog-epochs.md): it needs every shard, and its own clean-up.
3. **Chosen:** a table has a `version` and an `oldest_writer`. A commit timestamp carries the catalog's epoch, so a writer
   learns for nothing that the catalog has changed. Only then does it look whether its tables still admit it.

That fails writers with 40001, which an application at READ COMMITTED does not expect, and it does nothing for the time
between a change's reading the table and its commit. Hence gates.

## Gates

A change locks the table's definition, commits a *gate* apart, waits for those who hold locks in the table, closes the
gate, and reads at a fresh timestamp. New writers see the gate and wait for the lock on the definition, so timeouts,
deadlocks and dead coordinators need nothing new. Whoever gets that lock and still sees a gate takes it away. The keeper
deletes the closed gate in its own transaction, so it cannot commit if that has happened.

The wait for writers has no bound but `lock_timeout`, as in PostgreSQL. A bound would fail an honest slow writer, and
would leave a deadlock standing for that long. So the coordinator reports the wait to the deadlock detectors itself.
A writer that is stuck in its commit is given a second and then passed over: the closed gate deals with it.

The price is three epochs for each change to an existing table. Each makes every coordinator plan again, and sends the
blind transactions that straddle it round again as ordinary ones.

That covered only the tables that a transaction wrote. What it reads is covered by [C1](bugs/c1-old-rows-under-new-definitions.md)
and [C2](bugs/c2-commit-checked-only-what-it-wrote.md).

## A change is a pure function

A statement only edits a copy of the catalog. Its locks, gates, graves and work on rows all follow from the difference
between the two catalogs, so no new form of `ALTER` can forget one. Any difference fences writers unless it is on a short
list of harmless ones. The change is worked out, locked, and worked out again from the latest catalog until it needs no
further lock. So it sees the newest definitions at any isolation level, as in PostgreSQL.

A view is kept as text, with what each name meant when it was made. Rewriting the text at each rename would need a printer
for all of SQL. The price: a type, label or sequence that a view spells cannot be renamed.

## Building an index

The states are F1's: delete-only, write-only, backfill, ready. The backfill could lock each row, but then a transfer that
never touches the indexed column would queue behind it. It locks the *entries* instead, and then reads their rows again.

## Reloading

At first each epoch listed every object's revision, and fetched those that differed. In the simulator, with pages of three
rows, that took a read past its limit of 100 ms on about one seed in 800. Now each commit also notes its rows in one row for
the database, and a reload is two reads by key. The listing remains for whoever is far behind, or reads the past.

## What the simulator found

Each within the first hundred seeds of its sideshow:

- Declaring an index did not raise the table's version, so the next step could not tell who had heard of it.
- Removing an entry that was not there yet kept no lock. The backfill then wrote it, from a row that the remover had
  changed and not yet committed.
- When a transaction's many locks gave way to one over a range of keys, that range covered its own gate, which it then
  waited for from another transaction. Gates now have a table of their own.
