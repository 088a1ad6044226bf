# EX. On a busy machine the drill's relays fell behind for good, and its cluster never served

Status: mended

**How it showed.** Two of the `drills` tests failed in most runs on a loaded machine, with "cannot connect: timed out", or "an election is under way". The nodes' logs were full of callers that were "too slow to show who it is".

**Cause.** To learn which node was calling, a relay read all of `/proc/net/tcp` for each connection, on a thread of its own. That takes tens of milliseconds once the machine has some thousands of sockets, as it has after the tests of crowds.
A node that is kept waiting for 2 s dials again, which began another reading, until hundreds of threads were reading and no call got through in time.

**Fix.** One thread answers all who have asked since its last reading with one more (`drill/src/stage/caller.rs`). Starting a drill beside 5,000 sockets took 3 s of CPU in the kernel, and now takes under one.

**Test.** `a_crowd_of_callers_is_named_by_a_few_readings`, and the `drills` tests as they were.
