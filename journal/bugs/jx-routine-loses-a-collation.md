# A routine loses its argument's collation

Status: mended

**Found by.** A tester of clients.

**How it showed.** In a `C.UTF-8` database, with `'é'` in a column that is `COLLATE "C"`, `upper(name)` gives `é`, and a function that returns `upper($1)` gives `É`. PostgreSQL gives `é` for both.

**Cause.** `ValueType` in `binder/src/routine/types.rs` has no collation, so parameters and variables get the database's.

**Fix.** From version 7 a call carries its arguments' collation, and its variables take that. It does so only if the locale differs from the database's, so that other stored calls stay as they are.

**Test.** `tests/sql/postgres/routine_calls.slt`.
