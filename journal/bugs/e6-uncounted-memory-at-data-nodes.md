# E6. Costly scans, waiting writers and transactions' last replies ran data nodes out of memory

Status: open

**How it showed.** Forty scans that each computed 160 MiB for a row, 44 writers that waited with 60 MB of parameters, or 170
transactions that had locked one row of 15 MB, each took a node past twice its `--memory`.

**Cause.** Each was bounded alone, and nothing counted them together.

**Fix.** One remedy serves all such holes (`base/src/effort/memory.rs`). The allocator counts what each thread takes and frees, so
each statement and each offloaded job knows how much it has grown. Every 4 MiB a thread reads the process's resident size. Past
5/4 of `--memory`, whoever grows by more than a 32nd of what is left below 7/4 fails with `53200`. A shard asks the same before it
keeps a write's changes or its answer. Work is stopped only where a cancel could stop it, so no commit is, and less than 256 KiB
is never refused.

**Test.** `greedy::a_data_node_keeps_only_so_many_answers_with_a_wide_row`.

**What is open.** The 44 waiting writers still took a data node with 1 GiB past 2 GiB, in both runs on `f469ea56` or just after, and one of three on `11a2e39`. The likely
cause is that a shard asks only once a request of 60 MB has arrived whole. That has not been shown, and no further fix has been tried. The case is `./dev known-bugs waiting_writers`.

**For users.** Where dozens of clients may queue for one row with tens of megabytes each, leave a data node room for three times its `--memory`, or lock the row first.

**Cost.** A thread-local addition for each allocation, and one system call for each 4 MiB allocated. While a node is past 5/4 of
its memory, a large statement that did not cause that can fail too.
