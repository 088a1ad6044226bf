# BX. KEY SHARE misjudged a row that a large transaction had written

Status: mended

**How it showed.** Both were found by asking what a spilled row forgets that a lock in memory knows.

- One transaction deleted a row and inserted another with the same key. Once that had spilled, `FOR KEY SHARE` and a child's foreign key
  no longer waited for it, so a child could be given to a parent that was being replaced. The same went for a small transaction
  that was prepared when its shard changed leader.
- A parent was inserted after a transaction's snapshot, and an older, large transaction at READ COMMITTED updated it. The first could
  then insert a child of it, and so saw an orphan. It should have got `40001`.

**Cause.** The mode of a spilled or logged write was worked out from the row before and after, by which a replacement looks like an
update. And a KEY SHARE, which may pass another's update, took the spilled version for the newest committed one, and dated it by its
transaction's start. A spilled [marker](b11-replaced-row.md) hid a committed one in the same way.

**Fix.** A write counts as a deletion if its transaction has also written the row's replacement marker. Whoever judges a row or a
marker looks beneath a version that has not committed.

**Test.** `spills::a_row_that_is_being_replaced_keeps_out_those_who_would_share_its_key`, `so_does_one_that_a_new_leader_finds_prepared`,
`a_spilled_update_does_not_hide_that_a_parent_is_newer_than_a_childs_snapshot` and `a_spilled_marker_does_not_hide_that_a_row_was_replaced_before`.
