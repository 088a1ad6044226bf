# F1. An upsert through a view read and overwrote a row that the view hides

Status: mended

**How it showed.** A role with rights on a view alone sent `INSERT ... ON CONFLICT DO UPDATE ... RETURNING` with the key of
another tenant's row, and was shown that row and changed it. PostgreSQL did the same up to 15.18. Our recorded script demanded
that answer, so it failed against 15.20.

**Cause.** A view's conditions were added to the filter of `UPDATE` and `DELETE`, but an upsert finds its row by a unique key.

**Fix.** The row in the way is tested against the view's conditions once it is locked, before the statement's own condition
runs. A hidden row gives `55000`, as in PostgreSQL 15.20. With nested views, the message names the outermost.

**Test.** `tests/sql/ledgerline/hidden_rows.slt`. It is not among the recorded scripts, since 15.18 and 15.20 disagree on it.
`tests/sql/postgres/view_writes.slt` now upserts onto a row that its view shows, on which they agree.

**Cost.** An upsert through a view with a condition is never sent as part of a whole transaction, so it takes more round trips.
