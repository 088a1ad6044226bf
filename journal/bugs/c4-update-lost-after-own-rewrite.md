# C4. An update was lost after the transaction's own rewrite

Status: mended

**How it showed.** A transaction read a balance, added a primary key, and overwrote a debit that had committed in between.

**Cause.** A rewrite copies the latest rows as the transaction's own writes, which never conflict with it, and which it reads
beside other tables of its snapshot.

**Fix.** If the snapshot cannot move, the table is first checked for changes since then. If it has any, the rewrite still
goes ahead and may commit, but any later statement that uses the table gets `40001`.

**Test.** `a_transaction_does_not_use_the_newer_rows_that_its_own_rewrite_has_copied`, in
`crates/sim/tests/waits/migrations.rs`.

**Cost.** Above READ COMMITTED, a rewrite in a transaction that has already read something scans its table once more.
