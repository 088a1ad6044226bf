# B10. FOR KEY SHARE showed a credit without its debit

Status: mended

**How it showed.** An audit with `FOR KEY SHARE` at READ COMMITTED waited for one row, while a transfer changed one row
before it and one after.

**Cause.** Each row was returned as it was when it was locked, and that lock keeps no update out.

**Fix.** It returns the snapshot's version.

That alone caused a wrong answer, which the check of the promises found. One who waited for a holder of `FOR UPDATE` was shown the
row from before that holder's change, so a closed account got an order. A leader now remembers which rows such holders have lately
changed (`shard/src/owners.rs`), and READ COMMITTED judges the newest version of just those, as PostgreSQL does, and of those of which the
leader cannot tell. If that would [show part of a commit](bx-key-share-in-a-join.md), the statement [begins again](b24-changed-key.md).

**Test.** `later_rows::for_key_share_shows_no_half_of_a_transfer`; `later_rows::for_key_share_is_not_starved_by_a_hot_row`;
`rechecks::for_key_share_judges_the_row_that_a_holder_of_for_update_has_left`.

**Cost.** One more read, if such a holder has changed a row since the snapshot. 96 KiB for each leader. A query that begins
again may keep a lock on a row that it no longer returns.
