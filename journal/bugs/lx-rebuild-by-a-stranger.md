# A stranger's definition rebuilt an index, showed it a row, or stopped the table's writers

Status: mended; never released

**Found by.** A tester of [the fix for stale indexes](../indexes-on-routines.md), who had not written it.

**How it showed.** While an index was unreadable, any role that changed its password was warned with a row's value. If an index's function had `EXECUTE` or `pg_typeof`, any role's change in its own schema locked the table, or left its writers with `55000`.

**Cause.** Any change to a role tried the rebuild again, whose warning quoted the function's error. Such a body counted as naming everything in the database.

**Fix.** Only a change of memberships does, and a role that may not read the table gets none of the error's text. `pg_typeof` adds only the names in the body's literals. A body that computes names reaches no other role's schema that it does not mention.

**Cost.** [One way for an index to go stale](gx-index-misses-a-change-of-meaning.md) is back.

**Test.** `./dev known-bugs a_rebuild_shows_no_row a_strangers_schema`.
