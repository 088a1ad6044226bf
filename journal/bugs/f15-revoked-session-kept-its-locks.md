# F15. A revoked role kept its locks for as long as it liked

Status: mended

**How it showed.** After `NOLOGIN` and `REVOKE ALL`, the role's open transaction still held its rows, and only a restart of its
coordinator freed them.

**Cause.** A revocation refused only the session's next statement, which it need never send.

**Fix.** Every 5 s a coordinator looks at whether each session could still log in, and ends one that fails twice running. That
reaches a session that is idle, one in a long statement, and one that has stopped reading its answers.

**Test.** `connections::a_session_whose_login_is_revoked_is_ended_and_its_locks_are_freed` in the simulator.

**Cost.** A timestamp every 5 s for each thread, while any role but `ledgerline` is connected.
