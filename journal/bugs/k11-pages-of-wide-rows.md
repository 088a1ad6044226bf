# K11. A table of wide rows could not be counted on a slow disk

Status: mended

**Found by.** A tester of 0.4.0.

**How it showed.** A count that needed 14 s of reading got `40001`, every time.

**Cause.** A page was bounded by rows and by what it gave, but not by what it passed. It outlasted its timeout, and began again from the same key.

**Fix.** A page of a scan, an export, an undo or a write's preview ends once it has passed 16 MiB.

**Test.** `testing/sim/tests/rules/pages.rs`, and the case `a_table_of_wide_rows_can_be_counted_on_a_slow_disk`.

**Cost.** One more round trip for each 16 MiB that a shard passes.
