# A rewrite's mended rows collided on a unique value

Status: mended

**Found by** a tester of 5cfa9a87, which caused it.

**How it showed.** One transaction rewrote a unique column, passed a value to another row, and added a check or a key. The subscriber stopped at a duplicate, even if it did not have that rule.

**Cause.** A row that the last rules might refuse was sent with the values that the commit leaves, but in the order that had been worked out for the rewrite's values. Another row still had the last value, or took it for a while.

**Fix.** The commit's unique values differ from each other, so one can collide only with a value that some row gives up. The decoder collects those (`changefeed/src/freed.rs`), and a row whose last value is among them keeps the rewrite's.

| not built | because |
|---|---|
| Undo 5cfa9a87 | A backfill before `SET NOT NULL` is far more usual, and would stop a subscriber again |
| Never mend a unique column | That stops a copy whose backfill replaces refused values by fresh ones |

**Cost.** A feed decodes a rewrite's rows once more, and keeps up to 262,144 hashes for it. Past that it mends no unique value.
A copy that already has a rule which refuses a kept value stops there, [as it did before 5cfa9a87](ix-rewrite-and-a-later-step.md).

**Test.** `a_write_may_pass_on_a_rewritten_unique_value_before_a_new_rule` and the case after it, in `tests/known-bugs/cases/feed_migrations.py`.
