# `40003` ended a connection after a mere `SET LOCAL`

Status: mended (recovered-2). It was never released.

**Found by** a tester of the fixes to sessions.

**How it showed.** A transaction's only change to its session was the first `SET LOCAL` of a custom name. Its commit got `40003`, and the connection was ended.

**Cause.** A custom name stays defined, as an empty string, whether its transaction commits or not. That placeholder was put only among the values that a commit keeps, so those no longer were the very values that a rollback keeps.

**Fix.** It is put among both.

**Test.** `tests/known-bugs/cases/kept_sessions.py`.
