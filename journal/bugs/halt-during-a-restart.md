# A node that was restarting itself halted instead

Status: mended

**Found by** a tester of clients' records (record-7, and the earlier K50).

**How it showed.** After `recover`, a data node halted with `failed to spawn thread`, on a machine with threads to spare.

**Cause.** While one thread is in `execve`, Linux refuses the process new threads. A flush asked for some, panicked, and the panic's hook ended the process before `execve` had replaced it.

**Fix.** `restart` sets a flag, and `halt` parks its thread once that is set. The flush also [needs no further thread](refused-thread-stops-a-node.md).

**Cost.** None.

**Test.** `tests/known-bugs/cases/self_restarts.py`, which needs ptrace and a mount namespace, and so runs alone.
