# Fx. A role could put off for ever a revocation by a mere grantor, or by a group's admin

Status: mended

**How it showed.** A role that had been given a right by another than the object's owner locked the table in an open transaction, and the
grantor's `REVOKE` waited for as long. So did an admin's `REVOKE` of a membership, if the member had begun to change its own password, or if
anyone at all had begun to change any membership.

**Cause.** A shard did not know whose locks it kept, so a lock could evict everyone or nobody. Only whoever is in charge of an object may
do the first. And every change of a membership took the one lock that keeps memberships from forming a circle.

**Fix.** A write names its session's role and its current one, and a lock that evicts may list the roles whose transactions it may. A
grantor or an admin lists those that lose the right, and those that may `SET ROLE` to one of them (`bind/src/definition/access_change.rs`).
Only a new membership takes the lock against circles. [Other roles' locks](fx-grantor-waits-for-a-bystander.md) are still waited for.

**Test.** `privileges::but_a_grantor_or_an_admin_evicts_whoever_is_losing_the_right`, `and_nobody_who_loses_nothing` and
`the_revocation_of_a_membership_does_not_wait_for_the_grant_of_another`, in the simulator.

**Cost.** A grantor can now fail a transaction that keeps its table locked for five seconds, if it has first granted that role something
which the owner has not. A write request is some five bytes longer, which is part of protocol 3. A handover logs the two roles too, in a
form that still reads what format 2 logged.
