# Fx. A revocation by a mere grantor, or by a group's admin, waits for the lock of a role that loses nothing

Status: open

**How it showed.** One role locks a table in an open transaction. Another, which is not the owner, revokes what it has granted to a
third, and waits for as long. The promise is that no lock puts a revocation off for more than 5 s.

**Cause.** Privileges are stored in their object's definition, and memberships in their member's, so a revocation needs that lock.

**What was tried.** Such a revocation now [evicts the roles that lose the right](fx-grantors-revocation-put-off.md). To let it evict
everyone would let any role with a grant option fail the owner's migrations at will, which
`privileges::a_grant_evicts_nobody_and_nor_does_a_revocation_by_a_mere_grantee` forbids. To need no lock, privileges would have to be stored
apart from definitions, since the holder may have rewritten the definition already. That is a new format of the catalog, and was not built.

Two lesser ways were weighed. To evict from one object whoever loses a right on another in the same statement lets a grantor evict anyone, by naming a table of
its own beside it. To log the revocation in a row of its own, and apply that over whatever the holder commits, would have every reader of the catalog merge
two lists of privileges, cascades included, where a mistake gives a right back.

**Test.** `./dev known-bugs a_grantors_revocation`.

**For users.** Have the object's owner or a superuser revoke instead: that evicts anyone. For a membership, `CREATEROLE` is enough.
For a privilege, the owner revokes the grantor's option with `CASCADE`.
