# Bx. At READ COMMITTED, two copies of one request could give way to each other for as long as their row was hot

Status: mended

**How it showed.** A statement inserted an idempotency key in `WITH`, updated a hot row, and read another that the same writers changed. Two clients sent it with one key, and neither finished until the writers stopped.
Every other writer of the row was held up too. PostgreSQL answers both at once.

**Cause.** One had begun again twice, and so took the row ahead of its snapshot. It then waited for the key, which the other had inserted, and [gave way](bx-deadlock-over-locks-taken-again.md) in that deadlock.
It queued for the key at once, and got it as soon as the other began again. Then their parts were reversed.

**Fix.** A statement that has given way stands back for about 200 ms, which lets its rival finish (`sql/src/session/restart.rs`).

**Test.** `torn_reads::two_that_insert_one_key_do_not_give_way_to_each_other_for_ever`.

**Cost.** That pause. The first deadlock still holds the row up for up to 200 ms.
