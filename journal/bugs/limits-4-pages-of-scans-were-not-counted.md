# limits-4. Many scans at once took nodes far past their memory

Status: mended

**Found by.** A tester of limits.

**How it showed.** 100 exports of a table on 64 shards took a coordinator with 1 GiB past 3 GiB, and half of them failed. Clients that did not read their rows took
data nodes with 256 MiB as far. Small replies were refused behind pages, so a bystander got `53000`.

**Cause.** Each scan asked every shard for a page of 512 KiB at once, and nothing counted those pages. A data node read them as fast as its threads could, and
each link queued up to 128 MiB of them, with the small replies.

**Fix.** A scan reserves room for each page before it asks, from one budget for the coordinator. When room is short it asks for smaller pages, and fewer at once.
A data node's core has 16 ordinary pages at its threads at most. On each link, replies of over 32 KiB wait apart, within 32 MiB, and small ones go first.
See [the decision](../memory-for-pages.md).

**Cost.** A coordinator measures each page that arrives. A scan that is alone at a coordinator with 1 GiB has smaller pages on more than 128 shards, or 64 if it is sorted.

**Test.** `testing/sim/tests/rules/scan_memory.rs`; the tests in `crates/txn/coordinator/src/scan/page_memory.rs` and `crates/platform/rpc/src/outbox.rs`;
the exports and the clients that do not read in `tests/known-bugs/cases/crowds.py`.
