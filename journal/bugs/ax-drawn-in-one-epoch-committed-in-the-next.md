# AX. A number was drawn in one epoch, and committed in the next

Status: mended

**How it showed.** Beside an `ALTER SEQUENCE`, and with no failure at all, one client committed the number 5 after another had been given it.

**Found by.** A first story for [the fault with `40003`](ax-number-shown-with-40003.md), which failed to show that fault, and so led to reading this path.

**Cause.** A transaction that follows templates is gathered once to count its numbers, and again when it has them. Each gathering took the latest epoch that its coordinator had heard of.
If another session had planned the same statements meanwhile, the second succeeded in the new epoch, with numbers from the old counter. The oracle checked only the new.

**Fix.** If the epochs differ, the numbers are given back and the transaction takes the plain path.

**Test.** `a_number_of_an_altered_sequence_does_not_commit_under_the_new_definition`, in `testing/sim/tests/rules/backdating.rs`. It catches `gather-again-in-another-epoch`.
