# M6. An AFTER ROW trigger limits an `UPDATE` to about 200 MB

Status: mended

**Found by** a tester of heavy use.

**How it showed.** `53200`, though the manual says that `UPDATE` streams.

**Cause.** Each firing keeps its old and new row in memory until the statement ends.

**Fix.** Past 14 MiB, firings go to a temporary file, and are merged back by their places. Transition tables, deferrable triggers and rows that change their key or partition are still held in memory.

**Test.** The case `an_after_trigger_lets_a_large_update_through`.
