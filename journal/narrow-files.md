# Narrow files, so that no compaction fills a disk

## The problem

[A restore that did not fit, run again](bugs/small-disks-still-fill.md), filled disks of 1 GiB. RocksDB puts an ingested file as deep as it can, and does not cut it.
After a load in order of key, a flush of 1 MiB landed at level 5 above all of level 6, and its compaction rewrote the store. [The account](disk-account.md) claimed room only for level 0's compaction, and nothing while level 0 was empty.

Reading RocksDB's picker showed two more ways for a file to be wide. A bulk file slips beneath a sparse file that spans its group, since ingestion looks at keys and not at ranges.
And a file that was cut under a limit of 1.6 GiB stays so when the limit shrinks with the free space. That limit also did not shrink at all until the first level did, so 1.6 GiB was allowed with 2 GiB free.

## Options

Only the last was built. The others were ruled out by reading RocksDB 11.8 and its binding.

| option | verdict |
|---|---|
| `SstFileManager`, or `CompactFiles` | The C API has both. The binding has neither, and gives out no handle |
| Cut a flush's file where it overlaps too much, as the bug's file proposed | A flush cannot know which level its file will reach. In level 0 each piece counts as a file, so 8 would start a compaction and 48 would stall flushes. It does nothing for the other two ways |
| Only claim room for the widest file | The claim is then the whole store. A node with such a file from 0.4.1 would refuse writes on a half empty disk, and nothing would ever release the claim |
| Pause compactions that do not fit | Level 0 then fills, and the node stalls where it used to halt |
| Cut RocksDB's output at each group, as TiKV does at regions | Ends only the bulk files' way, and a group can be larger than the free space's eighth |
| **A marker, and the claim** | Chosen |

A *marker* is a tombstone for a key that does not exist. It is the one thing that we can send through level 0 into a chosen range.
Written before a flush is ingested, it keeps that file in level 0, from where RocksDB cuts it like any flush of its own. Compacted by hand, it makes RocksDB rewrite a wide file from above, which cuts it, and then takes only one piece down.

A flush gets a marker only if it spans more than the limit and no file of level 0 is known to hold it up. So a store of under 1.6 GiB on a roomy disk never writes one.
The marker's key is found absent under the lock that ingestion takes. A key that merely looked impossible would have been a way to lose a row.

## On real disks

Three data nodes, each on a tmpfs of 1 GiB, whose reserve is 341 MiB. Release 0.4.1 was a release build and this one a debug build, run alternately on a busy machine.

| load | 0.4.1 | now |
|---|---|---|
| a backup of 700 MB is restored twice: the least free MiB on any disk, in each of 8 clusters | 0, 0, 0, 276, 284, 40, 2, 267. Two nodes halted | 286, 251, 240, 279, 289, 269, 280, 288. None halted |
| rows of 1 kB with random keys until `53100`, one run | 318,000 rows, and 288 MiB | 296,000 rows, and 337 MiB |
| 240,000 rows in order, then sparse updates with 12 restarts and kills, one run | 330 MiB | 396 MiB. Every row was right on both |

So the claim costs the smallest disk 7% of its rows. The parts were not measured apart on real disks. In the unit tests, a store of 36 MiB with a limit of 4 MiB:

| | claim |
|---|---|
| a wide file at level 5 | over 32 MiB |
| the same flush, kept in level 0 | under 4 MiB |
| the wide file once it is cut, which rewrites at most 4 of the 24 bottom files | under 14 MiB |

## Files that were rewritten for their age

`ttl` defaults to 30 days, and so does `periodic_compaction_seconds` once there is a compaction filter. We had put off the rewriting of bottom files by a year, and missed both.
They are now 0. The sifter compacts garbage and the scrubber finds damage, so age tells nothing more.

## What remains

A store that 0.4.1 left with a wide file may begin that compaction as it opens, before the sifter's first round at 5 s. It then needs the room, as it would have under 0.4.1.
The claim follows the files within 250 ms, and the reserve covers that lag.
