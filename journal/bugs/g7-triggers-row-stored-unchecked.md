# G7. A BEFORE trigger's row was stored unchecked

Status: mended

**Who found it.** A tester of queries.

**How it showed.** `RETURN ROW(..)`, or a `record`, put -200 in a domain that forbids it, and 33.3333 in a `numeric(12, 2)`. The table's dump did not load.

**Cause.** Only the bare types of the returned row were compared with the table's. Modifiers and domains had been applied before the trigger.

**Fix.** Each value that a trigger has changed goes through its column's modifier and domain, as it is taken into the row. That does not rest on how the function came by its result. PostgreSQL refuses such a row with `42804`. Converting it keeps the triggers working that return sound values.

**Cost.** One more evaluation for each changed column that has a modifier or a domain.

**Test.** `tests/sql/ledgerline/returned_rows.slt`, and `tests/known-bugs/cases/values.py`.
