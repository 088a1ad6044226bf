# D3. `date($1)` gave the wrong day

Status: mended

**How it showed.** A moment with an offset lost its time and its offset, and was not shown in the session's zone.

**Cause.** Any call that bears the name of a type was a cast. PostgreSQL makes it one only for a literal, and otherwise chooses
`date(timestamptz)`.

**Fix.** An undeclared parameter of `date()` or `"timestamp"()` is a `timestamptz`. One that stands for a lifted literal is still
cast.

**Test.** `tests/sql/postgres/readings.slt`.
