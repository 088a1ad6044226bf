# Fx. `information_schema.enabled_roles` listed a membership that had been revoked

Status: mended

**How it showed.** By attacking [F12](f12-has-role-by-the-snapshot.md). An open transaction, or one that imported an old snapshot, was
still listed in its former group, and so would a view that picks its rows by that list have gone on showing them.

**Cause.** PostgreSQL defines these lists by `pg_has_role`. Here they were worked out from the snapshot's catalog, like any other.

**Fix.** `enabled_roles`, `applicable_roles` and `administrable_role_authorizations` come from the catalog by which the statement's
privileges were judged. `pg_auth_members` is a table, and shows the snapshot as in PostgreSQL.

**Test.** `privileges::and_of_todays_memberships_by_the_information_schema` in the simulator.
