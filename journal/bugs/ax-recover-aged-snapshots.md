# AX. After the oracle was recovered, snapshots were called too old up to a minute early

Status: mended

**How it showed.** `SET TRANSACTION SNAPSHOT` with a timestamp from within the retention got `72000`, if the last oracle had also been restarted. The check of the promises had an allowance for it.

**Cause.** An oracle that goes on from its last copy starts a minute ahead. A reckoner discounts such a leap, but only if it had heard a timestamp from before. One that had just started took the
minute for time gone by.

**Fix.** A reckoner compares the first timestamp that it hears with its own wall clock, and counts any lead as a leap (`shard/src/history/leaps.rs`). The check no longer allows an early `72000` after `recover`.
It [still does](ax-clocks-set-forward-age-history.md) after wall clocks are set forward while the oracles restart, which no node can tell from an outage of that length.

**Test.** `clocks::the_leap_of_an_oracle_that_restarts_and_is_recovered_ages_no_snapshot`, with the planted bug `miss-a-leap-before-the-start`.

**Cost.** An oracle that starts with its clock behind keeps history for that much longer, but for no more than one further retention.
