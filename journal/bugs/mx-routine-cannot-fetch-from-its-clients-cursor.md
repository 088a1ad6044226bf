# A routine got 34000 for its client's cursor

Status: mended

**Found by.** The fixer of retries, beside PostgreSQL.

**How it showed.** `FETCH` or `CLOSE` in a routine failed for a cursor that the client had declared, or had fetched from since a routine opened it.

**Cause.** A client's cursors are its connection's portals, a routine's are the session's, and cursors passed only from the second to the first.

**Fix.** A routine borrows the client's cursor for one fetch, and logs what a retry of its statement must put back (`engine/src/execute/routine/client_cursors.rs`).
To move the cursor across was weighed, but every end of a savepoint or a transaction would then have to move it back.

**What is left.** Such a cursor goes only forward, as it does for its client. `pg_cursors` does not list a routine's cursors.

**Test.** `tests/sql/postgres/shared_cursors.slt`, and `testing/sim/tests/waits/retried_cursors.rs`.

**Cost.** Rows that a routine fetches are kept while its statement may be retried.
