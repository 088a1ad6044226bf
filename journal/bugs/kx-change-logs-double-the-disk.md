# Change logs doubled the room that published rows take

Status: mended for updates, and for rows that compress

**Found by** the case of [K5](k5-feed-consumers-fill-the-disks.md), once change logs had landed. No release has it.

**How it showed.** With a slot open, 270 MB of rows no longer fitted on disks of 1 GiB. Inserts got `53100` until the case timed out.

**Cause.** A [change log](../change-log.md) repeats each new row, and an update's old one too. The store compresses nothing in its first levels.

**Fix.** Pieces of 512 bytes or more are compressed with LZ4. The case's rows repeat 128 bytes eight times, so they gain much. An update's two rows take the room of one, whatever is in them.
**An insert or a delete of rows that do not compress is still stored a second time**, until the horizon passes it. So is it in PostgreSQL's WAL, while a slot needs that.

Logging such a row by its key would avoid that, and was not built. The stored version is what the transaction left, and by then an addition, a rewrite or an unlogged write may have changed it.

**Cost.** The coordinator compresses each piece, and a feed decompresses it.

**Test.** `feeds::a_log_is_stored_compressed_and_is_read_whole`.
