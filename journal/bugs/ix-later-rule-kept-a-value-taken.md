# A later rule kept a rewrite from freeing a unique value

Status: mended

**Found by** a tester of [the fix before](ix-rewrite-and-a-later-step.md), which had caused it. No release has it.

**How it showed.** A transaction rewrote a unique column and then added a `CHECK` or `NOT NULL`. A copy that had left out the `USING` stopped at a duplicate.

**Cause.** The decoder left out each update whose row the last rules refuse. But another row was waiting for the value that it frees, or it was the move to a spare.

**Fix.** No update is left out if it changes a unique value, or if rows are known by all their values. Every new rule has the rewrites logged again. Where the account must stand, a row whose spare is refused is deleted and inserted.

**Cost.** None, since such an update is now [mended](ix-rewrite-and-a-later-step.md) for a copy that already has the rule.

**Test.** `a_later_rule_keeps_no_unique_value_from_being_freed` in `tests/known-bugs/cases/feed_migrations.py`.
