# Dx. A text default stayed cut by a type that its column no longer had

Status: mended

**How it showed.** A `text DEFAULT 'Dear '` that was made a `char(8)`, and then a `text` again, lost its blank. A `"char"` or a `name` likewise went on cutting it.

**Cause.** `ALTER TYPE` prints a default without the cast that storing it implied. A constant text does not show its type, so that cast was taken for a written one.

**Fix.** The printer takes such a constant for a text.

**Test.** `tests/sql/postgres/retyping.slt`.
