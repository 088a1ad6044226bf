# C1. After a LOCK or a definition, a transaction read old rows under the latest definitions

Status: mended

**How it showed.** An orphan committed, a label that had been renamed was stored, and a table that had been replaced read as
empty.

**Cause.** A transaction that changes the catalog goes on to the latest one, but keeps its snapshot if it has read anything.
A table that had been rewritten in between was patched back to its old definition, which left a catalog whose references did
not resolve, and a foreign key that did not resolve was left out in silence. Tables that were new, replaced or renamed were
not noticed at all.

**Fix.** Nothing is patched back. Each plan lists all that it uses, and its statement gets `40001` if any of that differs
between the snapshot's catalog and the one that the transaction has gone on to (`sql/src/catalog/uses.rs`,
`schema/src/meaning.rs`). A transaction that has read nothing moves its snapshot instead. A foreign key that does not resolve
fails its statement.

**Test.** `crates/sim/tests/waits/migrations.rs`, and the sideshow `migrations` with the planted bug
`read-old-rows-under-a-new-definition`.

**Cost.** Above READ COMMITTED, a transaction that reads, then defines, and then uses a table that another has altered
meanwhile gets `40001`, even for a change that would have done it no harm. So a transaction cannot copy a table from before a
TRUNCATE into one that it creates: its client must carry the rows.
