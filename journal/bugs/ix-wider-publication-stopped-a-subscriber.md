# A change to a wider publication stopped a subscriber that had caught up

Status: mended

**Found by** a tester of [the fix before](ix-commits-between-two-publications.md), which had caused it. No release has it.

**How it showed.** An unpublished table was written, a new publication had it, and `SET PUBLICATION` followed at once. The feed got `42704` for good.

**Cause.** The new name took over the old one's duty for all of its own tables.

**Fix.** A slot also remembers the names that were given up. A table counts only if one of those gave it, or had been dropped (`changefeed/src/sightings.rs`).

**Cost.** None.

**Test.** `a_feed_may_change_to_a_wider_publication` in `tests/known-bugs/cases/feed_publications.py`.
