# Dx. A dump cast a `bigint[]` beside an `int[]` to the narrower type

Status: mended

**How it showed.** `CHECK (0 < ALL (coalesce(narrow, wide)))` was dumped with `(wide)::integer[]`. The restore got `integer out of range`, and the table came back empty. So it was with `least`, and in generated columns.

**Found by.** A tester of dumps, who had not written the code.

**Cause.** Widening an integer takes no operation, so the printer works out the operands' common type itself. It widened integers, but not arrays of them.

**Fix.** It compares the types of the elements (`system/src/deparse/typing.rs`). That mends the definitions that are stored already, too.

**Test.** `tools::rare_expressions_mean_the_same_once_they_are_restored` in `crates/ledgerline/tests/cluster`.
