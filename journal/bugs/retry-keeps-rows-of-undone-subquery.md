# A retry undid the writes of its cursor's subquery, and kept the rows

Status: mended

**Found by** a tester of the core. No release had it.

**How it showed.** At READ COMMITTED, a statement fetched from `SELECT (SELECT charge(1))`, lost a race and was retried. It credited 10, and nothing was charged. A job that such a subquery had locked was left unlocked.

**Cause.** A cursor whose plan's root has no effects is given its rows again. That flag leaves out uncorrelated subqueries, and whatever a stable routine calls.

**Fix.** `Reading::bookmark` also counts both. Such a cursor starts afresh if it had not been read. Otherwise it goes through a tee, which trusts no plan: it sees whether a read has written, locked or called anything volatile, and then forbids the retry.

**Test.** `a_retry_credits_only_what_its_cursor_has_charged` in `tests/known-bugs/cases/cursors.py`.

**Cost.** A statement that reads further in a cursor which both has effects and calls a stable routine gets `40001` if it loses a race.
