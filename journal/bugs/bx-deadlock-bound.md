# Bx. A deadlock with waits at three shards could last more than 200 ms

Status: mended

**How it showed.** The documents allowed 210 ms, and had no test. A story that closes a cycle at 153 different moments
and places found one of 201 ms.

**Cause.** A wait is first reported within 100 ms. The cycle is then found by one further report and confirmed by
another, and each came up to 50 ms later.

**Fix.** A shard that has lasting waits reports them every 25 ms, so the timers allow 160 ms.

**Test.** `queues::a_deadlock_at_every_shard_is_broken_within_200_ms_whenever_it_closes`.

**Cost.** Twice as many reports, from shards at which someone has waited for more than 50 ms.
