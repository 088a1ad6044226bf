# Fx. A stored expression needed no `USAGE` on the types that it mentioned

Status: mended

**How it showed.** By trying the holes that PostgreSQL 15.19 and 15.20 closed. A role with no `USAGE` on an enum could name it in
a default, a check, a generated column, an index or a view, and so keep its owner from dropping it (CVE-2026-6470 there).

**Cause.** Only the types of columns were checked.

**Fix.** A definition needs `USAGE` on every enum that a part of its object newly depends on. The other holes of those releases
that could apply were tried, and are not here: a cached plan is made again when memberships change, `EXTRACT`'s field is quoted
when it is printed, `REASSIGN OWNED` needs `CREATEDB` to hand over a database, a long time zone's name is printed whole, and a
prepared statement or a held cursor survives a change of its row's type. The upsert through a view is F1. The rest concern memory
in C, client programs, or features that Ledgerline lacks.

**Test.** `tests/sql/ledgerline/type_usage.slt`, which is not among the recorded scripts since PostgreSQL 15.18 fails it.
