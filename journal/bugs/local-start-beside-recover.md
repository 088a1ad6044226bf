# Nodes stay down if `local start` is waiting as `recover` ends

Status: mended

**Found by** a tester of the operator's tools.

**How it showed.** In 2 of 12 runs, several nodes logged nothing after "restarting, since `ledgerline recover` has finished". `local start` ended with "oracle-1 was killed, but has not ended".

**Cause.** A node restarts by an `exec` from a thread that is not its first. The kernel ends the other threads before it goes on, and meanwhile `/proc` shows the process as a zombie that still has threads.
`local` took that for a death, and so killed all that it had started. It did not signal the one that seemed dead, which is why that one never ended.

**Fix.** `local` waits to see whether such a process ends or goes on, and signals any that has not ended (`testing/local/src/process.rs`). All of its commands ask in the same way.

**Test.** `process::tests::a_process_that_restarts_itself_is_never_taken_for_dead`, which holds a process in that state. The tester's script shows the bug too seldom to prove anything.

**Cost.** A `local` command waits for a dying node's last thread, for 30 s at most.
