# F19. After its machine's suspension, an open transaction read on for 100 ms

Status: mended

**How it showed.** With `CLOCK_MONOTONIC` held still, as in a suspension, a transaction read a table after its revocation had been
acknowledged.

**Cause.** The host's clock, by which the lease on privileges is timed, was `CLOCK_MONOTONIC`.

**Fix.** It is `CLOCK_BOOTTIME`, for everything. A suspended node now wakes like one that was stopped by a signal.

**Test.** `privileges::a_revocation_holds_on_a_coordinator_whose_machine_was_suspended` in the cluster tests, which holds that
clock still by a preloaded library.
