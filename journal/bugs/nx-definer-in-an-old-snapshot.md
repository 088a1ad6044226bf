# An old snapshot lent a definer's rights that had ended, or had not yet begun

Status: mended

**Found by.** A tester of privileges.

**How it showed.** After `ALTER FUNCTION ... OWNER TO` or `SECURITY INVOKER`, an older snapshot still ran the function as its former owner, and its `setval` lasted.
And a role that had just been granted `EXECUTE` on a `SECURITY DEFINER` function read erased rows through it.

**Cause.** A call took its owner from the snapshot's catalog alone. Only `SELECT` counted as a read that must have been allowed at the snapshot.

**Fix.** Each call of such a routine compares it with the catalog by which its statement is judged. `EXECUTE` on one counts as a read.

**Cost.** Only a superuser can call, in an imported snapshot, such a routine that has since changed. A running statement gets `40001` if its routine changes owner between two calls.

**Test.** `./dev known-bugs definers`.
