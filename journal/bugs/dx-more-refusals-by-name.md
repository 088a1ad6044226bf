# Dx. More missing SQL got other codes than `0A000`

Status: mended

**How it showed.** A table in `pg_temp` got `3F000`, as did the types of `information_schema`. `time AT TIME ZONE` and `timestamptz(date, time)` got `42883`, and settings such as `port` got `42704`.

**Cause.** None was recognised.

**Fix.** Each is refused by name. Only making something in `pg_temp` is, so that `DROP TABLE IF EXISTS pg_temp.t` still passes.

**Test.** `tests/sql/ledgerline/refusals.slt`.
