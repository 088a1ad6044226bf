# A batch of calls that commit got 2D000

Status: mended

**Found by.** A tester of 0.4.0, as a lead.

**How it showed.** Of several `CALL`s before one Sync, as a driver's batch sends them, only the first could `COMMIT`.

**Cause.** A procedure could end only a transaction that it had begun. PostgreSQL refuses in an explicit block and in a query string, but not in a pipeline.

**Fix.** So does Ledgerline, unless a portal of that pipeline is still being read.

**Test.** `retries::each_call_of_a_batch_may_commit`.

**Cost.** None.
