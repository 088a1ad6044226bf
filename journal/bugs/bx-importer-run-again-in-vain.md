# BX. A transaction with an imported snapshot was run again for seconds, in vain

Status: mended

**How it showed.** A serializable importer that was sent whole, and had read a row that had since changed, got its `40001`
only when the coordinator's patience for reruns ran out. Each run took its locks and met the same conflict.

**Cause.** An importer is not run again after a conflict, but the session asked its transaction whether it was one, and a failed commit leaves none to ask.

**Fix.** The session remembers that until its next block begins.

**Test.** `dumps::an_importer_that_conflicts_at_its_commit_is_told_at_once` in `crates/sim/tests/waits`.
