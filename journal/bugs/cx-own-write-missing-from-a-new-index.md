# Cx. At READ COMMITTED, a transaction did not find a row that it had inserted

Status: mended

**How it showed.** An `INSERT` waited before its first write, while another session built an index or rewrote the table. The next
statement looked for the row by that index, and found nothing. Only the commit then failed.

**Cause.** A change waits only for writers that hold a row. The others were found out at their commits, but meanwhile each statement
had the latest catalog.

**Fix.** A statement gets `40001` if it uses a table that no longer admits what its transaction has written
(`sql/src/catalog/admission.rs`).

**Test.** `migrations::a_write_that_has_missed_a_new_index_is_not_looked_for_in_it`.
