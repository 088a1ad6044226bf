# F9. A role could put off its own revocation for ever

Status: mended

**How it showed.** By locking a view and with it the table beneath, by an open `ALTER ROLE ... RESET`, or by writing a table
that DROP OWNED would drop.

**Cause.** A revocation evicted only from the object whose privileges it narrowed, and waited for all else that it needed.

**Fix.** A change of access no longer locks what its object already relied on. A revocation evicts from a role's settings,
and from every object of its statement that its author is in charge of. It waits five seconds for the writers of such a
table, whose commits then fail at the gate.

**Test.** `nor_by_holding_anything_else_that_the_revocation_needs`, in `crates/sim/tests/rules/privileges.rs`.
