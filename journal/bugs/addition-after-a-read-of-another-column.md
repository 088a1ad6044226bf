# Two additions that had each read the other's column both committed

Status: mended (additions-4)

**Found by** a tester of hot rows, in 0.5.0.

**How it showed.** At the default level, two transactions each read one reservable column of a row and added to the other. Both committed, though the manual says that an addition conflicts if its transaction has read the row.

**Cause.** `reserve_only_the_unread` asked whether the *changed* columns had been read. That question suits a move of the snapshot, after which the other reads are checked. Nothing checks them for an addition.

**Fix.** It asks whether any column of the row was read.

**Cost.** Such an addition locks its row.

**Test.** `an_addition_at_the_default_level_conflicts_if_it_has_read_another_column_of_its_row`, in `testing/sim/tests/rules/escrow.rs`.
