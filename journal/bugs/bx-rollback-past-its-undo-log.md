# BX. `ROLLBACK TO` fails with 54000 once there is more than 32 MiB to undo at one shard

Status: mended

**How it showed.** A transaction inserted 200 rows of 20 KB at one shard, and changed them all ten times under savepoints. `ROLLBACK TO` failed, and the whole transaction had to be rolled back.
Under a savepoint an error is to undo only what came since (promise 27). No wrong answer is given.

**Cause.** A shard notes what the transaction held before each change, and forgets those notes once they pass 32 MiB, or sooner if its node is short of memory (`shard/src/journal.rs`). That is some 250,000 changes.
A note also holds the row if the transaction had written it before, so far fewer such changes to wide rows are enough. Nothing is noted, and any amount can be undone, if the transaction had done nothing at that shard before the savepoint.

**What was weighed.** Notes can now [spill to the store](bx-journal-forgotten-at-a-handover.md), so the bound could in principle go. But a write that turns a transaction's additions into a row reads all of its notes back
into memory, and the bound is all that limits that. To lift it would trade a clear error for a way to exhaust a data node, so it was left.

**Fix.** [Notes no longer change](../undo-and-cursors.md), so only a rollback reads them back, a lot at a time. The bound is gone.

**Test.** `spills::a_rollback_undoes_any_amount_and_memory_holds_little_of_it`, in `sim`.
