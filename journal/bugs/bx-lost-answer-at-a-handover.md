# BX. A handover fails a transaction whose large answer was lost on its way

Status: mended

**How it showed.** A transaction locked a wide row, and the shard's answer was lost. Over a second later, before the coordinator had asked again, the shard was handed over. The repeated request
was refused, and the client got `40001`. A rolling restart is to fail no transaction (promise 58). No wrong answer is given, and nothing is lost.

**Cause.** Of the answers that are over a second old, a leader hands on [only the newest 32 MiB](bx-handover-of-large-answers.md) (`shard/src/bequest.rs`). Its successor knows that the write was made, and not what it answered.
So it takes a broken connection, more than 32 MiB of such answers at one shard, and a handover, all together.

**What was tried.** To hand on every answer made the handover outlast its time, and failed every transaction at the shard. The answer cannot be worked out again, since it may hold rows as they were before the write.

**Fix.** [Keep-alives acknowledge large answers](../transaction-state.md#answers). A shard drops those, and hands over all others.

**Test.** `spills::but_not_one_that_was_lost_however_long_ago` and the three after it, in `sim`.
