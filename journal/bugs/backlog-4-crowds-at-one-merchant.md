# A whole pool at one merchant can still stay slow

Status: open

**Found by** the sweep, `bench/hiccups`.

**How it showed.** With 12,000 connections at one merchant, `pipelined` kept 8% of its peak under an overload, and 3% in a closed loop. On another machine it kept its rate, where 0.5.0 fell to nothing. `guarded`, which holds the row over a round trip to its client, kept 31 to 40%, and did not recover from a stall.

**Cause.** Not traced. In 0.5.0 the additions waited at the shard for over a second, and then took the plain route. Neither additions nor transactions that come in pieces wait at a door.

**Fix.** None yet. A door for additions must let hundreds in, since they share their turns. These runs preceded the change by which a shard walks a queue only when someone in it might be served.

**Cost.** None.

**Test.** `a_whole_pool_that_pays_one_merchant_keeps_the_rate_of_a_few` in `tests/known-bugs/cases/backlogs.py`, which does not fail every time.
