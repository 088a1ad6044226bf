# J8. A column's default kept a replaced function's old default

Status: mended

**How it showed.** After `CREATE OR REPLACE`, `fee()` gave 20 when written out and 10 as a column's default. Checks, indexes, domains and other functions' defaults did likewise.

**Found by.** A tester of 0.4.0, who had not written the code.

**Cause.** A stored call holds a copy of each default that it uses, and nothing told that copy from a written argument.

**Fix.** The copy is marked, and replacing the function makes it anew. It is left out when the call is printed. Looking the default up as the call runs was rejected: an index must be rebuilt when it changes, so the calls must be found anyway.

**Cost.** The mark waits for cluster version 7. A call that was stored before then cannot be told from one whose argument was written, and keeps its value until it is set again.

**Test.** `tests/sql/postgres/bound_definitions.slt`.
