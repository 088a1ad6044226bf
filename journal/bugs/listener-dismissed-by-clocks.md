# A listener was dismissed because coordinators' clocks differed

Status: mended. It was in no release.

**Found by** seed 1799567571545941 on `dde05dec`. A listener's connection ended with `08006` for missed notifications, though nothing had been cut off.

**Cause.** The queue's pages expire in steps of five minutes, and each sender judged that by its own wall clock, in either direction. Two coordinators whose clocks were five minutes apart took a step
with every other `NOTIFY`, so a page could be deleted milliseconds after it was written.

**Fix.** A sender goes by the oracle's time. Its own snapshot may be old, so it takes a fresh timestamp when a step seems due. That costs one round trip in five minutes.
A new primary may leap ahead by up to an hour, which counts as one step. So two failovers, both to oracles with wrong clocks, within one listener's lag could still dismiss it. It is told, and misses nothing in silence.

**Test.** `notifications::a_coordinator_that_was_frozen_catches_up_or_ends_its_listeners` used to stand in for the passing of time by stepping the sender's clock. It now demands that such steps expire nothing, and lets the time really pass.
