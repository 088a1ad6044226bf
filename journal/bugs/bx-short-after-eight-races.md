# Bx. At READ COMMITTED, a locking audit came out short once it had lost eight races, or if it named one key

Status: mended

**How it showed.** Two clients kept replacing two of six accounts with new ones. Of 67 sums over `SELECT ... FOR SHARE`, 52 were short.
And `WHERE id = 1 FOR UPDATE` gave no row if the commit that it waited for had deleted that row and inserted it again. PostgreSQL does both, but our promise is stronger.

**Cause.** [A gap](bx-deleted-and-inserted-elsewhere.md) was only ever suspected, so a statement gave up on it after eight runs. A lone key was not looked into, to save time.

**Fix.** From its ninth run a statement looks for the gap itself: a row that one of those commits left where it searched, and that meets the filter of that search (`MixedRead::has_gap`).
If there is one it begins again, up to its 65th run. Two things help it to win (`sql/src/execute/judged.rs`). A query that only locks keeps its locks
from one such run to the next, so it has to get ahead of each writer only once. And the locks that are taken before a new snapshot include the keys that were found missing, so it cannot keep losing to
a row that is replaced under the same key. A lone key is no longer an exception. [Some statements are still not covered](bx-rows-left-out-of-a-locking-read.md), among them one that loses every time.

At first such a one ran 257 times and then got `40001`. That starved it: when 32 clients each locked one parent's children and replaced them, one statement did not end in the 45 s of the trial.
Nor, in 70 s, did one that locked a queue of 5,000 jobs beside its workers. So it now settles for PostgreSQL's answer, and those two took up to 6 s and 29 s on a busy machine. Beside the first two clients, none of 212 sums was short.

**Test.** `torn_reads::a_locking_audit_outlasts_many_races_with_new_rows_and_never_starves`, and the next three.

**Cost.** At READ COMMITTED, a lock on one key that has no row takes two more round trips. Beside writers that keep giving its rows new keys, a locking clause that reaches no `LIMIT` may run 65 times, or
until its later runs have locked 20,000 rows, and holds up those writers meanwhile. Beside six that never paused, an audit took up to 1.6 s, where a short one had taken 0.5 s.
One that locked 5,000 jobs in order, beside four workers that kept adding more, took 45 s on a very busy machine, where a single run had taken up to 2.6 s.
A condition that an index entry or a join decides is not tried on the new row, so such a row counts as a gap.
