# Dx. The rows that OFFSET passed over drew nothing

Status: mended

**How it showed.** `SELECT nextval(..) .. ORDER BY .. OFFSET 3` began with the first number, where PostgreSQL gives the fourth.

**Cause.** After a sort, a volatile output was worked out only for the rows that were shown.

**Fix.** With an OFFSET it is worked out below the limit.

**Test.** `tests/sql/postgres/order_of_effects.slt`.
