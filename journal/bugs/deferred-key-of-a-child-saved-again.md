# A child that is saved again is checked at its first write's turn

Status: open

**Found by** a tester of connectors. 0.4.0 has it too.

**How it shows.** A transaction inserts a child with a deferred key, queues a deferred trigger that makes the parent, and updates another column of the child. Its commit gets `23503`.
PostgreSQL skips the check of the superseded row, and checks the new one after the trigger.

**Cause.** A deferred check knows only the key's values, and no row. So it keeps [its statement's turn](deferred-key-before-earlier-trigger.md), and an update that leaves the key alone queues nothing.

**Fix.** None has been tried. Checking every key after all the triggers would let this through, and others that PostgreSQL refuses.

**Test.** `a_child_that_is_saved_again_…` is expected to fail.
