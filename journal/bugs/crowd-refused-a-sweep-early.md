# A waiter in a crowd was refused up to 50 ms early

Status: mended

**Found by** the check of the promises, which timed a refusal at 1.9987 s. 0.4.0 has the same code.

**Cause.** A wait is counted in the leader's sweeps, and the first counted in full though the waiter might have come just before it. A cached clock was a wrong guess.

**Fix.** The first sweep does not count. Evictions count alike, and are left so, since their promise is an upper bound.

**Test.** `crowds::nobody_in_a_crowd_is_refused_before_two_seconds_whenever_it_came`, which saw 1.955 s without the fix.
