# C3. CREATE TABLE AS silently copied nothing

Status: mended

**How it showed.** It copied no rows through an index that was built after its snapshot, or from a table that had been
truncated or rewritten since.

**Cause.** Its query was planned in the latest catalog, and run at the snapshot.

**Fix.** The query is bound and admitted like any other of its transaction, so the rule of
[C1](c1-old-rows-under-new-definitions.md) applies. It passes over a newer index, and gets `40001` for newer storage, or if
its columns are no longer those of the new table. Its privileges are judged again at the commit.

**Test.** `create_table_as_does_not_copy_storage_that_is_newer_than_its_snapshot` and
`it_still_reads_a_table_that_has_only_gained_an_index_or_a_comment`, in `crates/sim/tests/waits/migrations.rs`.
