# A cutover by no superuser waited for no standby

Status: mended

**Found by** a tester of imports, as import-2.

**How it showed.** A lagging standby was promoted after the cutover, and both sides took writes.

**Cause.** `pg_stat_replication` shows a role without `pg_read_all_stats` only nulls, and the query looked for proof of lag.

**Fix.** The query looks for proof that each standby is level. A role that cannot see that is refused before the pause, and told of the grant.

**Cost.** Such a role needs one more grant if the source has standbys.

**Test.** `import_standbys::a_cutover_by_no_superuser_waits_for_a_connected_standby`, in `tests/known-bugs/cases`.
