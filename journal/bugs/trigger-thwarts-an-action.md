# A trigger that undid a foreign key's action left an orphan

Status: mended

**Found by** a tester of SQL.

**How it showed.** A child's BEFORE UPDATE trigger put back what `ON DELETE SET NULL` had cleared, and the parent's deletion committed. So it was with a trigger that skips a cascade.
PostgreSQL refused the tester's case, whose transaction had written the child. Its manual leaves such triggers to their authors.

**Cause.** An action was trusted to have its effect, as with [a key that is rounded back](dx-cascade-rounded-back.md).

**Fix.** If the child or a partition of it has a BEFORE ROW trigger on updates or deletions, children are looked for after the action. If one is left, the old keys are checked as under `NO ACTION`.

**Test.** `tests/sql/ledgerline/cascades.slt`. Without the fix none of its three refusals is made.
A random search later found a `DELETE` that only PostgreSQL accepts. It leaves three orphans there, since a trigger puts back what `SET NULL` has cleared.

**Cost.** Such an action looks for children once more. A soft delete that skips `ON DELETE CASCADE` now gets `23503`, where PostgreSQL leaves orphans: we promise that there are none.
