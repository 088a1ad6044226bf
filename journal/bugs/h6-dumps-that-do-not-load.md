# H6. Dumps that did not load

Status: mended

**How it showed.** A load stopped at a trigram operator, at `nextval` in a body, at a check with `IS DISTINCT FROM` on `citext`, and at its first reconnection if the superuser had a new password.

**Found by.** A tester of 0.4.0, who had not written the code. Reading showed more: a body with `ON CONFLICT`, a stored call of a variadic function, and PostgreSQL's own `OPERATOR(public.=) ANY (SELECT ..)`.

**Cause.** Mostly that of [H3](h3-dump-means-something-else.md). A body's `ON CONFLICT` needed its index at once, and a dump makes indexes last. The manual's command let the dump change the password with which it was logging in.

**Fix.** Those of H3. A body needs its index only when it runs. The command leaves that password out.

**Cost.** None.

**Test.** `tests/known-bugs/cases/dumps.py`; `tests/sql/postgres/bound_definitions.slt`; `./dev compat dumps`.
