# HX. A routine's default and a trigger's condition missed changes to their types

Status: mended

**How it showed.** After `RENAME VALUE`, a default stored the old label, and a dump lost a trigger whose condition spelled it. A default passed a domain's new check, and read `gross` for `net` once an attribute was dropped.

**Found by.** A tester of clients.

**Cause.** The walk that brings stored expressions up to date visited neither.

**Fix.** It visits both. A composite type's fields cannot change while either holds one of its values, as for a column's default.

**Cost.** That refusal (`0A000`).

**Test.** `tests/sql/postgres/bound_definitions.slt`.
