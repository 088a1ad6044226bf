# A temporary function that a definer made outlives `DROP OWNED`

Status: mended

**Who found it.** A tester of the fixes to certificates, the audit log and lost rights, on real processes (access-4).

**How it showed.** A former member of a group called the group's `SECURITY DEFINER` routine, which made a temporary `SECURITY DEFINER` function. It went on reading through that after `DROP OWNED BY` the group.

**Cause.** The [earlier fix](temporary-object-keeps-a-lost-roles-rights.md) noted an owner only if the session was then its member.

**Fix.** Every other owner is noted. One of which the session is no member is noted with the permanent routines and tables that it owns, and is lost once it owns none of those. `DROP OWNED` and `REASSIGN OWNED` both leave it so. To go by the making routine alone would have broken pooled sessions at each migration that drops and recreates that routine. To go by any object of the role's would have revived old temporary objects when the role is used again.

**Test.** `lost_roles::a_temporary_function_that_a_definer_made_lends_no_rights_after_its_owners_objects_are_dropped` and `a_temporary_view_that_a_definer_made_for_an_outsider_follows_its_owners_objects`.

**Cost.** The catalog is scanned when a session gets its first temporary object of such an owner, which was not timed. If the owner's last routine and table are dropped one by one, or it never had any, the session needs `DISCARD TEMP`, where PostgreSQL goes on.
