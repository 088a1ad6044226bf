# Gx. WHEN OTHERS swallowed an outage that a slot's function met

Status: mended

**Found by.** The search in `testing/sim/tests/waits/disturbed_calls`, at 2 of about 1,050 seeds.

**How it showed.** The oracles were lost while a routine polled a slot inside a block with `WHEN OTHERS`. The handler caught `57P03`, and the call
committed without that step.

**Cause.** The check of the role's right to replicate, and the feed's own reads, return bare errors that were made for a replication connection. A
statement took them for its own fault.

**Fix.** `Failure::of_a_feed` knows them for an outage, which no handler catches, and which is retried.

**Test.** `waits::retries::no_handler_swallows_an_outage_that_a_slots_function_meets`.

**Cost.** None.
