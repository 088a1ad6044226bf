# shortcuts-7. A batch of wide inserts got 53200

Status: mended

**Found by.** A tester of the shortcuts.

**How it showed.** A loop of 400 inserts that each computed a value of 4 MB got `53200`. The same inserts succeeded one at a time.

**Cause.** A batch works out the rows of up to 512 runs before it sends any, and only the size of their parameters was bounded.

**Fix.** The batch counts what its runs really allocate. Past 16 MiB it is undone, and its statements are run one by one, as for anything else that it cannot handle.
Ending a wave at a size would have missed what a run holds while it waits for a sequence, and the rows that it returns.

**Cost.** Runs that take over 32 KiB each may lose their batching, and up to 16 MiB of their work is done twice.

**Test.** `a_loop_of_wide_inserts_needs_no_more_memory_than_one` in `tests/known-bugs/cases/wide_rows.py`.
