# EX. Several costly statements kept their thread from its sockets for seconds

Status: mended

**How it showed.** Beside a hundred inserts of 15 MB, `SELECT 1` on the same coordinator waited 3 s, and an update 7 s.

**Cause.** Statements that give way take turns, and the thread was meant to read its sockets and timers between any two. It did so only
if the next was already waiting for the end of the turn. But that one had only just been woken, so the thread went on until its runtime
looked of its own accord, after 1,024 polls: some 150 slices. On a large idle machine a busy thread polls anyway, which hid this.

**Fix.** A turn that ends a millisecond or more after the last look is always followed by one (`host/src/turn.rs`).

**Test.** `host::timers_are_heeded_between_the_slices_of_tasks_that_take_turns`.

**Cost.** At most one more system call a millisecond.
