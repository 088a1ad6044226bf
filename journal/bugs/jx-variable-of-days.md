# A variable of days reads a bare number as seconds

Status: mended

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** In PL/pgSQL, `i := '3'` gives an `interval day` no time at all. PostgreSQL gives three days. 0.4.0 has this too.

**Cause.** The right side is evaluated with no knowledge of its target, and is then converted.

**Fix.** A literal that is assigned is read by the fields of its target, through domains, fields and elements.

**Test.** `tests/sql/postgres/routine_calls.slt`.
