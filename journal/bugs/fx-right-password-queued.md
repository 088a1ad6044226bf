# Fx. A right password waited for seconds behind its address's wrong ones

Status: mended

**How it showed.** With 120 connections that retried a stale password, the right one for that role, from that address, waited about 5 s.

**Cause.** [The bound on guesses](f17-many-connections-bought-guesses.md) made every verdict queue, lest the wait give it away.

**Fix.** Only a refusal queues. A guesser who hangs up after a second does learn its verdict sooner, but gets no more of them: its
attempt keeps its turn, and one that finds the queue full is not judged. The wait only keeps a pool that retries from filling the queue.
Measured: 250 connections that hung up after 1.1 s made 211 attempts a second, and 25.0 a second were judged, after a burst of some 450.
[What is left](fx-logins-beside-many-failures.md) cannot be mended.

**Test.** `authentication::tests::a_right_password_does_not_queue_behind_wrong_ones`, in `postgres`.
