# H6. Dumps that did not load

Status: mended, but for one kind

**How it showed.** A load stopped at a trigram operator, at `nextval` in a body, at a check with `IS DISTINCT FROM` on `citext`, and at its first reconnection if the superuser had a new password.

**Found by.** A tester of 0.4.0, who had not written the code. Reading showed more: a body with `ON CONFLICT`, a stored call of a variadic function, and PostgreSQL's own `OPERATOR(public.=) ANY (SELECT ..)`.

**Cause.** Mostly that of [H3](h3-dump-means-something-else.md). A body's `ON CONFLICT` needed its index at once, and a dump makes indexes last. The manual's command let the dump change the password with which it was logging in.

**Fix.** Those of H3. A body needs its index only when it runs. The command leaves that password out.

**Still open.** A function in a generated column or an index runs as its owner, and a dump has its grants last. So a load in one step gets `42501` if that function needs `USAGE` on a schema. None of these was built:

| option | verdict |
|---|---|
| run it as the loading superuser, as PostgreSQL does a generated column | Any role's code would run as a superuser. |
| waive `USAGE` while a superuser loads | At that point a schema that is about to be opened looks just like one that stays closed. A role could replace its function before a dump, and read from the loaded rows what a closed schema's function gives. |
| have the grant come earlier | `pg_dump` puts all grants in a last pass, whatever the catalog says. |

A load by sections has the grants before the rows, and works. The manual gives it.

**Cost.** None.

**Test.** `tests/known-bugs/cases/dumps.py`; `tests/sql/postgres/bound_definitions.slt`; `./dev compat dumps`.
