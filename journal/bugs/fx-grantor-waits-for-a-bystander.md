# Fx. A revocation by a mere grantor, or by a group's admin, waits for the lock of a role that loses nothing

Status: open

**How it showed.** One role locks a table in an open transaction. Another, which is not the owner, revokes what it has granted to a
third, and waits for as long. The promise is that no lock puts a revocation off for more than 5 s.

**Cause.** Privileges are stored in their object's definition, and memberships in their member's, so a revocation needs that lock.

**What was tried.** Such a revocation now [evicts the roles that lose the right](fx-grantors-revocation-put-off.md). To let it evict
everyone would let any role with a grant option fail the owner's migrations at will, which
`privileges::a_grant_evicts_nobody_and_nor_does_a_revocation_by_a_mere_grantee` forbids. To need no lock, privileges would have to be stored
apart from definitions, since the holder may have rewritten the definition already, as even `LOCK` does.

The smallest form of that was built, in some fifty lines, and taken out again. A grantor's `REVOKE` locked nothing of its object, and stored what it took
in a new kind of catalog row. Every catalog subtracted such rows from whichever version of the object it had, and the next `GRANT` folded them in.
The case above then passed, the bystander committed, the right stayed gone, and it could be granted again. But:

- **It let a right outlive its revocation.** `clerk` passes a privilege on to `friend` in an open transaction. The grantor's `REVOKE ... FROM clerk CASCADE` cannot see that,
  and no longer waits for it. Both commit, and `friend` goes on reading the table by a grant from a role that has no option. The object's lock is what orders a cascade
  with the grants that it must reach. Without it each commit of a definition would have to work the cascades out afresh, where a mistake gives a right back.
- It did nothing for a membership, which needs the same again for roles: an admin's `REVOKE` still waited for another admin's open `GRANT` to that member.
- The new kind of row is a new stored format.

A wait is a lesser harm than the first of those. One more way was weighed: to evict from one object whoever loses a right on another in the same statement.
That lets a grantor evict anyone, by naming a table of its own beside it.

PostgreSQL 15 was run beside it. There too the grantor waits for an open `ALTER TABLE` or `TRUNCATE`, but not for `LOCK`. Two ways to close that gap were weighed, and not built:

- To evict every holder but the owner and superusers passes the test below. But the owner's `LOCK` is still waited for, and any grantor could fail the transactions of roles that have all their rights from the owner.
- To let `LOCK` hold a key of its own, and write its version into the latest definition only as it commits. That is the whole fix. But every gate and every other definition
  must then take both keys, old and new coordinators must exclude each other across finalizing, and a transaction's locked tables would no longer stay as it saw them. It needs a model first.

Even that would not give the bound. A bystander with `TRUNCATE` can hold a real change of the definition open, and a revocation must then wait for it, fail it, or be stored apart from it.

**Test.** `./dev known-bugs a_grantors_revocation`.

**For users.** Have the object's owner or a superuser revoke instead: that evicts anyone. For a membership, `CREATEROLE` is enough.
For a privilege, the owner revokes the grantor's option with `CASCADE`.
