# BX. A transaction that was sent whole took up to 50 ms to heed a cancel

Status: mended

**How it showed.** An `UPDATE` that waited for a row was cancelled, and went on waiting for up to 50 ms. It committed if the row came free meanwhile. A cancel is to stop a statement at its coordinator at once (promise 34).

**Cause.** A blind commit may run on another thread, and [looked for a cancel](bx-cancel-taken-back.md) on a timer.

**Fix.** The cancel wakes it (`txn/src/cancel.rs`).

**Test.** `containment::it_heeds_that_at_once_whenever_it_comes`.
