# A recovery of the oracles drops a live session's temporary slot

Status: open (recovered-3). No fix was tried.

**Found by** a tester of the fixes to sessions. Release 0.5.0 has it too.

**How it shows.** `recover` says that no commit is lost and the connection stays, but its temporary slot is gone.

**Cause,** from reading. The recovery moves timestamps a minute ahead, and a temporary slot lives for 60 s of timestamps after its last renewal.

**Test.** `tests/known-bugs/cases/kept_sessions.py`, which is expected to fail.
