# EX. Scans of rows with long arrays stall their coordinator, or run out of memory

Status: mended

**How it showed.** A table on 48 shards had 60 rows, each with an array of a million elements, which is stored in 1 MB. During a dump, `SELECT 1` at the same coordinator waited 2 to 3 s. With larger arrays it waited 11 s, and some other transactions got `40001`.
At the restore, `ADD PRIMARY KEY` got `40001`, which left the table with its rows and no key. With 100 such rows, `CREATE INDEX` on another column got `53200`, and so did `SELECT * ... ORDER BY id LIMIT 1`. No answer was wrong.
With arrays of 100,000 elements, the longest wait was 0.27 s and the key was restored.

**Found by.** A tester of dumps, who had not written the code.

**Cause.** A reply was decoded in one step on the serving thread, and replies are paced only by their encoded size, though an array then grows some thirty times. A stalled coordinator does not renew its locks.
A scan in the order of the key held a decoded row from every shard, and an index's build is such a scan. [An earlier fix](dx-long-array-stopped-every-dump.md) bounded only the pages that wait for an unordered reader.

**Fix.** A shard's reply that costs more than a slice to decode is decoded off the thread, two at a time (`rpc/src/replies.rs`). While a wide row waits to be merged, its arrays, records and documents are kept encoded,
and the reader gets such rows one at a time (`coordinator/src/scan/compact.rs`). Beside a scan of eight arrays of two million elements, the thread's processor time during one `SELECT 1` fell from 489 ms to 22, in a debug build.

Having a build read only the columns that it needs was considered and dropped. It does nothing for `ORDER BY`, or for an index on the array. And a build reads each batch's rows again, whole, so its batches must still be sized by whole rows.

**Test.** `stalls::long_arrays_from_many_shards_hold_up_nobody`, `stalls::wide_and_narrow_rows_leave_a_merge_whole_and_in_order`, and `./dev known-bugs long_arrays_on`.

**Cost.** In a scan in key order, a row of over 4 MiB is encoded and decoded once more. A page with over 128 KB of arrays or `jsonb` may waste a millisecond before it moves to another thread. No message changes.
A merge still holds the stored size of a row for each shard, as [the limits](../../docs/reference/limits.md) say.
