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

Hundreds of costly statements that reach one coordinator's thread in the same instant also hold up its other sessions. Each is parsed there if it is
under 8 KiB, and has a slice for planning before it gives way, so one turn takes the sum of them all. With 500 that were nested 490 deep, that was 0.6 s in a release
build and up to 1.6 s in a debug one. Ending it needs a budget for a turn's first slices, which every short statement would have to pass. That was not tried.

**Test.** `./dev known-bugs writers_of_wide_rows`, which now passes on some runs, `a_crowd_of_large_commits` and `a_crowd_of_deep_statements`. For what is mended,
`sizes::a_transfer_goes_between_the_pieces_of_a_very_wide_row` and the four stories after it, and
`backlog::tests::large_writers_wait_for_a_flush_before_their_rows_can_make_all_pause`.

**Cost.** A shard's log has three more kinds of command, which an earlier version cannot read. On a slow disk, wide updates take up to
twice as long. A store's buffers may hold up to 100 MiB more, for the default `--memory`.

**For users.** If other writers must never wait 250 ms, keep rows under 4 MB: store a larger value in several rows.
Give sessions that send hundreds of complex statements at once a coordinator of their own.
