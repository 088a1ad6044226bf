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
