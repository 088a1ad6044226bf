# I8. Commits from before a publication was renamed were skipped

Status: mended

**Found by** a tester of connectors.

**How it showed.** A subscriber that was behind, and was told the new name, passed over all commits before the rename in silence.

**Cause.** A name that no publication had at a commit was taken for one that was made later.

**Fix.** Such a name stands for the OID of the publication that has it today (`changefeed/src/published.rs`).

**Cost.** None.

**Test.** `a_feed_does_not_silently_skip_the_commits…` in `tests/known-bugs/cases/feeds.py`.
