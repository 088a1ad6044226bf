# users-8. `max` of an `xid8` got `42883`

Status: mended

**Found by.** A tester who ran the patterns of public programs.

**How it showed.** `SELECT max(writer) FROM outbox` failed.

**Cause.** The list of types that have `min` and `max` lacked `xid8`.

**Fix.** It has it.

**Cost.** None.

**Test.** `tests/sql/postgres/transaction_ids.slt`.
