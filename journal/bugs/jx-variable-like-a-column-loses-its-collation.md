# A variable declared like a column took its call's collation

Status: mended

**Found by** a tester of the fixes to routines.

**How it showed.** With `w t.u%TYPE`, `upper(w)` followed the arguments' collation, and `u = w` got `42P22`. No release has this.

**Cause.** [The fix of collations](jx-routine-loses-a-collation.md) gave the call's to every variable.

**Fix.** Such a variable has its column's, as does one that is declared like it.

**Test.** `tests/sql/postgres/routine_calls.slt`.
