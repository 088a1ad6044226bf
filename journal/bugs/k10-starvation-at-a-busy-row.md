# K10. Four kinds of write starved at a busy row

Status: mended

**Found by.** A tester of races.

**How it showed.** Beside a few clients that kept a row busy, these took 10 s and got `40001`: an upsert, `DO NOTHING`, a parent's change of key, and
a whole transaction with `LOCK`. `DO NOTHING` also counted as a read of the row's balance.

**Cause.** Each let go of the row between losing a race and trying again. An upsert kept no lock while its snapshot moved. A retry took over only the
lock that it asked for first. A retry's gate was put up by a transaction that waited for the first run to expire.

**Fix.** An upsert keeps its lock. A retry inherits its first run's strongest lock on the row, and a gate's transaction inherits as its session's
would. `DO NOTHING` must hold no lock, so once its snapshot has moved it goes by that snapshot, if the row is there both then and now. At the default
level it reads no column of the row. A first plan did that for every claim that takes no lock, but an upsert follows a unique index's entry to its
row, and could then have updated the wrong one.

**Test.** `testing/sim/tests/waits/busy_rows.rs`. `refreshes::one_that_has_read_a_changed_row_in_any_way_fails` demanded the needless `40001` of `DO
NOTHING`. That demand is now made at REPEATABLE READ, and of a `DO NOTHING` that is followed by a read.

**Cost.** A retry that goes another way than its first run may keep a stronger lock than it needs.
