# limits-1. The deadlock detector starved the oracles, and the whole cluster stopped

Status: mended

**Found by.** A tester of limits.

**How it showed.** With no fault, a chain of 2,000 lock waits made writers of other tables wait 11 s, and cost the first holder its locks (limits-1a).
One open batch `UPDATE` with 8,000 sessions behind it on 128 shards did the same (limits-1b).

**Cause.** The detector ran on each oracle's one serving thread. At every report it rebuilt an index of all shards' waits, and then searched afresh from each of the
reporter's waiters. Each leader reported to all three oracles 40 times a second, without awaiting the last answer. So timestamps and decisions queued behind work
that grew as shards times waiters, or as the square of a chain. No holder could commit, so the waits stayed.

**Fix.** The serving thread only keeps each reporter's newest report. Another thread searches them once a tick, in linear time, and a leader has one report in flight
to each detector. None of this waits for cluster version 9. See [the decision](../linear-deadlock-search.md).

**Cost.** A verdict comes up to a tick of 4 ms later, and a deadlock across shards needs two verdicts. A lost report holds up that one detector for 1 s.

**Test.** `crates/txn/shard/src/deadlock/tests.rs` compares the search with the plain one, and counts its work on 20,000 waiters.
`tests/known-bugs/cases/crowds.py` has the two cases on real processes.
