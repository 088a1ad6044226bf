# The rewrite of a table with json and no key stopped a subscriber

Status: mended

**Found by** a tester of change feeds. Change logs brought it in, so no release has it.

**How it showed.** After `ALTER amount TYPE bigint USING amount * 100`, PostgreSQL failed for ever with "could not identify an equality operator for type json".

**Cause.** Such a table's rows are replaced by deletes and inserts, and a subscriber with no key compares whole rows.

**Fix.** A `TRUNCATE` comes first, so the deletes have nothing to compare (`changefeed/src/replay.rs`). They are still sent, since Debezium passes over truncations. Sending nothing, as PostgreSQL does, would leave a copy that omitted the `USING` wrong in silence, against the manual.

**Cost.** A copy that merges several sources in that table loses the others' rows.

**Test.** `a_subscriber_…_keyless_log_with_json` in `tests/known-bugs/cases/feeds.py`. Two of them were [mended later](ix-rewrites-harm-converted-copies.md): a publication that gives no truncation of the table, and a new column with a volatile default.
