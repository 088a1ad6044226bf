# A routine loses its argument's collation

Status: open

**Found by.** A tester of clients.

**How it showed.** In a `C.UTF-8` database, with `'é'` in a column that is `COLLATE "C"`, `upper(name)` gives `é`, and a function that returns `upper($1)` gives `É`. PostgreSQL gives `é` for both.

**Cause.** `ValueType` in `binder/src/routine/types.rs` has no collation, so parameters and variables get the database's.

**What was tried.** No fix. A call would have to carry its collation, also where an index stores it, and a body would be bound once for each collation.

**Test.** `./dev known-bugs a_routine_takes`.

**For users.** Write `COLLATE` in the body.
