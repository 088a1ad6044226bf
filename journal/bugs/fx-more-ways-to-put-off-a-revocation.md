# Fx. A role could still put off four kinds of revocation for ever, and any for five seconds a lock

Status: mended

**How it showed.** By attacking [F9](f9-revocation-put-off.md). An open transaction held up, without end, `REVOKE GRANT OPTION FOR`; a
change of owner, if the owner had first revoked its own privileges; and `DROP OWNED`, if the role had been granted nothing, or if it
was changing its default privileges. With a session for each table, it held up `REVOKE ... ON ALL TABLES` for five seconds a table.

**Cause.** Only a statement that took a privilege from a list counted as a revocation, and default privileges had nobody in charge of
them. Each wait had five seconds of its own.

**Fix.** The loss of an option or an ownership is a revocation, and so is any `DROP OWNED`. A statement has one deadline, and tells each
lock how much of it is left (`sql/src/catalog/author.rs`). Past it, a shard evicts at once.

That left [a deadlock, or an owner's own revocation](fx-revocation-fended-off.md), and the revocations of
[a mere grantor or a group's admin](fx-grantors-revocation-put-off.md).

**Test.** `privileges::nor_one_that_takes_only_an_option_or_an_ownership_or_what_is_owned` and
`a_revocation_waits_five_seconds_in_all_however_many_hold_it_up`, in the simulator.

**Cost.** A revocation takes its locks one request at a time. A lock that evicts carries its patience, which is part of protocol 3. Those
statements are now acknowledged 110 ms after their commits, like other revocations.
