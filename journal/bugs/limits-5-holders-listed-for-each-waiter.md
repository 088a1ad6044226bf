# limits-5. A crowd that waited for a shared row cost its holders their locks

Status: mended

**Found by.** A tester of limits.

**How it showed.** 2,500 open inserts shared a parent row, which 2,500 other sessions wanted `FOR UPDATE`. With no fault, every insert got `40001`.

**Cause.** The leader listed up to 256 holders for every waiter, and encoded that for each oracle, 40 times a second. Its thread was saturated, and it was deposed.
Each waiter that deferred to others also walked its whole queue at each report, and so did each new waiter once.

**Fix.** Waiters that wait for the same reason form one group, whose holders are worked out and listed once. The new message waits for cluster version 9. Until then
the old one is made from the groups, with one in flight to each detector. A queue is walked once for each report or sweep.

That was enough for 2,500 of each, but 9,750 of each still lost their locks. Every sharer that ended, and every waiter that was turned away, walked the whole queue to see
who could be served. And every renewal of a statement's precedence walked all of the shard's transactions. So a queue counts the modes that are wanted, and is not walked while
the holders keep out all of them and no waiter could be an exception. Those who wait behind a keeper are listed under it.

A group names all of its holders. Before, a deadlock through the 257th sharer of a row was not found until others had ended.

**Cost.** A new message, `Waits`, beside `WaitsV8`. A lock takes 24 bytes more.

**Test.** `many_who_wait_for_a_row_that_many_share_cost_nobody_their_locks` in `tests/known-bugs/cases/crowds.py`;
`locks::a_deadlock_through_the_last_of_300_sharers_is_broken_within_200_ms`; `locks::a_sharer_that_upgrades_waits_for_the_others_and_not_for_itself`.
