# AX. Appends for a learner that had left still took their turns at the throttle

Status: mended

**How it showed.** By reading the fix of [the repeats](ax-repeats-book-the-throttle.md). After a move was called off, or its leader was deposed, up to 32 waiting appends were still sent,
and held up the node's other copies. An append that was replaced while it waited also took with it the allowance that lets a learner keep pace with a busy log.

**Cause.** The task that sends them owned their queue, and the allowance was spent as they joined it.

**Fix.** The queue ends with the leader's record of that learner, and the allowance is spent as an append leaves it (`replica/src/group/teach.rs`).

**Test.** `moves::the_lessons_of_a_move_that_is_called_off_take_no_further_turns_at_the_throttle` and
`a_lesson_that_is_replaced_while_it_waits_spends_none_of_the_allowance`, in `replica`.
