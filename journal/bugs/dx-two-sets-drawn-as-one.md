# Dx. Two set-returning calls with volatile arguments gave the same values

Status: mended

**How it showed.** `SELECT unnest(ARRAY[nextval('s')]), unnest(ARRAY[nextval('s')])` drew one number, and showed it twice.

**Cause.** Calls that are written alike share a column.

**Fix.** Those that are volatile do not, if they are whole outputs. Calls inside outputs still do, as in PostgreSQL, so that the fields of `(f(..)).*` belong together.

**Test.** `tests/sql/postgres/drawn_once.slt`.
