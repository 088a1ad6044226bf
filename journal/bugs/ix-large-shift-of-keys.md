# A large shift of a published table's keys got 53200

Status: mended, up to about 16 million rows

**Found by** reading, as a cost of [change logs](../change-log.md). No release has it.

**How it showed.** `UPDATE t SET id = id + 1` failed once the rows took about 200 MB.

**Cause.** A row's update is logged after that of the row whose key it takes. All waited in memory, with their old and new values.

**Fix.** They wait in temporary files, where a sort by key finds who waits for whom (`engine/src/execute/change_log/spilled.rs`). To log deletes and inserts would need no order, but would wipe a copy's own columns.

**Cost.** Three sorts. The search for an order still takes about 25 bytes of memory for each row. To do that on disk too would take a sort for each halving of a chain, and was not built.

**Test.** `a_published_table_may_shift_more_keys_than_fit_in_memory` in `tests/known-bugs/cases/feeds.py`. The remaining limit is worked out, and not measured.
