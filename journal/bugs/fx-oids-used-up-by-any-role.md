# Fx. Any role could use up the cluster's OIDs in minutes

Status: mended

**How it showed.** By reading. `ALTER DEFAULT PRIVILEGES IN SCHEMA public, public, … REVOKE …` needs no privilege, and took an OID
for each name in its list. No OID is used twice, so some thousands of such statements would have ended all definitions for good.

**Cause.** The OID was drawn before it was known whether anything would be stored.

**Fix.** One is drawn only for an entry that is kept. A statement of a role without privileges now takes at most one for each
schema, or one for a setting. OIDs are still never used again, so hundreds of millions of such statements would use them up, as
that many `CREATE TABLE` would.

**Test.** `privileges::default_privileges_that_say_nothing_use_up_no_oids` in the simulator.
