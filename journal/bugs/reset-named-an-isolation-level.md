# `RESET transaction_isolation` named a level

Status: mended

**Found by** a tester of shortcuts (shortcuts-5).

**How it showed.** A withdrawal on a stale sum committed, and overdrew.

**Cause.** Whatever set the variable marked the level as named, so the transaction became a plain REPEATABLE READ with no fences.

**Fix.** A reset takes the mark from the session's default.

**Cost.** None.

**Test.** `tests/known-bugs/cases/loops.py`.
