# H2. A follower went on across `recover --keep-later`

Status: mended

**Found by** a tester of restores.

**How it showed.** The restored cluster had 242 payments where the real one had 200.

**Cause.** That recovery loses parts of commits and records no gap, only `written_off`. The stream of changes looked only at gaps.

**Fix.** A shard refuses any cursor before `written_off`, so followers and feeds end, whether or not they ran at the time. The refusal is the existing `Discarded` with a cut of zero, at which a reader of 0.4.0 ends too, so it waits for no cluster version. After such a recovery every slot must be made anew.

**Test.** `feeds::no_consumer_goes_on_across_a_recovery_that_keeps_parts_of_commits`, with a planted bug, and the case `a_follower_does_not_go_on_across_recover_keep_later`.
