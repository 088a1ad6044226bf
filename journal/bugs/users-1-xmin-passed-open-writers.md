# users-1. A reader that waited for `pg_snapshot_xmin` skipped events

Status: mended

**Found by.** A tester who ran the patterns of public programs.

**How it showed.** A reader noted `max(position)` and `xmax`, waited for `xmin` to pass that, and read up to the position. It passed over an event whose insert was still open.

**Cause.** Only a transaction that asked for its id was registered, and `xmin` knew no others.

**Fix.** `pg_current_snapshot()` asks the coordinators and the shards' leaders for their open writers, and holds `xmin` at the start of the oldest. [The options](../open-writers.md) has the design. It waits for cluster version 9, since it needs new requests.

**Cost.** The caller makes one round to the coordinators, one to every shard's leader, which confirms its term, and at most one to the oracle. The call fails while any shard is unavailable. As in PostgreSQL, any open writer holds an outbox's poll back. A transfer sends and logs nothing more, and updates one small list in memory at each shard.
On a debug build and a machine with a load of about 70, the median call took 3.3, 3.4 and 4.0 ms, against 1.2, 1.2 and 0.9 ms before. A one-row insert took 7.9, 7.3 and 13.2 ms, against 7.8, 7.1 and 8.2 ms. The runs were noisy.

**Test.** Four stories in `testing/sim/tests/waits/transaction_ids.rs`, with the planted bugs `ask-no-coordinator-for-draws` and `forget-writers-that-commit-after-a-snapshot`.
