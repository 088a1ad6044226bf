# FX. A login waits for more than 1 s if over 25 connections from its address keep failing

Status: open

**How it showed.** With 120 connections that retried a stale password, the right password for that role, from that address, waited
about 5 s. Past 250 it may get `53300`. The promise is a delay of at most 1 s.

**Cause.** [The bound on guesses](f17-many-connections-bought-guesses.md) makes an address's verdicts queue.

**What was tried.** The queue's turn went from 100 ms to 40, and its first 8 s were made free, which moved the threshold from about 10
connections to 25. A right password cannot skip the queue, since the wait would then be the verdict. Without the queue, one address
gets some 2,000 guesses a second, which is worse.

**Test.** `./dev known-bugs a_login_waits`.

**For users.** After changing a password, stop the processes that still have the old one. Other addresses are not slowed.
