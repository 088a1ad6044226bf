# BX. A deadlock with a migration can last for as long as any coordinator is slow

Status: mended

**How it showed.** In a check of the promises on an overloaded machine, an `ALTER TABLE` and four transfers waited for 75 s, until their clients hung up. The table's other writers waited behind them.
One coordinator was taking some tenths of a second over each statement. The record does not show who waited for whom, so this is the likely cause of that hang, and not a proven one.

**Cause.** A definition that waits for a table's writers asks every coordinator who they are, and reports its wait once in each such round (`crates/txn/coordinator/src/outwait.rs`).
The detector forgets a report after 300 ms, and breaks a cycle only once it has been reported twice. So it breaks none while the rounds take longer than that.

A staged deadlock ended after 0.09 s on a calm cluster. Beside a coordinator that had no part in it, and ran only every 350 or 400 ms, it lasted 1 s, 5 s and over 13 s. Release 0.4.0 took 7 s.

**Fix.** The last known writers are reported to each detector on a timer of its own, while the rounds go on.

**Test.** `definitions::a_deadlock_through_a_wait_for_writers_is_found_beside_a_frozen_oracle_and_a_slow_coordinator`, in `sim`. The staged deadlock on real processes was broken in time too, in one run.
