# Some rights that a write had used were still not judged at its commit

Status: mended

**Found by.** A review of [the fix for callers](nx-commit-after-a-callers-revocation.md).

**How it showed.** After its own `COMMIT`, a procedure's `TRUNCATE` committed though `EXECUTE` was revoked, and its insert though its schema was closed. So did a write whose deferred trigger had read a table that was then closed, or that stored the result of `setval` or `currval`.

**Cause.** A procedure's `COMMIT` forgets the statement's permits. Only a write of rows took one up again, and only `EXECUTE`. A deferred trigger runs in a statement that writes nothing. Those functions of sequences were judged but not noted.

**Fix.** Each write or definition in a procedure notes its `EXECUTE` and its schema's `USAGE`. A deferred trigger counts as a write. `setval`, `currval` and `lastval` note their right.

**Test.** `./dev known-bugs a_write_that_is_made_later each_transaction_of_a_procedure`.
