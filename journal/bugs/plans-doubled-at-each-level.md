# A short function or statement doubled its plan at each level

Status: mended

**Found by** a tester of shortcuts (shortcuts-3), and the known issues (K60).

**How it showed.** One call of a function of 1 KB took a coordinator past 4 GB, and ignored its timeout. `BETWEEN` nested 17 deep planned for over a second.

**Cause.** A comparison of rows names a subquery twice, and the inliner copied and searched it for each naming, with no count of effort. `BETWEEN` bound its subject twice.

**Fix.** Each of a body's subqueries is copied and searched once, and evaluated once for a row. Each scalar body is bound once for a statement, the statement's growth is bounded, and all of this counts its effort. From [the tenth level](nested-between-could-not-be-grouped.md) on, `BETWEEN` gives its operands to a subquery. One with a volatile operand or in a stored definition still copies, as PostgreSQL does, up to the limit on expressions.

**Cost.** None was seen.

**Test.** `tests/sql/postgres/inlined_arguments.slt`, `tests/sql/postgres/nested_betweens.slt`, and `tests/known-bugs/cases/loops.py`.
