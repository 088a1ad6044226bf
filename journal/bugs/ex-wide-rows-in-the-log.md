# EX. Writing a row of more than 4 MB can hold up other writers for more than 250 ms

Status: open

**How it showed.** `ledgerline drill hostile` reported waits of up to 586 ms, nearly all while scripts updated rows of 16 MB ([the
measurements](../stalls.md#where-it-stands)). Beside twelve sessions that update such rows, a writer of other rows waited up to 1.5 s.

**Cause.** There were four. A row went through its shard's log as one entry, of 32 MB with the version that it replaces, which every
replica copied, sent and synced before the entries behind it. Three such rows filled the store's buffers, and a full store applies
nobody's commands until a flush has ended. Writers that came together read their rows in one turn. And each copy that a serving thread
makes takes fresh memory, whose page faults were most of that thread's time.

**What was done.** The first three are mended.

- A command of over 6 MiB goes through the log in pieces of 1 MiB, one at a time, and a short last entry applies it
  (`shard/src/spill/pieces.rs`). A replica is not saved while it holds pieces, [except for a snapshot](ax-no-snapshot-among-pieces.md).
- A large command waits until the store has room to spare, and the wide rows of other leaders do not count towards a pause
  (`disk/src/store/backlog.rs`).
- Writers of a row that is known to be wide take turns at the thread, and its command is encoded on another.

These are release builds, with twelve writers of 16 MB on three data nodes, on 32 cores that other work shared:

| | load average | waits over 250 ms | longest |
|---|---|---|---|
| before, disks in memory | 61 | 18 | 1,512 ms |
| after, disks in memory | 56 | 1 | 254 ms, and the next 104 |
| after, all nodes on one busy disk | 56 to 92 | 6 to 20 | 1,019 to 1,931 ms |

**What is left.** A serving thread still reads the row twice, and copies it twice into the store. That takes some tens of milliseconds
where fresh memory is cheap. In the last row's runs it was not: the virtual machine's page faults took most of the thread's time, while
few syncs took over 80 ms. Ending that needs a store that takes a value without copying it, and reads wide ones off the thread.
Hundreds of sessions at once on narrower rows have the same effect, and so have a hundred readers of wide rows at one coordinator.

`ledgerline drill hostile` has since been run only at load averages of 60 to 100, where it stopped no node and took none past 400 MiB, but
counted 2 long waits in 26,217 statements, and 24 in 27,701. It has not been tried on a quiet machine.

Sampling the processor time of each turn of the serving threads, under the drill's scripts of huge things, found [long steps at the
coordinators](ex-long-steps-at-a-coordinator.md), which are mended. No turn of a data node took 100 ms, even in runs at load averages of over 100 whose
bystanders waited for up to 2.2 s. So those waits were for a processor or for the shared disk. A crowd that writes 60 MB of values each
does still make turns of up to 300 ms at both ends, where the requests are encoded and decoded.

**A crowd of large commits.** With 300 sessions that each changed a row of 450 KB, a profile showed that copying was not the main cost. Half of a data node's thread went to reading entries
back from the log, in order to apply them: a group cached 4 MiB, while each leader lets 8 MiB of large prepares be on their way. Entries that are not yet applied may now fill the cache four times (`multiraft/src/log.rs`).

This is the most processor time that a data node's thread took during one small update, in debug builds that ran side by side, once each, with disks in memory and a load average of about 200:

| | first update of each row | second | inserts |
|---|---|---|---|
| before | 1,461 ms | 543 | 1,015 |
| unapplied entries are cached, which was kept | 924 | 234 | 258 |
| and 2 MiB of large prepares on their way | 416 | 113 | 194 |
| and one such prepare at a time | 314 | 86 | 46 |

The narrower lanes finished as soon, but were not kept. Where syncs are slow they would divide the rate of large commits by as much, and a prepare that waits too long fails. The lane should follow how long its commands take, which was not built.
Nor would that be enough: the first column probably also pays for rows that are read in one turn, before they are known to be wide. For rows of 16 MB the cache changed nothing, at 118 ms before and 140 after; their bystanders' longer waits were mostly for a processor.

With these changes, and that for [crowds of costly statements](ex-a-crowd-of-first-slices.md), `drill hostile --seed 1` ran twice on a debug build, with disks in memory and a load average of about 200. With 8 connections it passed: 16,798 statements in 49 s, and a longest wait of 212 ms.
With 24 it failed: 95,324 statements in 140 s brought 15 long waits, of up to 1.2 s, and no other harm. The two runs say nothing of a quiet machine.

**Test.** `./dev known-bugs writers_of_wide_rows`, which now passes on some runs, and `a_crowd_of_large_commits`. For what is mended, `stalls::a_large_commit_is_applied_without_being_read_back_from_the_log`,
`sizes::a_transfer_goes_between_the_pieces_of_a_very_wide_row` and the four stories after it, and
`backlog::tests::large_writers_wait_for_a_flush_before_their_rows_can_make_all_pause`.

**Cost.** A shard's log has three more kinds of command, which an earlier version cannot read. On a slow disk, wide updates take up to
twice as long. A store's buffers may hold up to 100 MiB more, for the default `--memory`. A group that is behind in applying caches up to 12 MiB more, and a node's groups together up to 192 MiB more.

**For users.** If other writers must never wait 250 ms, keep rows under 4 MB: store a larger value in several rows.
