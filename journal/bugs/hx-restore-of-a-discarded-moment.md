# HX. A moment that `recover` had discarded was restored with an earlier one's rows

Status: mended

**Found by** a tester of the operator's tools.

**How it showed.** `restore --as-of` succeeded, with none of the 200 payments that had been acknowledged by then.

**Cause.** A stream steps over a gap that it has not reached, which is right for a feed. A follower that had been down did so too, and a manifest claims every moment between its ends.

**Fix.** When a follower meets a new generation it asks the oracles for the gaps, and ends if one lies ahead, as the manual said. Recording gaps in the manifest would have let it go on, at the price of a new backup format.

**Test.** The case `a_follower_that_was_down_claims_no_moment_that_recover_discarded`.
