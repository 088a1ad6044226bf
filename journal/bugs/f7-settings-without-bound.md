# F7. Any role could fill every coordinator's memory with its own settings

Status: mended

**How it showed.** 300 of `ALTER ROLE eve SET app.vN = '<1 MB>'` took hundreds of megabytes on a coordinator that the role never
used, again after each restart.

**Cause.** Stored settings are part of the catalog, which every thread keeps for each database, and nothing bounded them.

**Fix.** A role's settings may take 64 KiB over all databases, and so may a database's. Each counts for 128 bytes more than its
text, and the change takes one lock for them all, so that concurrent transactions cannot exceed the bound together. All else that a
role without privileges can store is its verifier (F13), and its default privileges, of which there is at most one entry for each
schema, kind and grantee that others have made.

**Test.** `privileges::settings_that_are_stored_side_by_side_keep_to_their_bound_together` in the simulator.

**Cost.** Two transactions that store settings for one role or database take turns.
