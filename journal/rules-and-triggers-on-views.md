# Rules, triggers on views, and event triggers

Ledger schemas use rules to make a table append-only, triggers on views to write through a summary, and event triggers to audit or announce changes of schema.
Each was built so that a table without it pays nothing, and the shards learn nothing new. The options were compared by reasoning, and not measured. The tests' answers were recorded from PostgreSQL 15.

## Rules and triggers on views

`DO INSTEAD NOTHING` becomes a filter in the binder, so the planner and the engine know nothing of rules. The action of a foreign key never passes the binder, and would have gone round a rule. It is refused instead.

A view keeps its triggers in a *facade*, a table with no key and no rows. The other way, a second owner of triggers in the catalog, the binder, the engine and `pg_trigger`, would have doubled all that code.
An `INSTEAD OF` trigger then fires exactly as a `BEFORE` trigger does, and the write after it is left out.

## Event triggers

PostgreSQL collects a command's parts as it runs them. Here a definition is a function from one catalog to the next, so the rows that a trigger is shown are the difference between the two.
That needs no hook in any command, but cannot show a command that changes nothing.

`ddl_command_start` fires after the command has been worked out and has its locks, because only then is it known which catalog's triggers apply. The command is then worked out again, since a trigger may have changed the catalog.

## Row security stays refused

Commit `7c580330` accepted `ENABLE ROW LEVEL SECURITY` with no policies, and so barred every role but the owner. That lets an installation succeed whose application then fails, so it was left out.
