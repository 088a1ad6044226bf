# Dx. `GROUPING((SELECT ...))` got `42803` although `GROUP BY` had the same subquery

Status: mended

**How it showed.** `SELECT grouping((SELECT id)) FROM t GROUP BY ROLLUP ((SELECT id))` was refused.

**Cause.** The arguments of `GROUPING` were bound as those of an aggregate, in which a subquery is never the same as another.

**Fix.** They are bound as keys.

**Test.** `tests/sql/postgres/constant_keys.slt`.
