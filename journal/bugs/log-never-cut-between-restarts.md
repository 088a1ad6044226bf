# A node that kept restarting never cut its log

Status: mended, unless a replica stays away

**Found by** a test of power cuts. A data node with 14 MB of rows halted on its disk of 1.5 GB, with 1,051 MB in raft-engine's `.rewrite` files. Nothing was lost.

**Cause.** A log is cut only after a flush that its thread asked for. A thread asks once it has applied 85 to 128 MiB, or when it is quiet, and it counted from zero at each boot.
The store also flushes by itself, so a restart replayed little. A node that restarted sooner under load therefore kept every entry, and the engine copied them forward.
[The earlier fix](ax-log-grows-through-restarts.md) for such a node made the engine free what had been cut, but nothing was.

**Wrong guesses.** The longer log for a replica that is away is no larger than the rows, here 14 MB. The engine's thresholds could free nothing, since the entries were live.
The first fix added up the sizes that the log keeps in memory, and its test still failed: an entry from an earlier boot counts there as 64 bytes.

**Fix.** A group that opens reads up to 4 MiB of the log that its store has already applied. If a thread's groups find 4 MiB in all, it asks for a flush at once, which is cheap since the store has only just opened.

**Figures.** Three data nodes ran the load of `tests/promises/power-cut` for three minutes, and all lost power after each 3 s of it. Each version ran once.

| | large updates | the largest log |
|---|---|---|
| before | 37 | 1,229 MB, and growing with each update |
| after | 94 | 366 MB |

**What is left,** by reading. The first two are a [known issue](../../docs/known-issues.md#outages-and-recovery).

- A shard keeps 128 MiB for a replica that is away, however small the disk.
- Entries from earlier boots count as 64 bytes towards that, so each restart can add as much again. The log would have to report their sizes.
- The engine judges the garbage in its `.rewrite` files by entries and not by bytes, so many small live entries can keep large dead ones.
  It deletes none of those files until it has copied all that is live, and begins again after a restart. Both matter only while a long log is kept.

**Test.** `a_node_that_keeps_restarting_still_cuts_its_log`, among the stories of `multiraft`. Without the fix nothing is cut, and it fails at 6.8 MB.
