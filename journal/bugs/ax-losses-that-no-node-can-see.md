# AX. After several faults, data can be lost in ways that no node can tell from a safe case

Status: open

Each has a case in `tests/known-bugs/cases/lost_copies.py`, or for `init` in `founding.py`.

**Two wiped or [old](ax-old-disks-that-all-lack-a-commit.md) disks and a third that is behind.** The shard [waits for `recover`](ax-two-wiped-disks.md) if the map's leader knows that it had got further. That leader does not know of
the last half second before the loss, and knows nothing if it has restarted, or taken the lead, since. For [the oracles' own two groups](ax-two-wiped-oracles.md) the other nodes keep that note, until they restart, and it stops only two empty oracles, not one with an old disk.
In those cases every disk and memory that is left is just as it would be had the third copy kept up, and then the two must refill by themselves (promise 61).
To wait after every double loss would close this, and would stop that. A note in the map's log would outlive a restart, but the last half second could be covered only if every commit
waited for the oracles' disks, or for all three copies, and then one dead node would stop a shard (promise 54).

**`vouch` for an old disk.** It is refused on the same evidence, and with the same gaps, and only while a second copy answers. After a power cut there is none, and `vouch --all` must then accept disks that look just like old ones (promise 68).
[Damage to the last 250 ms of a log](ax-log-that-lost-its-end.md) looks like a torn write.

**`recover` from a copy that was behind.** The commits are on no disk that is left. To refuse would keep the rest of the shard's rows from their owner too, so it says what may be lost, and asks.

**Nodes that were given up and still run.** To a coordinator that reaches only them, they are a majority of every group, with one copy cut off, and must serve (promise 54).

**`init` from an old backup.** That backup, with no oracle running, is just what the first `init` sees.

**For users.** If two of a shard's disks are lost and the third node was not running and up to date at the time, look for the disks before you start either node on an empty folder,
and check balances afterwards. Vouch only for disks that were never put back from a copy. Switch lost machines off before `recover`. Never run `init` to revive a cluster.
