# B23. Locking a million rows blocked rows that were not locked

Status: mended

**How it showed.** Another session waited for the one row that had been left out, and `SKIP LOCKED` failed with `55P03`.

**Cause.** Past 900,000 keys the hashes were dropped, and the blanket barred its whole range.

**Fix.** The hashes are always kept. At first they stayed in memory, and a transaction whose hashes found no room failed
with `53200`; [now they spill](bx-locks-fill-a-node.md). A fixed limit of 900,000 would have failed ordinary
large updates and loads, which lock their rows and their parents. The simulator no longer excuses a wait or a deadlock
over rows that were not named.

**Test.** `range_locks::a_transaction_may_lock_more_rows_than_even_their_hashes_have_room_for`, beside the two stories
that show that the rows in between stay free.

**Cost.** The hashes are encoded differently in a bequest.
