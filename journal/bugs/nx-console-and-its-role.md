# The console took less than `pg_monitor`, and outlived its revocation

Status: mended

**Found by.** A tester of privileges.

**How it showed.** `pg_read_all_stats` alone opened the console and the views in `ledgerline`, where the manual asks for `pg_monitor`. For up to 5 s after a revocation, the console still showed the cluster.

**Cause.** Both checks named the lesser role. The overview runs no SQL, so only a periodic review judged it.

**Fix.** Both name `pg_monitor`. Each request for the overview or the activity checks the role, and a refusal ends the login.
An open page must last through an outage, so a check that gets no verdict in 2 s lets it go on, until a review gets one.

**Cost.** An open page runs three more small queries every 2 s. Its first answer in an outage is 2 s late.

**Test.** `./dev known-bugs lesser_rights`.
