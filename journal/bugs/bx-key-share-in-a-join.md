# BX. At READ COMMITTED, a join `FOR KEY SHARE` can show half a transfer

Status: open

**How it showed.** A transfer locked only its payer `FOR UPDATE`, and a self-join of both accounts `FOR KEY SHARE` waited for it. The join
showed the debit without the credit. PostgreSQL 15.20 gives the same answer, but our promise is stronger.

**Cause.** That lock judges the newest version of a row that a holder of `FOR UPDATE` has changed, and the snapshot's version of any other
([B10](b10-for-key-share.md)). Rows that are locked together make the statement begin again. Those of a join are locked one table at a time.

**What was tried.** To give the snapshot's version always showed a closed account as open. To begin again gave a needless `40001` at a
hot row two times in three, until a query kept its locks meanwhile. A statement that writes cannot do that yet. If it kept its locks and
undid only its writes, every such statement could begin again, whatever it had locked.

**Test.** `./dev known-bugs a_join_for_key_share`.

**For users.** Audit with no locking clause, or `FOR SHARE`, or at REPEATABLE READ.
