# EX. Sessions with thousands of advisory locks filled the data nodes

Status: mended

**How it showed.** Eight sessions took 4,096 advisory locks each, and each of three data nodes grew by over 200 MiB. Thirty such sessions had
not finished after 50 s.

**Cause.** The request for each lock names the session's earlier ones, in case it must wait. Its shard kept that list for as long as the
lock, which came to 64 MiB a session. Each session also asked about every one of its locks twice a second. And nothing bounded the locks
of all sessions together, at 2 KiB each at their coordinator.

**Fix.** A shard drops the list once the lock is granted. An idle session asks about 64 locks at a time, in rotation, though a commit still
checks them all. A coordinator's sessions hold about 38,000 locks at most, for the default `--memory`, with a reserve for those that hold few.
The thirty now end in 6 s, with the data nodes at 33 MiB.

**Test.** `greedy::the_advisory_locks_of_sessions_take_little_at_the_data_nodes`,
`advisory::a_session_with_many_locks_asks_about_few_and_still_notices_their_loss` and
`advisory::the_locks_of_all_sessions_have_a_bound_that_leaves_room_for_those_with_few`.

**Cost.** A lock past that bound gets `53200`, as in PostgreSQL when its table of locks is full. An idle session with more than 64 locks may
learn later that it has lost only a few of them: within half a second for each 64 that it holds.
