# JX. `pg_trigger_depth()` did not count a cascade

Status: mended

**Who found it.** [The search of writes](../search-of-writes.md).

**How it showed.** A BEFORE trigger that acts only at depth 1 acted during a cascade too. A guard that skips direct deletes thus kept the children of a deleted parent.

**Cause.** In PostgreSQL a foreign key's action is itself a trigger.

**Fix.** An action counts as one while it runs. Its AFTER triggers fire later, at their statement's depth, as they do there.

**Cost.** None.

**Test.** `tests/sql/postgres/writes_beside_routines.slt`.
