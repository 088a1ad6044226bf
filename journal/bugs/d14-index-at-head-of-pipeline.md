# D14. A failed pipeline kept its leading CREATE UNIQUE INDEX

Status: mended

**How it showed.** The index stayed, and refused rows.

**Cause.** Outside a block an index is built in transactions of its own, whatever was to follow it.

**Fix.** That is done only if a Sync follows, or the statement says CONCURRENTLY.

**Test.** `a_pipeline_that_fails_takes_back_the_index_at_its_head`, in `crates/ledgerline/tests/cluster/protocol`.

**Cost.** At the head of a pipeline, CREATE INDEX holds the table's writers back, as it does in a block.
