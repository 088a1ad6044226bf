# EX. A lack of memory could report a committed definition as failed

Status: mended

**How it showed.** In review of E6. While its coordinator was far past its memory, a statement that commits by itself, such as
`CREATE DATABASE` or `CREATE INDEX`, could get `53200` during its commit. A `ROLLBACK TO` could be dropped half done.

**Cause.** The watch on the process dropped a statement at any of its waits. It did not heed the shield that holds back a cancel.

**Fix.** It heeds the shield, and stops no statement that controls the session. Each step of an index's build is still watched.

**Test.** `heavy::a_lack_of_memory_stops_no_definition_that_is_committing_and_no_rollback`.
