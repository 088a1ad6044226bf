# Temporary tables read as empty after a recovery

Status: mended

**Found by** five testers independently (runbooks-2, schema-5, untraced-4, record-4, seams-9).

**How it showed.** After `recover` had discarded a `CREATE TEMP TABLE AS`, the table existed and was empty, so `DELETE ... NOT IN` emptied a permanent table. A discarded rewrite lost older rows, a discarded index admitted a duplicate, and a discarded record of an enum's use let another session rename its label.

**Cause.** Temporary definitions live in the session, and their rows and lease on the shards. A recovery took back only the stored half.

**Fix.** [Every older session is ended](../sessions-end-with-their-history.md) after a recovery that may have lost commits.

**Cost.** Clients connect again after such a recovery.

**Test.** `crates/node/tests/stories/sessions.rs`, with the planted bug `keep-sessions-across-a-loss`; `tests/known-bugs/cases/sessions.py`.
