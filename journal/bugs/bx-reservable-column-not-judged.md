# Bx. At READ COMMITTED, an update of a reservable column could show or store half a transfer

Status: mended

**How it showed.** Two accounts held 100 each, in reservable columns. `UPDATE checking ... RETURNING balance + (SELECT balance FROM savings)` waited for a transfer of 30 between them, and gave 170.
An update that overwrote the column with that sum stored 170.

**Found by.** A tester of the core, who had not written the code.

**Cause.** The coordinator took every update of none but reservable columns for an addition that is made beside others, and [kept no account](bx-key-share-in-a-join.md) of its row.
But one that overwrites, has a condition or returns its row takes the lock and judges the newest version, like any other.
For the same reason its rows were not [locked in turn](bx-deadlock-within-one-statement.md), and at REPEATABLE READ it could [keep a number](bx-number-before-a-moved-snapshot.md) from before a commit that it followed.

**Fix.** The coordinator asks what the shard asks (`Mutation::may_be_reserved`). A plain addition of a subquery's value was [mended later](bx-newer-rows-that-went-unnoticed.md).

**Test.** `torn_reads::nor_a_change_to_a_reservable_column`; `change_order::nor_does_one_that_overwrites_a_reservable_column_or_returns_it`; `lock_order::nor_does_one_that_overwrites_a_reservable_column`.

**Cost.** Such an update takes the round trips that it would on an ordinary column.
