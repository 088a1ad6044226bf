# An insert that a rule suppressed still called its functions

Status: mended

**Found by** a tester of migrations (schema-8).

**How it showed.** `INSERT ... VALUES (pay())` paid, under `DO INSTEAD NOTHING`.

**Cause.** The rule filtered the rows after they had been worked out.

**Fix.** An unconditional rule replaces the write's source with an empty one. Under a conditional rule, a row is tested before any default that the condition does not read, and a lone row of `VALUES` before any such value, as in PostgreSQL.

**Cost.** None.

**Test.** `tests/sql/postgres/writes_turned_away.slt`. It also shows that PostgreSQL's cascades pass over a partition's own rule, as ours do.
