# Cx. A COMMIT that was cancelled at once left its block open

Status: mended

**How it showed.** `timeouts::a_commit_that_waits_in_a_deferred_check_can_be_cancelled_and_then_ends_its_block` failed in two runs
of 43. The client got `57014`, and was still in a failed block, whose savepoints it could have gone back to.

**Cause.** The deferred checks end the block when they are first polled. A cancel that had already come won before that.

**Fix.** They end it when they are called.

**Test.** `a_commit_that_is_cancelled_before_its_deferred_checks_begin_ends_its_block`, in `crates/sim/tests/rules/savepoints.rs`.
