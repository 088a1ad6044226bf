# Listeners missed notifications that committed after a recovery

Status: mended

**Found by** four testers independently, of runbooks, of schemas, of untraced faults and of clients' records (runbooks-1, schema-4, untraced-3, record-3).

**How it showed.** `recover` discarded 20 commits that had notified. Listeners stayed connected and missed the next 20 notifications, and so did listeners that connected afterwards.

**Cause.** The queue's end went back with the cluster. The hub's position is in the coordinator's memory, and did not.

**Fix.** [Every older session is ended](../sessions-end-with-their-history.md) after a recovery that may have lost commits, and each thread replaces its hub before any session runs in the new generation.

**Cost.** Clients connect again after such a recovery.

**Test.** `tests/known-bugs/cases/sessions.py`, its first case.
