# Dx. An application's own setting was null after RESET ALL

Status: mended

**How it showed.** `current_setting('app.x', true)` gave null, where PostgreSQL gives an empty string. Without the second argument
it failed.

**Cause.** RESET ALL and DISCARD ALL went back to the variables of the login.

**Fix.** They keep the names.

**Test.** `tests/sql/postgres/needless_errors.slt`.
