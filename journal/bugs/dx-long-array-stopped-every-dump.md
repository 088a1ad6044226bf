# Dx. One stored array of a million elements made `SELECT *` and every dump fail

Status: mended

**How it showed.** A row with `array_fill(7, ARRAY[1100000])` was accepted. Then `SELECT *`, `COPY TO` and `pg_dump` got `what is selected from one row is too big`.
A `jsonb` did the same.

**Found by.** A tester of the operator's tools, who had not written the code.

**Cause.** A write was bounded by its row's encoded size, but a scan's reply by its size in memory, where each element takes 32 bytes.
Three more kinds of row could be written and never dumped: one that takes over 160 MiB of memory, one with so many tiny numbers that its text
takes gigabytes, and one with so many huge numbers that printing them is too costly. And a scan kept a page from every shard at once, so on 48 shards
a table's worth of smaller arrays took a coordinator to 1.6 GB, and failed.

**Fix.** A reply is bounded by its encoded size. A write of any of those three kinds of row is refused. A scan keeps at most 128 MiB of wide pages waiting for its
reader: it drops any other, and asks for it again when there is room. A scan in the order of the key needs a row from every shard, and gets `53200` if that is too much.

**Test.** `tools::a_row_that_takes_far_more_room_in_memory_is_dumped` in `crates/ledgerline/tests/cluster`,
`heavy::a_scan_keeps_only_a_few_wide_pages_waiting_however_many_shards_it_reads` in `crates/sim/tests/rules`, and those of `crates/value/src/row/limits.rs`.
The refusal of rows with many tiny numbers was undone, and they are [open](dx-dumps-that-do-not-restore.md).

**Cost.** Those three kinds of row get `54000`, and one that is stored already must be made smaller before it can be dumped. A write of a row of over 8 KiB walks its arrays,
and one with over 5 MiB of arrays and `jsonb` decodes them once more. A scan of rows of over 4 MiB on many shards may read each twice.
