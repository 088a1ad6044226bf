# EX. Scans of rows with long arrays stall their coordinator, or run out of memory

Status: open

**How it showed.** A table on 48 shards had 60 rows, each with an array of a million elements, which is stored in 1 MB. During a dump, `SELECT 1` at the same coordinator waited 2 to 3 s. With larger arrays it waited 11 s, and some other transactions got `40001`.
At the restore, `ADD PRIMARY KEY` got `40001`, which left the table with its rows and no key. With 100 such rows, `CREATE INDEX` on another column got `53200`, and so did `SELECT * ... ORDER BY id LIMIT 1`. No answer was wrong.
With arrays of 100,000 elements, the longest wait was 0.27 s and the key was restored.

**Found by.** A tester of dumps, who had not written the code.

**Cause.** This is from reading the code. A reply is decoded in one step, and replies are paced only by their encoded size, though an array then grows some thirty times (`rpc/src/link.rs`). A stalled coordinator does not renew its locks.
A scan in the order of the key holds a row from every shard, and an index's build is such a scan, of every column (`sql/src/catalog/rows.rs`).

**What was tried.** [A scan now keeps only 128 MiB of wide pages waiting](dx-long-array-stopped-every-dump.md), but it decodes a page before it drops it. [A build now reads only the columns that it needs](../index-builds.md), and takes 0.1 s on 100 such rows. Decoding with pauses was not attempted.

**Test.** `./dev known-bugs a_scan_of_long_arrays` shows the wait. The errors take many shards and over a gigabyte.

**For users.** Keep arrays to 100,000 elements or so. Dump longer ones through a coordinator of their own, and run again any statement that failed in the restore.
