# A variable of days reads a bare number as seconds

Status: open

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** In PL/pgSQL, `i := '3'` gives an `interval day` no time at all. PostgreSQL gives three days. 0.4.0 has this too.

**Cause.** The right side is evaluated with no knowledge of its target, and is then converted.

**What was tried.** No fix. The literal would have to be bound with its target's type.

**Test.** `./dev known-bugs a_variable_of_days`.

**For users.** Write the unit: `'3 days'`.
