# Dx. `COPY ... HEADER` loaded no rows, and succeeded, if lines ended with a carriage return alone

Status: mended

**How it showed.** Some spreadsheets write such files. The answer was `COPY 0`. Without a header the same data was refused. In CSV, a last line `\.` with no end of line was also dropped.

**Cause.** Only a newline ended a line, so the whole file was taken for its header, which is skipped unread.

**Fix.** As in PostgreSQL, the first line decides how lines end, and in CSV the end marker needs its end of line.

**Test.** Two in `postgres/src/copy/tests.rs`, each with the data whole and a byte at a time.
