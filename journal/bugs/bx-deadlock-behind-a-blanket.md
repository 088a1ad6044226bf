# BX. A deadlock with one of several large sharers of a row was not found until another had ended

Status: mended

**How it showed.** The same random statements were run with locks in memory, and again with all of them spilled. In the second, a
cycle lasted until `lock_timeout`. Two transactions shared a row under blankets, a third waited for it, and the later sharer waited for the third.

**Cause.** A waiter named either the holders in memory, or else the first transaction that had spilled or blanketed the row.

**Fix.** It names them all.

**Test.** `spills::a_deadlock_through_either_of_two_blankets_is_broken_in_time`.
