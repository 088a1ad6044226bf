# Dx. Wrong answers from `avg`, POSIX zones and `to_timestamp`, for rare arguments

Status: mended

**How it showed.** `avg` of `-0` was `-0`. A zone such as `EST5EDT,M3.2.0,M11.1.0` had no summer before 1600. `to_date('Dec 1944', 'MonTH YYYY')` was in 944.
`SSSSS` before another number read four digits, `CC` was ignored beside `IY`, and a day of the year with no year fell in 1 BC.

**Cause.** Each was a case of its own: the total did not start from zero; all early instants were taken for the first of 1600; and the reader of pictures skipped a suffix
after any field, and lacked three of PostgreSQL's rules.

**Fix.** Each follows PostgreSQL. Early instants are moved by whole cycles of the calendar, as late ones were.

**Test.** `tests/sql/postgres/rare_arguments.slt`.
