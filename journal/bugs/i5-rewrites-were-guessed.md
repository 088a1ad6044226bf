# I5. A rewrite's changes were guessed, and wrongly

Status: mended

**Found by** a tester of connectors, and one of everyday use.

**How it showed.** A value that became null was not sent. An update had a made-up old row, so a copy with no key skipped it. A row that was renumbered before its table got a key was lost, and another doubled.

**Cause.** The decoder compared the table before and after the commit, reading old values' text as the new type, and taking a failure for null. It could not tell the rewrite from the statements beside it.

**Fix.** Statements and the rewrite each put what they did in the [change log](../change-log.md) (`engine/src/execute/change_log/rewrite.rs`). For a commit with no log, an unreadable value now counts as changed, keys are compared as sets, and where no old row can be right the feed ends with `55000`.

**Cost.** A rewrite that changes keys reads its table three more times.

**Test.** `tests/sql/ledgerline/change_feeds.slt`; `feeds::without_a_log_a_migration_is_told_from_the_rows_before_and_after_it`; six cases in `tests/known-bugs/cases/feeds.py`; `feed_search.py` beside them.
