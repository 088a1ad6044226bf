# Dx. `format_type`, `json_to_record`, `tableoid`, keys of arrays and whole rows in views differed in rare forms

Status: mended

**How it showed.** `format_type` gave `character(0)` and `numeric(-1,-1)` for modifiers too small to mean anything, and `text` for PostgreSQL's `text(3)`. `json_to_record` left `"\u0041"` in a `json` column, where PostgreSQL writes `"A"`. `SELECT y.tableoid FROM t x, t y GROUP BY x.tableoid` was accepted, and so was a foreign key from `integer[]` to `bigint[]`. A view with a table's whole row as a column got `42P16`, although it is missing SQL.

**Found by.** Comparison with PostgreSQL 15.

**Cause.** Each was a case that had been overlooked. `tableoid` is bound as a constant, and so needed no grouping.

**Fix.** The first four do as PostgreSQL does, with `42803` and `42804`. The view gets `0A000`.

**Test.** `tests/sql/postgres/rare_results.slt` and `tests/sql/ledgerline/refusals.slt`.

**Cost.** A view with an ungrouped `tableoid` must be replaced. An existing foreign key between unlike arrays goes on working, but gets `42804` when a dump is restored, or when a column of either table changes its type.
