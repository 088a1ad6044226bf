# GX. A write passed over a row that its own routine had moved

Status: mended

**Who found it.** The engineer who mended [G3](g3-upsert-overwrites-its-trigger.md), looking for more of its kind.

**How it showed.** An `UPDATE` of all rows called a function that gave a later row another key. That row was not updated, and there was no error. PostgreSQL gives `27000`.

**Cause.** A lock brings back its transaction's newest version of a row. If that was gone, or no longer met the conditions, the write never came to ask its watch.

**Fix.** For a key that a routine has written, the lock gives the row as the statement's reads show it. The write then chooses its rows as of its start, and is refused at that one.

**Cost.** One read for each such row.

**Test.** `tests/sql/postgres/writes_beside_routines.slt`.
