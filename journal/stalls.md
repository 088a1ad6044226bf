# The stalls that the hostile client left

Wide rows now go through the log [in pieces](bugs/ex-wide-rows-in-the-log.md), and one cause of stalls on a busy machine
[has since been found](bugs/ex-sockets-unread-between-slices.md).

The [first million](hostile-client.md#where-it-stands) hostile statements held a bystander up for over 250 ms 29 times, even without
wide rows. All figures here are from the debug build, with disks in memory, on 32 cores with a load average of 58 to 80. Before and after
ran side by side, each on a cluster of three data nodes, while one client made transfers.

## Wide rows

Under the script `huge rows`, the serving threads' time went to the kernel's locks and page handling, and a quarter of it to `memmove`.
Checksums took 3% and TLS 4%. So it is the copies, and the fresh memory that each needs. Two kinds were there only because a buffer grew:
one that was exactly full after a row was copied whole for the next field, and a long frame was received into a buffer that doubled nine times.
Both are gone, but **one update costs about what it did**. The row is still copied into a command, an entry, two frames, a batch and a run.

A node already logged one wide command at a time. But it began the next at once, and a transfer goes through the log several times, so it met
one each time. Now a command of over 2 MiB has the node's lane to itself, and the lane then rests (`shard/src/spill/lane.rs`).
The longest wait in ms, as a range over two to six tries:

| updates at once | row | before | over 4 MiB, rest as long as it took | over 2 MiB, rest twice as long |
|---|---|---|---|---|
| 1 | 4 MB | 43 to 111 | 39 to 81 | 68 to 121 |
| 1 | 8 MB | 85 to 158 | 85 to 174 | 104 to 143 |
| 1 | 16 MB | 181 to 309 | 201 to 314 | 167 to 252 |
| 8 | 2 MB | 151 to 215 | 123 to 194 | 62 to 73 |
| 8 | 4 MB | 276 to 412 | 187 to 215 | 116 to 182 |
| 8 | 8 MB | 359 to 433 | 152 to 342 | 129 to 163 |
| 8 | 16 MB | 660 to 1,021 | 405 to 568 | 252 to 343 |

The last is built. The wide writers pay: eight updates of 16 MB take 2.0 s, where they took 1.3, and a large `COPY` at the same node waits
out the rests too. Three leaders can still each send a wide entry at the same moment, which is why the guarantee names 4 MB and not 8.

## Large selections

A scan's selection and parameters were encoded for each shard and page, all in one turn, and decoded on each data node's serving thread.
Giving way between shards would only have spread the same wait over the turns that a transfer needs. They are now encoded once, off the thread if they
pass 128 KiB, and decoded by the thread that reads the page. Large requests take turns in a lane like the log's. With an array of a million
integers the longest wait fell from 83 to 148 ms to 6 to 13. A `bytea` was also encoded one byte at a time, and no longer is.
A write's parameters are still encoded on the serving thread, for each piece.

## The rest

- **The purge** searches a frozen view, off the thread. Afterwards it checks that no split or snapshot has come between. We did not confirm that deletions made it slow.
- **`SET (a, b, ...) = source`** is parsed off the thread if the grammar's copies of `source` pass 1 KiB for each byte of the text, and they now
  count against `--memory`. A fixed threshold would have let a short text hold sixty statements that each came just under it.
- **An enum's labels** were listed anew for each call that needs them. With 3,000 labels, 20,000 calls of `enum_first` took 5.0 to 5.6 s, and now 0.3 to 0.4.

## Where it stands

**The verdict is still not clean.** With `--seed 1 --connections 24` and no script left out, 287,253 statements in 117 s brought no death,
internal error or unplanned election, but 12 waits of over 250 ms, the longest 586. Eleven came within four seconds in which two scripts were
updating rows that they had padded to 16 MB. The longest has no known cause. `--scripts 'huge rows' --connections 4` brought 3 long waits
in 130 statements, where it had brought 18 in 124. Such rows have since been [staged through the log in pieces](bugs/ex-wide-rows-in-the-log.md), which has later results.
