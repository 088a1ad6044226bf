# Fx. A revocation that another had just made was acknowledged before it held

Status: mended

**How it showed.** Two sessions sent the same `REVOKE`, as would one that tries again after losing its connection. The second was answered at
once, and an open transaction then read the table for up to 100 ms more.

**Cause.** Only a statement that changed something waited out the leases on privileges.

**Fix.** Every `REVOKE`, `DROP ROLE`, `DROP OWNED`, `REASSIGN OWNED` and `ALTER ROLE` that denies an attribute waits, and so does any
statement that was a revocation when it began to wait for its locks. An `OWNER TO` that names the present owner is no revocation, since a
dump has one for each object.

**Test.** `privileges::a_revocation_that_another_has_just_made_is_acknowledged_no_sooner` in the simulator.

**Cost.** Those statements take 110 ms even if they change nothing.
