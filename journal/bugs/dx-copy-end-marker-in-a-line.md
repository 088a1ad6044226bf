# Dx. `COPY` in text overlooked `\.` in a header, and refused it after the last row's data

Status: mended

**How it showed.** Rows were loaded from behind a header that ended with `\.`, where PostgreSQL's data ends. A last line `1<tab>a\.` got `22P04`. A last `\N\` with no end of line was stored as `N`, and not as a null.

**Cause.** Only a whole line was taken for the marker, and a header was skipped unread.

**Fix.** The marker may end any line, the header too. If data follows such a line the `COPY` fails with `22P04`, where PostgreSQL 15 drops that data in silence.

**Test.** Two in `postgres/src/copy/tests.rs`.
