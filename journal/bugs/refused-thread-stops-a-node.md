# A refused thread stopped a node

Status: mended

**Found by** a tester of rights and limits (rights-6).

**How it showed.** At a limit on threads, two data nodes of three stopped together during a load, and a coordinator stopped at `repeat('a', 9000000)`.

**Cause.** `bulk::write` panicked if a scoped thread was refused. Tokio's `spawn_blocking` panics if its pool has no thread and cannot start one, and its lookup of host names uses that pool. The host halted if a late event loop or handshake thread was refused.

**Fix.** A flush writes its bulk files itself, with as many helpers as it is given. The host has a small pool of its own, and starts every late thread through one function, which tries again every 20 ms while the work waits. Keeping a thread in each of Tokio's pools for good was the alternative, but there is a pool for every event loop, and each idle thread keeps its allocator's memory.

**Cost.** Not measured. The pool is a queue under a lock, as Tokio's is. Threads that RocksDB starts by itself are not covered.

**Test.** The tests in `crates/platform/host/src/threads.rs`, which make the host's spawn fail; `bulk_files_are_all_written_though_the_system_refuses_every_thread`.
