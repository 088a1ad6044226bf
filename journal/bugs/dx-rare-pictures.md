# Dx. `to_date` gave another day for an ISO weekday of 0, or a negative year of a century

Status: mended

**How it showed.** `to_date('2020 12 0', 'IYYY IW ID')` gave the Monday, where PostgreSQL gives the Sunday. A weekday over 7 ran into later weeks, a negative `Y` beside `CC` gave another century, and `FF3 US` was not rounded. Fields that are run together can give such numbers unasked.

**Found by.** Comparison with PostgreSQL 15.

**Cause.** PostgreSQL does not check the range of these fields, and Ledgerline's arithmetic differed outside it.

**Fix.** The weekday and the year are worked out as in PostgreSQL. A fraction that it would round is refused with `0A000`. Of 23,824 random pictures and texts, none then gave another value.

**Test.** `tests/sql/postgres/rare_results.slt` and `tests/sql/ledgerline/refusals.slt`.
