# B10. FOR KEY SHARE showed a credit without its debit

Status: mended

**How it showed.** An audit with `FOR KEY SHARE` at READ COMMITTED waited for one row, while a transfer changed one row
before it and one after.

**Cause.** Each row was returned as it was when it was locked, and that lock keeps no update out.

**Fix.** It returns the snapshot's version at every level. If a unique column has changed, the statement
[begins again](b24-changed-key.md). PostgreSQL gives the newest version if the writer had locked the row `FOR UPDATE`, which can show
part of a commit.

**Test.** `later_rows::for_key_share_shows_no_half_of_a_transfer`;
`rechecks::for_key_share_judges_a_row_as_it_now_is_only_if_a_key_has_changed`.

**Cost.** One more read, if a row has changed since the snapshot.
