# Backup and restore

## The problem

The only online backup was a dump, which restores about 80,000 rows a second and to one moment only. The aim: 40 million accounts backed up in 30 s and restored in 60, to any moment, at most 2 s behind.

## What a backup holds

| option | for | against |
|---|---|---|
| SQL, as `pg_dump` writes it | any release reads it | Every index is built again. Replaying changes across DDL needs every kind of DDL as SQL |
| the stores' own files | a copy costs almost nothing | They hold all history, prepared rows and three copies' worth of shapes. They fit only the same shards |
| **stored keys and rows** | A key ends with its slot, so it fits any cluster. The catalog is rows too, so roles, indexes and DDL need no code. The stream of changes gives the same bytes | The encodings of rows and of the catalog must stay readable, as they must anyway |

Only the last was built. Chunks are compressed with LZ4: 8 million accounts take 93 MiB, or 12 bytes each.

The command reads the shards itself, as a coordinator does. So the nodes need no access to the folder or the bucket, and no keys. A page names the rows that are locked or spilled, and the command reads
those in the ordinary way, so the rules for prepared rows are not written twice.

Which tables are copied is decided by the catalog of the snapshot. Going by table tombstones would have been wrong twice: a tombstone is deleted before every replica has purged, and is void after a recovery.

## How a restore writes

| option | against |
|---|---|
| a new log command that takes in rows unlocked, behind a fence on the whole cluster | a new format, a new state of the cluster, and new cases for splits and the stream of changes |
| one transaction | An interruption loses everything, and then has to undo it |
| **many ordinary transactions, and the catalog last** | Each row is locked and logged |

Rows whose storage no definition names cannot be reached, so the last commit is the fence. The first try restored 8 million rows in 9 s on a machine with a load of 90, so no faster path was built.

Three things had to be kept out, and each has a story:

- **A second restore that wakes late** would overwrite a cluster that serves. So each transaction locks one row that names its owner.
- **A client's new table** could be given the number of restored storage. The restore draws from the OID counter with a high origin, which counts only if nobody has ever drawn. That claims the numbers and proves them unused in one step.
- **A namesake.** I guessed that a `CREATE TABLE` which was open across the last commit would fail its own check. The story showed both committing. The restore now locks its names, as DDL does.

## Sequences

They are overwritten in place, so neither a snapshot nor the stream has them. Their stored rows run ahead, and after a recovery may be behind. So each is asked for its position *after* the commits
that it must cover, once in each round. A restore puts that into the definition, as its origin, and so commits it with the catalog. A moment inside a round takes the further of two positions.
The cost is one request for each sequence in each round, which would matter at about ten thousand sequences.

A check of that found one way to repeat numbers. A sequence is seen up to a second after its round's last commit, or hours after if the follower was stopped. A `setval` backwards in between was believed at once,
so a restore to just before `DELETE FROM t; SELECT setval(...)` could give old numbers again. Each round now notes when it looked. A step back that was seen after the moment makes the sequence leap from its earlier position, as in a forced recovery.

A `setval` to a number between the last position seen and the true one looks like a step forwards, and is still missed. So is one while the first snapshot begins. To catch those, a sequence's row would need a history.
`./dev known-bugs a_restore_to` shows the first.

## Following

Each process writes chunks under a name of its own, and the manifest only counts them. So the manifest stays about 100 bytes, and two followers cannot spoil each other's files. A manifest with a line for each chunk
would have grown by 170,000 lines a day. With no manifest, a backup that had lost its last files would have looked whole.

A cluster whose folders are put back keeps its id, and soon has later timestamps. A follower would have added its changes to rows that it no longer had. So before each manifest, the follower commits a
note of how far that will reach, and it goes on only if it finds the last one.

## Figures

One run of `bench/backup BINARY 40000000 12` on 32 cores, with 1,024 clients. The backup's folder was on the nodes' own disk.

| | aim | measured |
|---|---|---|
| backup, beside transfers | 30 s | 5.1 s, and 500 MiB |
| restore | 60 s | 27.0 s, and the books agreed |
| p99 at half the peak, in the 12 s around the backup | 50 ms | **105 ms.** It was 60 ms with no backup |
| a follower's lag at the peak | 2 s | at most 0.9 s |
| the peak, followed | within 10% | 60,264 a second against 73,384, beside a script that started five commands a second to read the lag |

With a million accounts, a change feed and a follower together left 82,800, 91,900 and 94,200 transfers a second, against 101,900, 98,900 and 96,000.

The fuzzer ran 3.3 million inputs through the decoder, and found nothing. The simulator's backups found a fault elsewhere: a false alarm of lost commits, which kept a data node out.

## Pacing

A fixed rest ("Rest after each page of a backup") would slow an idle cluster's backup too, and was never timed. Instead each page takes its turn at the throttle that [refills](refills.md), moves and splits use.
One cluster of 40 million accounts, with a peak of 77,000 transfers a second at a p99 of 27 ms, ran at half that twice over:

| | the backup took | the transfers' p99, ms |
|---|---|---|
| no backup, for 8 s | | 94; 103 |
| paced, for 12 s | 5.7 s; 5.6 s | 89; 79 |
| not paced, for 12 s | 5.4 s; 5.6 s | 92; 71 |

**Pacing gained nothing here, and 50 ms is missed even with no backup.** It is kept because it bounds a backup where syncs do slow down, and makes `--copy-rate` apply.

The guess that the backup made this tail was wrong. With none, the p99 is far worse at half the peak than at the peak, and worse in 8 s than it was in 12.
One stall of about 180 ms at the start of each paced run of pgbench would explain both. That was not checked.
