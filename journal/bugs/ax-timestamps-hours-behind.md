# AX. After a night without power, timestamps were hours behind the clock for days

Status: mended

**How it showed.** A cluster was stopped for twelve hours. Its timestamps then ran eleven hours late, and gained six minutes an hour. `SET TRANSACTION SNAPSHOT` with a recent time got `22023`, and
with a time during the outage showed rows that were committed after it. A change of primary in a cluster that had been idle for over an hour did the same.

**Cause.** A new primary follows its wall clock for at most an hour past the last ceiling, in case that clock has been stepped. An idle primary logged no ceiling.

**Fix.** A primary whose clock is further ahead asks the other oracles for theirs, and follows it if every one answers and agrees. An idle primary logs a ceiling every twenty minutes (`oracle/src/primary.rs`).
If an oracle is missing after a long outage, timestamps catch up at the first change of primary at which none is.

An oracle that goes on from its last copy now also starts above every shard's cutoff, which may be later than its last commit or lease.

**Test.** `crates/node/tests/stories/clocks.rs`, with the planted bugs `ask-no-other-clock` and `let-an-idle-ceiling-age`.

**Cost.** A primary whose clock is over an hour ahead of the ceiling serves up to 200 ms later. If all the oracles' clocks are wrong alike, timestamps follow them. There is a new request, `WallClock`.
