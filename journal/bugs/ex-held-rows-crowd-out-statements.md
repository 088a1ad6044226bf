# EX. Rows that READ COMMITTED held back left no memory for statements

Status: mended

**How it showed.** 150 sessions each ran a join `FOR SHARE` with 10 MB of results, and 90 of them got `53200`. None had before
[rows were held back](bx-too-late-to-begin-again.md).

**Cause.** Each statement could hold back 38 MiB, until all the memory for clients was taken. Holding is optional, but the joins and sorts
that then found no room were not.

**Fix.** All the rows that are held back may take a quarter of that memory, with a reserve for small results (`sql/src/session/restart.rs`).
A statement that finds no room sends its rows on.

**Test.** `heavy::rows_that_are_held_back_in_case_of_a_restart_leave_memory_for_a_sort`.

**Cost.** Such a statement cannot begin again, so it gets `40001` in the races that would call for that.
