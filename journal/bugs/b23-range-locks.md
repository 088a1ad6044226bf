# B23. Locking a million rows blocked rows that were not locked

Status: mended

**How it showed.** Another session waited for the one row that had been left out, and `SKIP LOCKED` failed with `55P03`.

**Cause.** Past 900,000 keys the hashes were dropped, and the blanket barred its whole range.

**Fix.** The hashes are always kept, at about 16 bytes each, and count towards the node's bound on locked rows. A
transaction whose hashes find no room there fails with `53200`. A fixed limit of 900,000 would have failed ordinary
large updates and loads, which lock their rows and their parents. The simulator no longer excuses a wait or a deadlock
over rows that were not named.

**Test.** `range_locks::a_transaction_whose_locks_find_no_room_at_all_fails_and_nobody_else`, beside the two stories
that show that the rows in between stay free.

**Cost.** With 1 GiB of memory, one transaction can lock about 25 million rows on one data node. The hashes are encoded
differently in a bequest.
