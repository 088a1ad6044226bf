# H6. Dumps that did not load

Status: mended

**How it showed.** A load stopped at a trigram operator, at `nextval` in a body, at a check with `IS DISTINCT FROM` on `citext`, and at its first reconnection if the superuser had a new password.

**Found by.** A tester of 0.4.0, who had not written the code. Reading showed more: a body with `ON CONFLICT`, a stored call of a variadic function, and PostgreSQL's own `OPERATOR(public.=) ANY (SELECT ..)`.

**Cause.** Mostly that of [H3](h3-dump-means-something-else.md). A body's `ON CONFLICT` needed its index at once, and a dump makes indexes last. The manual's command let the dump change the password with which it was logging in.

**Fix.** Those of H3. A body needs its index only when it runs. The command leaves that password out.

**Grants that come last.** A function in a generated column or an index runs as its owner, and a dump has its grants last. So a load in one step got `42501` if that function needed `USAGE` on a schema.

| option | verdict |
|---|---|
| run it as the loading superuser, as PostgreSQL does a generated column | Any role's code would run as a superuser. |
| **waive `USAGE` while a superuser loads rows** | Chosen. It was first rejected, since a role could then learn what a closed schema's function gives. That was a wrong guess: such a function can see only its arguments and definitions, and every role can read those and copy them. |
| have the grant come earlier | `pg_dump` puts all grants in a last pass, whatever the catalog says. |

An index needs no waiver. The load leaves it [unreadable](../indexes-on-routines.md#a-body-that-is-broken-between-two-steps), and the grant builds it.

A unique index whose function gives other results before its grant, and no error, may find duplicates. The source had none, so it must have had the grant. A superuser's load then builds the index again as if every schema were open.
The index records that, so its table gets `55000` until the grant comes. To build every index so would leave those tables unwritable whose source lacked the grant too.

**Cost.** Such an index is built twice, each time in one transaction.

**Test.** `tests/known-bugs/cases/dumps.py`; `tests/sql/postgres/bound_definitions.slt`; `./dev compat dumps`.
