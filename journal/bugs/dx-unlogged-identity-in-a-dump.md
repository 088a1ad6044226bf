# Dx. A dump did not restore if an identity's sequence was logged and its table not, or the reverse

Status: mended

**How it showed.** pg_dump then writes `LOGGED` or `UNLOGGED` among the identity's options, which got `42601`. The restored column had no identity.

**Cause.** `ALTER SEQUENCE` could set what the options could not.

**Fix.** The options are accepted for a new identity.

**Test.** `tests/sql/postgres/rare_definitions.slt`.
