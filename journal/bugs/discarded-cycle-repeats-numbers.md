# A discarded CYCLE that wrapped repeats numbers

Status: mended, from cluster version 7

**Found by** a tester of recovery.

**How it shows.** The sequence gave 4, 5 and 1. After recovery it gives 4 and 5 again.

**Cause.** `note_next` takes the extent from the position and the jumps, and a wrap is no jump.

**Fix.** A counter's row says the lowest and highest number that it has given, however it got there. See [sequences after a recovery](../sequences-after-a-recovery.md), which mends three more of the kind.

**Test.** `discarded_draws::a_counter_passes_what_a_successor_gave_before_it_wrapped` and the two stories after it, each with a planted bug. The tester's case passes on real processes.

**Cost.** Two more integers in a counter's row.
