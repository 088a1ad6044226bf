# C11. CREATE INDEX waited outside its session

Status: mended

**How it showed.** It ignored `lock_timeout`, and a deadlock through one of its session's advisory locks was never found.

**Cause.** The many small transactions of a build knew nothing of the session, and any failure but a refusal was retried.

**Fix.** They are given the session's locks and timeout (`sql/src/catalog/sponsor.rs`). A timeout, or a deadlock while the
session holds such locks, ends the statement and removes the index.

**Test.** `a_build_waits_as_its_session_would`, in `crates/sim/tests/rules/definitions.rs`.
