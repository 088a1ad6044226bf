# A plain role could give a routine a superuser's setting

Status: mended

**Found by.** A tester of privileges.

**How it showed.** `CREATE FUNCTION ... SET log_min_duration_statement` succeeded, where PostgreSQL gives `42501`. A superuser's call then ran with that setting.

**Cause.** Only a call judged the clause.

**Fix.** `SET`, `SET FROM CURRENT` and `RESET` are judged when a routine is made or altered, too. As in PostgreSQL, `RESET ALL` is not.

**Test.** `./dev known-bugs only_a_superuser_gives`.
