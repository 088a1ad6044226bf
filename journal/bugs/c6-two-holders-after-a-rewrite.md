# C6. Two transactions held one row's lock after a rewrite

Status: mended

**How it showed.** Both were given the same job by `FOR UPDATE SKIP LOCKED`, and both committed.

**Cause.** The older one locked the row in the table's old storage. It wrote nothing, so its commit took no timestamp and was
not checked.

**Fix.** A commit that has only locked rows is checked against the latest catalog before it lets go of them.

**Test.** `one_who_locked_a_row_in_a_tables_old_storage_is_told_at_its_commit`, in `crates/sim/tests/waits/migrations.rs`.

**Cost.** Such a commit asks the oracle once more.
