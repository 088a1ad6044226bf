# A reclaimed temporary sequence gave its first number again

Status: mended

**Found by** a tester of schemas (schema-10).

**How it showed.** A coordinator was frozen for nine minutes. `nextval(pg_get_serial_sequence(...))` then gave 1 a second time, with no error.

**Cause.** The lease was confirmed only if the plan named a temporary object, and this name is computed as the statement runs.

**Fix.** Every statement of a session that has a lease confirms it, by its snapshot and by the node's own clock. A lease that is found reclaimed ends the connection with `08006`.

**Cost.** One reading of the clock for each statement of such a session. `DISCARD TEMP` cannot revive the session.

**Test.** `temporary_tables::a_silent_coordinators_are_reclaimed_and_it_is_told_so_while_an_idle_sessions_stay`.
