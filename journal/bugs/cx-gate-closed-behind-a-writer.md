# CX. A writer whose row came after a gate had closed got a needless deadlock

Status: mended

**How it showed.** In the simulator, under `--fault repeat-across-split --sideshow rewrites`, a READ COMMITTED writer of one table got `40P01` beside transactions that began with `LOCK`.

**Cause.** A gate can close behind a writer: its first row is slow to arrive, or, as in that run, a keeper that has lost its locks closes its gate late. The writer's next
statement saw that gate, and queued for the lock on the table's definition. If another had that lock by then, or was ahead in the queue, that one waited for the writer's row.

**Fix.** A keeper also holds a lock that stands for its gates alone. A writer that finds a gate closed on a table that it has already written waits for that lock instead,
and the next keeper waits for the writer as for any other (`sql/src/catalog/gate.rs`). If the first keeper commits, the writer still gets `40001`.

**Test.** `definitions::a_writer_whose_row_came_after_a_gate_had_closed_does_not_queue_behind_the_next_keeper`, in `sim`. The planted bug is `queue-behind-the-next-keeper`.

**Cost.** One more lock, and so one more round trip, for a statement that puts up a gate.
