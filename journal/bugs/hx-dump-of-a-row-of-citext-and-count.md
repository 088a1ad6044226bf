# A dump does not load if a view compares a row of a citext and a count with a subquery

Status: open

**Found by.** The author of [the fixes for dumps](../definitions-keep-their-meaning.md).

**How it showed.** A view has `HAVING (email, count(*)) IN (SELECT ..)`, and `email` is a `citext`. Its dump stops at `operator does not exist: bigint public.= bigint`. So does PostgreSQL 15's own.

**Cause.** One operator is printed for the whole row, and no one schema has it for both fields.

**What was tried.** Other such comparisons are unfolded into one for each field. This one cannot be, since `count(*)` would then count the subquery's rows.

**Test.** `./dev known-bugs a_dump_loads_though_a_view`.

**For users.** Compute the count in a subquery in `FROM`, and compare its column.
