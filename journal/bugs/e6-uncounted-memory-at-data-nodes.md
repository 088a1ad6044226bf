# E6. Costly scans, waiting writers and transactions' last replies ran data nodes out of memory

Status: mended

**How it showed.** Forty scans that each computed 160 MiB for a row, 44 writers that waited with 60 MB of parameters, or 170
transactions that had locked one row of 15 MB, each took a node past twice its `--memory`.

**Cause.** Each was bounded alone, and nothing counted them together.

**Fix.** One remedy serves all such holes (`base/src/effort/memory.rs`). The allocator counts what each thread takes and frees, so
each statement and each offloaded job knows how much it has grown. Every 4 MiB a thread reads the process's resident size. Past
5/4 of `--memory`, whoever grows by more than a 32nd of what is left below 7/4 fails with `53200`. A shard asks the same before it
keeps a write's changes or its answer. Work is stopped only where a cancel could stop it, so no commit is, and less than 256 KiB
is never refused.

That net was not enough for the waiting writers, who still took a data node to 2 GiB now and then. Fifteen of them waited, with 900 MB, and
the node held twice that. There were four holes.

- A write that waits is sent again every 2 s, and the copy kept its own changes while it waited for the first one's answer, without
  asking. It now drops them (`shard/src/verbs/write.rs`).
- Only the net bounded the writes that wait, so they used up all the room that it leaves. They now have a bound of their own, which is
  half of the node's spare memory (`shard/src/footprint.rs`).
- Each connection could be in the middle of a frame of 64 MiB. A thread now reads 192 MiB of wide frames at once, and further ones
  stay with their senders (`host/src/wide_frames.rs`).
- Requests that are costly to decode were copied, and queued without bound. They are no longer copied, and past 128 MiB their callers
  are told to try again (`rpc/src/server.rs`).

| writers of 60 MB | coordinators, and threads of each | the data nodes' peak |
|---|---|---|
| 44, before | 2, 1 | 1,997 MiB |
| 44 | 2, 1 | 643 MiB |
| 88 | 4, 1 | 923 MiB |
| 176, without the bound on frames | 4, 4 | 1,648 MiB |
| 176 | 4, 4 | 794 MiB |

**Test.** `greedy::a_data_node_keeps_only_so_many_answers_with_a_wide_row`, `copies::a_write_that_waits_is_held_once_however_often_it_is_sent`,
`heavy::large_writes_that_wait_for_locks_have_a_bound_that_small_ones_pass`, `host::a_wide_frame_waits_while_others_are_arriving_but_not_for_ever`
and `links::only_so_many_bytes_wait_to_be_decoded_off_the_thread`.

**Cost.** A thread-local addition for each allocation, and one system call for each 4 MiB allocated. While a node is past 5/4 of
its memory, a large statement that did not cause that can fail too. A write of over 1 MiB gets `53200` if it must wait for a lock where 456 MiB
of writes already do. A frame of over 8 MiB may wait for up to a second behind peers that have stopped in the middle of theirs.
