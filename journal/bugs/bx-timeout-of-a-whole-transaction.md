# BX. A transaction that is sent whole can overrun its timeout by a quarter

Status: open

**How it showed.** With `statement_timeout` at 4 s, an `UPDATE` of one row that another held got `57014` after 5 s. A timeout is to stop a statement at once (promise 34). `lock_timeout` is late in the same way.

**Cause.** Such a transaction is first tried [blind](../blind-transactions.md), for a quarter of its timeout and a second at most. Only then is it run a statement at a time, each with a full timer (`sql/src/session/mod.rs`).

**What was weighed.** The blind attempt sends all of its statements at once, so its time belongs to none of them in particular. Charged to each, it could time out a statement that had never waited that long,
which is an error without its cause (promise 31). To run nothing blind under a timeout would make every transfer of such an application slower, and its additions to a hot row take turns.

**Test.** `./dev known-bugs a_timeout_stops`.

**For users.** If the bound must be exact, ask for four fifths of it.
