# Dx. `(ROW(nextval('s'), nextval('s'))).*` drew four numbers

Status: mended

**How it showed.** It gave 1 and 4, where PostgreSQL gives 1 and 2.

**Cause.** Each field made the whole row.

**Fix.** A field of a written row that draws is just the value in its place.

**Test.** `tests/sql/postgres/drawn_once.slt`.
