# A transaction that had lost a lock was still declined for what its rival did

Status: mended

**Found by.** A tester of the core, who was trying [an earlier fix](jx-duplicate-after-a-lost-lock.md).

**How it showed.** A client held an advisory lock and had read a balance of 100. Its coordinator froze, a rival took the lock and the money, and the client's
routine raised "insufficient funds" in place of `40001` or `08006`. Nothing wrong was stored.

**Cause.** Only five classes of error were checked against the transaction's locks, and a routine may raise any. The session's locks were not checked at all.

**Fix.** Every refusal is checked, but for the classes of connections, transactions, resources, waits and faults. So are the session's locks.

**Test.** `retries::a_decline_with_any_code_gives_way_to_the_loss_of_any_lock`.

**Cost.** One more round trip before such an error, if any lock is held.
