# `pg_snapshot_xmin` can go back once as an upgrade is finalized

Status: open. It is what the fix for [times-1](times-1-xmin-went-back.md) leaves, and no fix was built.

**Found by** the author of that fix.

**How it shows.** A writer with no id is open from before the last call at cluster version 8 until the first call at version 9. That call returns a lower `xmin`.

**Cause.** The floor is a new record, so it waits for version 9, and earlier answers are not in it. Writers with no id begin to count at the same moment.

**What might mend it.** `finalize` could set the first floor, to the `xmin` that version 8 would give just then.

**Test.** `xmin_does_not_go_back_as_an_upgrade_is_finalized` in `tests/known-bugs/cases/transaction_ids.py`, which is expected to fail.
