# C10. An ALTER SEQUENCE that changed nothing locked nothing

Status: mended

**How it showed.** Applications reserve a block of numbers with ALTER SEQUENCE, `nextval` and `setval`. Another session was
given a number inside that block.

**Cause.** Locks follow from the difference between two catalogs, and there was none. A draw that did wait kept the number
from before its wait.

**Fix.** The statement always gives the sequence a new counter ([C8](c8-draw-under-an-old-definition.md)). That is a
difference, and a draw that has waited is made again.

**Test.** `an_alter_that_changes_nothing_still_reserves_a_block_of_numbers`, in `crates/sim/tests/waits/sequences.rs`.
