# One account of a disk's room

**The problem.** The [reserve](full-disks.md) was heeded only by SQL's writes and by the balancer's plans, and went by the file system alone.
Five other writers could each halt every data node: a feed's backlog, a large delete with its rollback, a restore, a split, and a compaction.

**The rule.** What cannot be refused counts as taken before it is written: unflushed rows, rollbacks and the next compaction.
Whatever can be refused, or made to wait, goes by what is left. Reports carry that figure in place of the file system's, so no message changed.

## Options

| question | option | verdict |
|---|---|---|
| a backlog with no room | wait | No. The reader keeps its hold on history, so the room may never come. |
| | refuse the reader | No, for the same reason. |
| | **sort the earliest 8 MiB in memory** | Chosen. The walks grow with the square of the backlog, but only on a tight disk. |
| a fast writer | a leader refuses by its own disk alone | No. One full disk would stop writes, which one dead node does not. |
| | **by its own disk, once the cluster is full** | Chosen. Three quarters of a reserve lie between the two, so the word has come by then. |
| a rollback's claim | stored with the spill | It needs a new format, and [came later](bugs/kx-restart-forgets-a-rollbacks-room.md). |
| compactions | RocksDB's `SstFileManager` | Our binding lacks it. |
| | claim the room, and no more | Not tried alone. In a small store the claim would be the whole store. |
| | **claim it, and shrink the first level with the free space** | Chosen. |

## On real disks

Three data nodes, each on a tmpfs of 1 GiB, with a debug build on a busy machine. Each line is one run.

| load | build | outcome |
|---|---|---|
| rows of 1 kB with random keys, until `53100` | no account of compactions | refused at 352,000 rows. One store then grew to 728 MiB, and its node halted |
| the same | final | refused at 246,000 rows. No disk fell under 401 MiB |
| then a `DELETE` of nine in ten, twice | final | `53100`, and no disk fell under 225 MiB. 35 s after a `DROP`, each store took 5 MiB |
| five consumers return to 130,000 rows, with 500 MiB free | final | no disk fell under 474 MiB. A sixth then read all its changes in 3 s |

So on the smallest disk the account costs 30% of the rows. The wrong guess was that the reserve already covered compactions.
The reported cases hid that, since their keys rise.

## Every command says where its room comes from

Three more writers were then found that took no room: [locks](bugs/kx-locks-fill-the-disks.md), [a rewind](bugs/kx-rollback-to-fills-a-disk.md) and
[a split's followers](bugs/kx-a-split-fills-its-followers.md). So `shard/src/disk_room.rs` sorts every command into checked, awaited, granted or exempt, in a match with no wildcard.
The plain way to log a command asserts that it needs no check. That makes an author answer, but cannot show that the answer is right.

A spill is refused by its request, and not by its command, since a `DROP` or a rollback spills the same commands as a user's lock.

[Two writers are not commands](bugs/kx-no-room-after-a-drop.md): a replica's purge, which now waits, and the log, which is bounded but claims nothing.

## Left for later

A follower applies whatever its leader logs. So a node whose disk alone is full, and whose replicas have nowhere to go, still halted. That has [since been mended](bugs/kx-one-full-disk-halts-its-node.md).
