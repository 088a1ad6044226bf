# Two transactions of a feed could have one xid

Status: mended

**Found by** reading what the manual admitted.

**How it showed.** Among some 77,000 transactions, two were as likely as not to share one.

**Cause.** An `xid` was the low 32 bits of a timestamp in nanoseconds.

**Fix.** It is the number of the transaction's [change log](../change-log.md), from blocks of one counter (`coordinator/src/log_numbers.rs`). A counter in each slot was rejected, since two slots, or two readings of one, would disagree. If the counter's shard is away for over 500 ms, logs are numbered at random so that commits go on, and may then repeat as before.

**Cost.** One draw for every 4,096 such commits of a thread.

**Test.** `feeds::commits_that_are_decided_together_have_rising_lsns_and_counted_xids`.
