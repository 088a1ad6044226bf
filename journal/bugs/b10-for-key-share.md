# B10. FOR KEY SHARE showed a credit without its debit

Status: mended

**How it showed.** An audit with `FOR KEY SHARE` at READ COMMITTED waited for one row, while a transfer changed one row
before it and one after.

**Cause.** Each row was returned as it was when it was locked, and that lock keeps no update out.

**Fix.** It returns the snapshot's version. If a unique column has changed, the statement [begins again](b24-changed-key.md).

That alone caused a wrong answer, which the check of the promises found. One who waited for a holder of `FOR UPDATE` was shown the
row from before that holder's change, so a closed account got an order. A leader now remembers which rows such holders have lately
changed (`shard/src/owners.rs`), and READ COMMITTED judges the newest version of just those, as PostgreSQL does. Where the leader
cannot tell, or several rows are locked together and so might show part of a commit, the statement begins again.

**Test.** `later_rows::for_key_share_shows_no_half_of_a_transfer`;
`rechecks::for_key_share_judges_the_row_that_a_holder_of_for_update_has_left`.

**Cost.** One more read, if such a holder has changed a row since the snapshot. 96 KiB for each leader.
