# Building an index in bulk

**The problem.** A build took 12.7 µs a row, 11 times PostgreSQL's time. Every row came to the statement's thread whole. Its entry was locked, the row read again, and the entry written and committed, four batches at a time.

**The roofline.** Each of three replicas must log an entry of some 45 bytes, apply it, and later write it to a table file. Only the first two hold up the build. They take about 0.3 µs an entry on a node's own threads,
which also serve transfers. All else can be spread over idle cores.

| option | why, or why not |
|---|---|
| more batches at once | The statement's thread and the leaders' lock tables would still touch each entry three times. |
| each replica builds its own entries, from one short command | Least of all to log. But it serves only entries that live with their rows, and a replica would have to read its store to apply a command, which none does. |
| write table files, and ingest them | Backups, the change stream, splits and going back to a moment all follow transactions. Each would need a second way. |
| load from a snapshot, and then mend the rows that changed | A builder that dies between the two leaves wrong entries, and writers meanwhile meet duplicates that are not there. |
| **load as a spill, at untouched keys only** | A spill is already logged, handed over, split, undone and backed up. So there is no new log command or stored state, only one request. |

None of the others was built.

**Why an untouched key is safe.** By then every writer keeps the index up. One that changes a row after the snapshot must remove the row's old entry.
That used to leave only a lock if there was no entry, and now leaves a tombstone. So a key with no lock and no version belongs to a row that has not changed, or whose writer will come later and remove it.
A tombstone at a unique key does not say whose it was, so a touched key is not skipped. It goes the old way, which is also the only one that reports a duplicate.

A build that began before an upgrade may have had writers on the old release. Waiting for those would have made every adoption wait too. Its row says instead whether it may load.

Three planted bugs leave out one of the three checks each, and stories catch them (`testing/sim/tests/rules/index_builds.rs`). `testing/model/src/index_load.rs` has the rules for one key.
The catalog is spared the tombstone, since the keeper of a gate learns from the same answer that its gate was taken away.

**What it costs.** A round of entries is sorted in memory, up to a quarter of what the coordinator's statements may hold. Later rounds fall among earlier ones, so their keys are sought one by one once the index is eight times a round.
A writer that wants a key of a lot waits for that lot's commit. A coordinator that dies loses a round's sorting. Under a savepoint, and before cluster version 8, entries are ordinary writes.

**Measured** at commit 7c580330, and not again since the port, on 900,000 rows, with three data nodes on a machine of 32 cores that was also compiling. The parts were built together, so none has a figure of its own. PostgreSQL had `fsync` off.

| index | at a load of about 40 | PostgreSQL |
|---|---|---|
| on a numeric | 483 ms | 623 |
| on two columns, whose rows are in order | 636 | 350 |
| unique, concurrently | 355 | 457 |
| in a transaction | 478 | 311 |

Since the port, one index on 200,000 rows has taken 242.8 ms against PostgreSQL's 133.2, at a load of about 55. It took 3,035.8 against 225.0 before.

At a load of 110 builds took twice PostgreSQL's time, since their threads have low priority. In all they use about 4 µs of processor time a row. Of that, 42% is the three stores' flushing, merging, compacting and scrubbing, and 27% the nodes' own threads.
At that load the p99 of 2,000 transfers a second was 0.6 s alone, and 3.1 s beside builds run back to back. Only the lane for large commands paces a build.

## Builds that are interrupted

In 0.4.1 two builds got no answer in 75 s, beside a rolling restart and a drain. That did not repeat with bulk builds. These built an index on 4 million rows under 300 transfers a second, at a load of about 60, once each:

| beside | the index was valid after |
|---|---|
| nothing | 11.5 s |
| a rolling restart of the data nodes | 6.9 s |
| a data node killed every 2 s | 13.8 s |
| the two coordinators killed in turn, one every 4 s | 31 s |

Reading the code for the last row showed three ways to lose work. The first two have stories with planted bugs.

| fault | fix |
|---|---|
| Progress is recorded only after a round, which is up to 16 million entries. An adopter that dies within its first round has gained nothing, and after three such the index is removed. A round that ended within a page recorded nothing at all | After an interruption rounds start at a 256th of their size, and double. The frontier is noted between pages |
| The builder's lock is lost with its shard's leader, and was not taken again. Another coordinator then built the same index beside it, and used up an adoption | The builder takes the lock again every 100 ms, and an adopter must find it free twice, half a second apart |
| A lot had three attempts with no pause, and an entry that was left had one. Then the whole round was read and sorted again | Each has twenty, with a pause after a fault |

Small rounds from the start would also save the first round. They were not built, since every build would pay for later rounds that fall among earlier ones. The time beside killed coordinators was not measured again.

With the fixes, one build on real processes ran beside a rolling restart, a split and two kills. It ended without an error, and its index matched all 4,005,464 rows. **It took 112 s, so it does not show the time that was sought.**
The cluster ran at the lowest priority on a full machine, where two nodes' threads waited for a processor 6 and 12 times as long as they ran. A build with no restart or kill, at the same priority and a higher load, had not ended after 120 s.
The drain of that run was refused, since a node had yet to come back. So a drain is covered only by a story, in which each build beside all four kinds of fault must end within 20 s.
