# Dx. A statement that set the time zone showed its rows in the old one

Status: mended

**How it showed.** `SELECT set_config('TimeZone', 'Asia/Tokyo', true), made FROM t` gave `made` in UTC. With a zone for each row, a subquery's `made::text` was in the zone of the last.

**Cause.** The connection chose how to show times before the statement ran. And rows go through each step in batches.

**Fix.** Each batch of results comes with the style that then holds. A statement that may set `TimeZone` or `IntervalStyle` goes a row at a time.

**Test.** `tests/sql/postgres/zone_set_midway.slt`.

**Cost.** So does one whose `set_config` has a name that is no constant.
