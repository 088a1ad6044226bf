# M6. An AFTER ROW trigger limits an `UPDATE` to about 200 MB

Status: open

**Found by** a tester of heavy use.

**How it shows.** `53200`, though the manual says that `UPDATE` streams.

**Cause.** Each firing keeps its old and new row in memory until the statement ends.

**Fix.** None has been tried yet. The queue could go to a temporary file.

**Test.** The case `an_after_trigger_lets_a_large_update_through` is expected to fail.
