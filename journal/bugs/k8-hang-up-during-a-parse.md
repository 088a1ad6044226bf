# K8. A client that hung up during a Parse kept its locks

Status: mended

**Found by.** A tester of races.

**How it showed.** A client left while its Parse waited for a migration. Its rows stayed locked until the migration ended.

**Cause.** That wait heeded cancels and timeouts, but did not watch the socket.

**Fix.** It goes through `interruptible`, as statements do.

**Test.** `testing/sim/tests/waits/retries.rs`: `a_client_that_hangs_up_while_its_parse_waits_loses_its_locks`.

**Cost.** None.
