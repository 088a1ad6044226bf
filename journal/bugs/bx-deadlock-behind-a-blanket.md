# BX. A deadlock with one of several large sharers of a row was not found until another had ended

Status: mended

**How it showed.** The same random statements were run with locks in memory, and again with all of them spilled. In the second, a
cycle lasted until `lock_timeout`. Two transactions shared a row under blankets, a third waited for it, and the later sharer waited for the third.

**Cause.** A waiter named either the holders in memory, or else the first transaction that had spilled or blanketed the row.

**Fix.** It names them all. At first that read the row from the store for each waiter in each report, so 40 waiters for a row of 15 MB held up their
node for over 200 ms at a time. A report now reads no row whose spiller is known, or that is held in memory.

**Test.** `spills::a_deadlock_through_either_of_two_blankets_is_broken_in_time` and `those_who_wait_for_a_spilled_row_do_not_have_it_read_for_each_report`.
