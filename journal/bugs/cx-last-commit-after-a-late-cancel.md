# CX. `last_commit_timestamp()` left out an index that was finished as its statement was cancelled

Status: mended

**How it showed.** Two sessions sent one `CREATE INDEX IF NOT EXISTS`, and the first timed out just as the second took the last step.
The first rightly succeeded, but as of its `ledgerline.last_commit_timestamp()` the index was not yet valid.

**Cause.** A statement that gives up, and then finds its index finished, kept the timestamp of its own last step.

**Fix.** It takes a fresh timestamp, which follows the other's commit.

**Test.** `dumps::the_last_commit_includes_an_index_that_was_finished_as_its_statement_timed_out` in `crates/sim/tests/waits`.
