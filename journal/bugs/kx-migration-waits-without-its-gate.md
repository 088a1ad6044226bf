# A migration that had lost its lock waited for a lull among its table's writers

Status: mended

**Found by.** The check of promises, with seed 336596, as its slow requests were traced.

**How it showed.** An `ALTER TABLE` began just before two nodes were choked, and took 47 s. `ledgerline.lock_waits` showed it waiting for writers that had begun 40 s after it.

**Cause.** Its lock on the table's definition was lost in the fault, so a writer took its gate away. It went on waiting until the table had no writer, which at a busy table may be never.
The record does not show the loss itself, but a story of it gives the same wait.

**Fix.** Each second, such a wait confirms its own locks (`coordinator/src/outwait.rs`). If they are lost the transaction is retried, and puts up a new gate.

**Test.** `retries::a_migration_that_has_lost_its_gate_does_not_wait_for_a_lull`, which catches the planted `outwait-without-a-gate`.

**Cost.** One message a second to each shard at which a waiting migration has locks.
