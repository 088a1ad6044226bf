# L7. Rights outlived their revocation

Status: mended

**Found by.** A tester of 0.4.0, who had not written the code.

**How it showed.** A write through a function committed after `EXECUTE` was revoked. A role without `LOGIN` dropped a slot. A demoted superuser turned off
the slow log, and a definer's settings were judged as its caller. Any role saw a feed's progress.

**Cause.** A commit judged only the statements that wrote. Replication asked only for its attribute. Settings went by a flag that was noted at login.

**Fix.** A write also relies on `EXECUTE` for each call that is under way. Replication commands judge the login, and settings ask the catalog.
`pg_stat_replication` shows progress only to `pg_read_all_stats`.

**Test.** The five cases from `a_write_through_a_function_does_not_commit_once_execute_is_revoked` on, in `tests/known-bugs/cases/privileges.py`.

**Cost.** Each write inside a routine judges one small permit for each routine around it. Setting `log_min_duration_statement` asks the oracle.
