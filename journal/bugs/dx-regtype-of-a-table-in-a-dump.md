# Dx. A dump did not restore if a view or a default named a table as a `regtype`

Status: mended

**How it showed.** A view with `'t'::regtype` could come before `t` in a dump. So could a default with that, or with `'{t}'::regclass[]`, whose names also lacked their schema.

**Found by.** A tester of the operator's tools, who had not written the code.

**Cause.** The OID of the type of a table's rows, or of an array type, is not that of any object, so no dependency was recorded. Nor were the elements of a constant array looked at.

**Fix.** Such a type counts as a use of the table, view or enum that it comes with. An array's elements count too, and are printed as lone ones are.

**Test.** `tools::rare_expressions_mean_the_same_once_they_are_restored` in `crates/ledgerline/tests/cluster`.

**Cost.** What is so named can be dropped only with `CASCADE`, even from an array, where PostgreSQL notices nothing, and cannot be renamed while a view names it. A view that is stored already must be made again.
