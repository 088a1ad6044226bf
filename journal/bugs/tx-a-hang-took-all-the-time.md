# TX. A run of the tests hung until its 90 minutes were over, and named no test

Status: mended

**How it showed.** Once, in a run in which [the flood's test](f8-flood-keeps-callers-out.md) had failed. Its output was not kept.

**Cause.** No test had a time limit, and a process that a test left behind could keep the run's output open. Which of those it
was is not known.

**Fix.** `./dev test` runs each test program under `tests/time-limit`. If no test ends for ten minutes, or proportionally longer on
fewer than 32 cores, it fails and names those that were running. However the program ends, all of its descendants are ended too.

**Test.** `TEST_SECONDS=1 ./dev test --test seeds` fails by name.
