# JX. A row variable read the wrong field after a column was dropped

Status: mended

**Who found it.** A review of the code listed it as a lead, and a tester of clients showed it.

**How it showed.** A running payroll paid gross for net, with no error, after another session had dropped a column that it never named.

**Cause.** A row holds its fields by place, and each statement of a routine is planned in the catalog of its own time.

**Fix.** A variable that holds rows remembers the catalog in which it got them. A statement from another catalog is given the value column by column (`catalog/src/reshape.rs`), and so is the routine's caller. A column whose type has changed gets `42804`.
Matching fields by name needs no catalog, but cannot tell a rename from a drop and an addition.

**Cost.** A copy of the row for each use after the catalog has changed. Such a variable keeps its catalog alive. It gets `42804` even where the statement does not read the converted field.

**Test.** `tests/sql/postgres/reshaped_rows.slt`.
