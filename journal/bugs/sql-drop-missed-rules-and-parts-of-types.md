# `sql_drop` did not fire for rules, or for the parts of types

Status: mended

**Found by** a tester of migrations, as a lead.

**How it showed.** An event trigger that logs or forbids drops missed `DROP RULE`, a domain's constraint and a type's attribute. It missed a view's trigger too.

**Cause.** Only a table's columns, constraints, indexes and triggers were listed as parts.

**Fix.** The others are listed, with PostgreSQL's names for them.

**Cost.** None.

**Test.** `tests/sql/postgres/dropped_parts.slt`.
