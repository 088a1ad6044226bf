# EX. The detail of a constraint's error ran its coordinator out of memory

Status: mended

**How it showed.** An INSERT that broke a CHECK, with `array_fill(1e-16383, ARRAY[200000])` in another column, took the
coordinator past 2 GiB. A duplicate key with 200 very long numbers held its thread for 2 s.

**Cause.** The whole value was printed, 3 GB of it, before its first 64 bytes were taken. Printing an array, and encoding a key or
a row, never paused.

**Fix.** Printing stops once there is enough to show. Wherever an array or a record is printed, and wherever a wide value is
encoded, the statement can now pause, and so be stopped.

**Test.** `heavy::an_error_prints_only_the_beginning_of_a_value_whose_text_is_huge`.
