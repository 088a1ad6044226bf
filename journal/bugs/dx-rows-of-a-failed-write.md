# Dx. A write that failed had already returned its rows

Status: mended

**How it showed.** `INSERT ... RETURNING id` of a child with no parent sent the row, and then `23503`. PostgreSQL sends only the error. A client
that stops reading at the first row took the insert for a success.

**Cause.** Rows are written to the client as they come, and foreign keys are checked when the statement ends.

**Fix.** The connection takes back what a failed write has said, if none of it has been sent. A long result is still streamed.

**Test.** `protocol::extended::a_write_that_fails_returns_no_rows`.
