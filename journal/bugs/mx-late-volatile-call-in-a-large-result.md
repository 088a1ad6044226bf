# READ COMMITTED gave 54000 for a volatile call late in a large result

Status: mended

**Found by.** A reader of 0.4.0's manual, which listed it against the promise that this level needs no retry.

**How it showed.** A locking statement that first called a volatile function after 38 MiB of its result always failed.

**Cause.** By then its rows had been dropped, to be made again by a second run, which the call ruled out.

**Fix.** A run that might call one spools those rows to temporary files, and sends them from there if it does. To stream from the start instead would have given `40001` to statements that never make the call.

**Test.** `one_snapshot.rs` demanded the error. It now demands every row, and one call.

**Cost.** A write with so large a `RETURNING`, or such a query with a volatile function, takes temporary space while there is any.
