# Each addition kept and logged its own copy of a long default

Status: mended (core-2)

**Found by** a tester of the core, in 0.5.0.

**How it showed.** A table had been given a column with a default of 900 KB. One transaction added 1 to 200 tiny rows, and each data node grew by 390 MiB under `--memory 256MiB`.

**Cause.** An increment holds its mutation's padding, which has the defaults of all added columns. Open additions are bounded in number and not in size.

**Fix.** A mutation whose padding is over 16 KiB locks its row like any other, and is counted like any other.

Keeping only the padding that the newest row lacks would not do, since readers also apply an increment to older versions.

**Cost.** Such a table's additions take turns at a row.

**Test.** `an_addition_locks_its_row_if_an_added_column_has_a_long_default`, in `testing/sim/tests/rules/escrow.rs`.
