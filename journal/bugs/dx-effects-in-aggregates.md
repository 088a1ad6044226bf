# Dx. A volatile argument of an aggregate was run for each grouping set, and for rows that a window's FILTER rejects

Status: mended

**How it showed.** Under `ROLLUP`, the total of `sum(random())` was not the sum of its parts, and a key that drew from a sequence differed between
sets. Over a window, `sum(6 / (SELECT a)) FILTER (WHERE a <> 0)` got `22012`, and `nextval` was drawn for the rejected rows.

**Cause.** Each row is repeated for each set before the keys and arguments are computed. A window computed beforehand whatever only a
coordinator can, without regard to the filter.

**Fix.** Whatever has effects is computed before the row is repeated. Windows heed the filter as grouping does.

**Test.** `tests/sql/postgres/effects_in_aggregates.slt`.
