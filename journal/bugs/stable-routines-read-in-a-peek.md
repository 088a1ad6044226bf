# A stable routine read outside its transaction's snapshot

Status: mended

**Found by** a tester of migrations (schema-1), and by predicting its siblings from the design (seams-7).

**How it showed.** SERIALIZABLE committed a write skew, REPEATABLE READ saw a later commit, and an update was lost. It took a `STABLE` function or trigger under a foreign key's action, or in `USING`, `DEFAULT` or `ADD CHECK`.

**Cause.** Those run in a peek, whose reads are not tracked, and a routine that is not volatile was lent its caller's reader. Its statements were also admitted by a side door that recorded nothing, so the next definition moved the snapshot.

**Fix.** A routine can be lent only an `OwnReader`, which no peek can make. Its statements are recorded as premises, and checked against the snapshot's storage. See [the decision](../lent-snapshots.md).
The same search found two more: a stable function in a rewrite read its own table as empty, and a stable `AFTER TRUNCATE` trigger read the old rows.

**Cost.** A migration whose function reads a table keeps its snapshot from then on, as one that begins with a query does.

**Test.** `tests/known-bugs/cases/lent_snapshots.py`, and `tests/sql/postgres/beneath_a_statement.slt`.
