# A dump does not load if a view compares a row of a citext and a count with a subquery

Status: mended

**Found by.** The author of [the fixes for dumps](../definitions-keep-their-meaning.md).

**How it showed.** A view has `HAVING (email, count(*)) IN (SELECT ..)`, and `email` is a `citext`. Its dump stops at `operator does not exist: bigint public.= bigint`. So does PostgreSQL 15's own.

**Cause.** One operator is printed for the whole row, and no one schema has it for both fields.

**Fix.** The row stays where it is, and is compared by `pg_catalog`'s operator. Each `citext` on either side is printed as an array of one, or a null, since an array's elements are compared as their type says.
The comparison used to be moved into the subquery, where `count(*)` would have counted that query's rows.

**Cost.** None.

**Test.** `./dev known-bugs a_dump_loads_though_a_view`; `./dev compat dumps`.
