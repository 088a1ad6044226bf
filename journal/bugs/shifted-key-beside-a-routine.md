# An `UPDATE` that shifts a unique key failed if a routine ran between its rows

Status: mended, unless the routine reads that table or writes the statement's tables

**Found by** a tester of [an attempt that was undone](unique-write-in-with-runs-ahead.md).

**How it showed.** `UPDATE items SET place = place - 1 RETURNING id` got `23505` on a table with any BEFORE trigger.

**Cause.** Such rows were checked one by one, in the order of their keys. PostgreSQL checks them in the order of its heap, which may free each value first.

**Fix.** Before new keys are sent between two rows, the write looks whether one is still held. If so, all its new keys wait for its end, as those of a plain `UPDATE` do (`engine/src/execute/write/shift.rs`).
That is just where it used to fail, so no statement that worked has another outcome. The keys are the real ones, after triggers and generated columns.

Meanwhile the table lacks entries, and may hold a unique value twice. So a routine's statement still fails the write, and no handler in between catches that, if it:

- reads such an index, or a column of it. A plan lists every index that it has considered, so nearly any read of the table counts, whether or not a foreign key refers to the column.
  Listing only those that it uses has not been tried: one that was missed would turn the error into a wrong answer;
- writes a child whose parent's key is in such an index;
- writes a table of the outer statement, even by a foreign key's action, since a feed would get the two changes in the wrong order;
- is a utility, or opens a cursor that calls a stable function. No plan tells what those read.

| option | verdict |
|---|---|
| Let a row wait before its triggers | Built, and undone. It cannot foresee a generated key, nor one that a trigger sets. |
| Let it wait after them | A function that numbers rows would give several the same number, where now it gets an error. |
| Plan the routine's queries without the index | They would see a state that no order of PostgreSQL's heap gives, and so turn an error into a wrong answer. |
| **Let the keys wait, and refuse whoever could tell** | Built. |

**Compared** with PostgreSQL on 750 random statements, over six kinds of key, fifteen bodies and ten forms. Of 215 that got a needless `23505`, 77 now agree, and so do 21 that ran ahead.
The other 138 still get it. Six agreed before and did not after. Each was a `MERGE` or a joined `UPDATE`, which takes its rows in no fixed order.

**Cost.** Where a routine or `RETURNING` follows a row whose unique key has changed, that row takes two more round trips. A true duplicate is reported at the end of the write. Not timed.

**Test.** `tests/sql/postgres/shifted_keys.slt`, and `tests/known-bugs/cases/shifts.py`, whose last two cases are expected to fail.
