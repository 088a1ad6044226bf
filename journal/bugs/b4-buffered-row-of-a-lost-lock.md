# B4. One statement showed half of a transfer, from a row whose lock had died

Status: mended

**How it showed.** At READ COMMITTED, a `SELECT ... FOR UPDATE` of two rows showed a credit without its debit, long after the transfer had
been acknowledged.

**Cause.** The coordinator kept the rows that a transaction had locked, and answered for them without asking their shard. So it could not
notice that a lock had been lost, and that the row had changed since.

**Fix.** The buffer is removed, at every level. Only a shard answers for a row, and it refuses a transaction that has lost its locks.

**Test.** `locked_rows::a_statement_that_has_lost_a_lock_shows_no_half_of_a_transfer`.

**Cost.** Two hops for each update of a locked row. With the other removals, the `orm` transfer takes 44 hops, where it took 26. On the
wire, `Prepare` carries no rows.
