# I6. Renaming an enum's label stopped a subscriber for good

Status: mended

**Found by** a tester of connectors.

**How it showed.** One transaction had deletes that spelt the old label and inserts that spelt the new. A copy knows only one of them.

**Cause.** Rows store their labels' names, so a rename is a rewrite, and the decoder compared rows by their text.

**Fix.** A rewrite logs only what `USING` or a volatile default has changed. For a commit with no log, old labels are given their new names before rows are compared. Comparing them by rank was not enough, since a key holds the name too.

**Cost.** None.

**Test.** `tests/sql/postgres/change_feeds.slt`; `feeds::without_a_log_a_migration_is_told_from_the_rows_before_and_after_it`; `a_subscriber_goes_on_after_a_label…` in `tests/known-bugs/cases/feeds.py`.
