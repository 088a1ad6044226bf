# D5. A bound portal showed its transaction's later writes

Status: mended

**How it showed.** A driver that binds first and fetches later was shown what the transaction had written in between.

**Cause.** A query was started, and shielded from writes, only at its first Execute.

**Fix.** Before a statement that writes, each query that has been bound and not started is opened as a cursor. Bind itself still
takes no snapshot.

**Test.** `a_portal_shows_no_write_that_came_after_its_bind`, in `crates/ledgerline/tests/cluster/protocol`.

**Cost.** A pipeline that holds such a portal across a write is not run as a blind transaction.
