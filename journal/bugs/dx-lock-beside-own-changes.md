# DX. A locking clause gave the rows that its own statement had changed

Status: mended

**How it showed.** `WITH u AS (UPDATE t SET n = -n RETURNING id) SELECT * FROM t JOIN u USING (id) FOR UPDATE OF t` gave every row, as it had been. PostgreSQL gives none:
a locking clause passes over the rows that its statement has updated or deleted by then.

**Cause.** A statement held its changes back from its own locks, and did not note which rows they were for.

**Fix.** A write whose table is also locked notes the rows that it *supersedes*, and locks pass over those (`crates/sql/engine/src/execute/write/superseded.rs`). "By then" needed three more rules.

- PostgreSQL runs a write in `WITH` only as far as it is read. Here it runs to its end, so each row counts from when it is read.
- The sides of a join that lock or write are read in the order in which they are written. Without that, the first attempt lost the row of `SELECT ... FROM old, new`.
- A statement whose lock can run between two of its changes goes a row at a time. That is a correlated or lateral lock, one in `SET` or `RETURNING`, one in the main query, or one that feeds an upsert.

A lock that only feeds the join of an `UPDATE`, a `DELETE` or a `MERGE`, as when a queue's jobs are claimed, still goes in batches and finds all its rows. That is PostgreSQL's result when it hashes that side.
Where the result depends on the order in which rows are changed, that order may differ from PostgreSQL's, which follows its heap.

**Test.** `tests/sql/postgres/superseded_rows.slt`, recorded from PostgreSQL.

**Cost.** The keys count towards the statement's memory. A statement that goes a row at a time takes a round trip for each.
