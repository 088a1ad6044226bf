# Some lookups of definitions are older than a lock

Status: mended

**Found by** a tester of the fixes to retries.

**How it showed.** A transaction reads a table, and then takes a lock whose last holder has changed that table and made a definition. `enum_range`, `current_schema`, `pg_stat_user_tables` and an assignment to `regclass` missed the definition, and gave no `40001`.
Reading found more: a new role in `pg_roles`, a grant in `has_table_privilege`, a new label in a cast from text, a new column in `SELECT *`, and any lookup in a `SET` list or in the arguments of `EXECUTE`.

**Cause.** Lookups were noted only if the planner had foreseen some, from a list that was kept by hand. Catalogs were compared without their roles and databases. A new label or column counted as no change of meaning.

**Fix.** Every service call and every read of a system relation is noted as it runs, whatever the plan says. Each kind of service and of relation must say whether it rests on definitions, or the code does not compile.
A lookup that cannot be made again minds every definition. The binder records when a plan lists an enum's labels or a relation's columns.

**What stays.** Once a transaction has written or locked a row, its `*` may lack a column that is added meanwhile. PostgreSQL would have made that change wait, and adding a column must fail no running transfer.

**Cost.** One round trip to the oracle after a lock or a write, for a statement that makes such a lookup, `current_user` among them. In a routine, such an expression takes a snapshot as a query does.

**Test.** `./dev known-bugs sight`.
