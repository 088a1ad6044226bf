# K9. A wave invented deadlocks, and outlived its members

Status: mended

**Found by.** A tester of the design.

**How it showed.** Transactions that each locked one row gave a client that locked two `40P01`, in 171 of 194 rounds. After every member of a wave had
timed out, a row stayed locked for 7 s.

**Cause.** A wave's proxy locks the rows of several transactions, and held one while it queued for the next. It is no session's, so no timeout ended
it.

**Fix.** A proxy waits for a running transaction only while it holds nothing. If a later row is taken, it lets go of all, and begins again with that
row. It still waits for a holder that is committing, which waits for no lock. It gives up once all its members have gone.

**Test.** `testing/sim/tests/waits/busy_rows.rs`: the two stories of waves.

**Cost.** With several crowded rows, a proxy may queue more than once. After 8 s its members take their locks in the ordinary way, as before.

**Model.** `testing/model/src/stand_ins.rs`, which was written after the fix.
