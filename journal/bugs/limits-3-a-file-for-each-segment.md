# limits-3. Data nodes that could open 1,024 files halted together

Status: mended

**Found by.** A tester of limits.

**How it showed.** With a limit of 1,024 open files and 16 shards, two of three data nodes halted with "Too many open files", after 35 s of updates to a table of 20 MB.

**Cause.** Each flush makes a segment for each shard, up to 128 apiece, and RocksDB was left to keep every file open.

**Fix.** RocksDB keeps at most half of the limit open, as that stands when the node starts. All shards together have at most a quarter of it in segments, as it stands at each flush.
The second bound is needed because a read holds its files open whatever RocksDB's bound is, and because that bound cannot be changed while the node runs.

**Cost.** Past its quarter, a node's further history is compacted like rows. Under a limit below 1,048,576, which is the systemd unit's, a restarted node opens most files at their first read.

**Test.** `crates/platform/disk/tests/open_files.rs`; `data_nodes_that_may_open_1024_files_survive_plain_updates` in `tests/known-bugs/cases/crowds.py`.
