# Dx. A foreign key that named a column twice got `XX000`, or did not check one of its columns

Status: mended

**How it showed.** The action of `FOREIGN KEY (a, a)` got `XX000`. `FOREIGN KEY (x, y) REFERENCES p (a, a)` was accepted if `p` had a unique index
on `(a, a)`, and `y` could then hold anything.

**Cause.** Both lists were taken to have no repeats.

**Fix.** An action assigns each column once, and a cascade is [then checked](dx-cascade-rounded-back.md). PostgreSQL refuses that action (`42601`).
A parent's column may not be named twice (`42830`), as in PostgreSQL.

**Test.** `tests/sql/ledgerline/cascades.slt` and `tests/sql/postgres/rare_definitions.slt`.
