# B3. A statement that went ahead of its snapshot showed half of a transfer

Status: mended

**How it showed.** A first `FOR UPDATE` showed a row from before a transfer, and the next statement a row from after it. A lone read
disagreed with real time and with another snapshot. A transaction whose first statement had found nothing got a needless `40001` from a
reservable column.

**Cause.** A statement that named its rows by key was sent beside the request for its snapshot, and its answer was taken to hold at that
snapshot. It did not, if the lock was lost or the lease shortened in between, or if a writer with an early timestamp came by. A lost guess
also made the transaction a rerun for life, and a rerun may not reserve.

**Fix.** Guesses are removed: a statement has its snapshot before it reads or locks anything. A real rerun, too, may reserve again once its
client has been answered.

**Test.** `snapshots::a_first_lock_whose_snapshot_is_slow_to_come_shows_no_half_of_a_transfer`;
`splits::faults::a_handover_during_the_cut_shows_a_first_statement_no_half_of_a_transfer`.

**Cost.** Two hops for a transaction's first statement, and at READ COMMITTED for each. A point read takes 6 hops, where it took 4. On the
wire, `ReadNewest` is gone, and the answer to a write carries no lease.
