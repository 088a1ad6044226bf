# A story of random faults never ended

Status: mended. It was the test's fault.

**Found by** CI, in which `chaos::five_copies_lose_nothing_to_random_faults_with_two_damaged_disks` timed out.

**Cause.** In seed 23 the last commit is tried during a handover. A leadership that is sealed refuses at once, and the story asked it again without yielding, so simulated time stood still.

**Fix.** The story waits for a leadership that is current. Its seeds, faults and limits are unchanged.

**Test.** That seed, which is among the usual 200.
