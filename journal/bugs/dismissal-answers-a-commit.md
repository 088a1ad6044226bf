# A listener was told that its commit had left no trace

Status: mended

**Found by** a tester of clients' records (record-1).

**How it showed.** More than 64 MiB of notifications arrived during a listener's transaction. Its `COMMIT` raised `53200`, and had committed, so a retry paid twice.

**Cause.** The dismissal waited in the queue of unsolicited messages, which is sent between the commit's tag and ReadyForQuery. A driver takes an error there for the answer to its call.

**Fix.** A dismissal is kept apart from that queue, and is heeded only by an idle connection, which first lets its driver tidy up. That wait listed the two codes that needed it. It lists the two that do not.

**Cost.** None.

**Test.** `notifications::a_listener_that_never_leaves_its_transaction_harms_only_itself`, which had demanded the wrong answer; `tests/known-bugs/cases/sessions.py`.
