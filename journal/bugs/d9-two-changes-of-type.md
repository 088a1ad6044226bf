# D9. Two changes of type in one statement stored 1.50 in a `bigint`

Status: mended

**How it showed.** The first change's values were stored under the second's type.

**Cause.** The earlier conversion stayed whenever the later one needed none.

**Fix.** The second is refused with `0A000` if the first changed the type, and otherwise takes its place, as in PostgreSQL.

**Test.** `tests/sql/postgres/retyping.slt`.
