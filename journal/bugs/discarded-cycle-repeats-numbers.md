# A discarded CYCLE that wrapped repeats numbers

Status: open

**Found by** a tester of recovery.

**How it shows.** The sequence gave 4, 5 and 1. After recovery it gives 4 and 5 again.

**Cause.** `note_next` takes the extent from the position and the jumps, and a wrap is no jump.

**Fix.** None has been tried yet. 

**Test.** None yet.
