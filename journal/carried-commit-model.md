# The carried commit: its model, the oracle and `recover`

A [carried commit](carried-commit.md) is durable only at the oracle until its shards have logged it. The first design of it lost and tore commits, which a model of one row and three writers showed.
That model had no second shard, additions, splits, handovers, leases or failing oracle. This entry is about the model that has them, and about the oracle's side.

## The model

`testing/model/src/carried` has two rows, in two shards or in one that splits. It has no reader: every state is checked instead, at every leader that may answer and at every snapshot.
A reader as a process would have multiplied the states, and could have seen nothing more. A state from which no step leads must have no lock left and no row at the oracle, which catches waits that never end.

It does not run the commit machine. That keeps whole decisions on the heap, and this model needs to copy a state in one move. `testing/model/src/coordinator.rs` runs the machine's handling of a declined commit.

The tests search about a million states in 12 s of CPU, and catch 32 planted faults. A second model of lost disks catches 7 more. The example `search` has the larger scenarios:

| scenario | states |
|---|---|
| two transfers, one with an addition; both promises, fallback and a crash | 10,129,331 |
| fallback beside a deposed leader | 7,089,926 |
| fallback, and an oracle that loses its tail | 12,560,172 |
| a split with fallback; with a deposed leader | 4,630,197; 1,019,475 |
| two additions and a write, with both promises | 2,505,094 |
| sweeps, second tickets and forgetting | 3,466,624 |
| starting and stopping carrying, through a split and a crash | 32,234,968 |

Two transfers with fallback and a deposed leader, and one transfer under every kind of failure at once, were stopped before they ended. So those combinations are left to the simulator.

The model has since been given the one command that holds a carried commit's plain writes, with its additions as parts before it, and a fault that names a commit ahead of its rows. The counts above precede that, and the larger scenarios were not run again.

### Rules that the design lacked

| rule | without it |
|---|---|
| The oracle refuses a takeover that a later one has superseded | A slow leader asks after its successor has had the rows dropped. It is told that there are none, and answers within the lease that it inherited |
| A coordinator replaces promises by slots, and not by shard | After a split, the parent's next promise replaces the one that also had the child's rows |
| A mark that has fallen back to a prepare still logs that it may have been carried | A late copy of the first request commits, and a successor replays what the log has |
| Rows that a parent promised are kept until both halves report | The child takes over after the parent's report, and lacks its half |
| With the oracles lost, a leader that has marks or has not caught up proves nothing | `recover` says that no commit is lost, when one is lost whole |

These came from reading, before the model ran. The model confirmed that each is needed, and found no further one.

### Wrong guesses

- That letting a leader lock rows before it has caught up would show by itself. The catch-up takes such locks away again, so the fault also had to let it prepare.
- Three large scenarios reported a lock that waits for ever. The model lacked the sweep of a committed transaction's name from the half of a split that has none of its rows. The database has that sweep.
- That blocking finishes behind the fence keeps all evidence. A story lost a commit with two oracles, and `recover` called that safe: after 2.5 s the leader had lifted its mark, on the word of the last oracle, which had never heard of the commit.

## Choices at the oracle

| question | options | chosen, and why |
|---|---|---|
| What does a takeover fence? | A shard, with a child also naming its parent's position; or slots | Slots, ordered by shard and position, since slots move only to younger shards. A child then needs to know nothing of its parent. A recovery can undo a split, so the first takeover of a new generation clears the rest |
| How are rows kept? | A key for each commit and shard; or each log command as it came | The command. A commit then costs no allocation and no key, and only a takeover decodes one. A shard with no leader pins other shards' rows too, but only those of its last fraction of a second |
| How does the budget reach coordinators? | With timestamps; or with decisions | With decisions. The reply that has timestamps can gain no field without a second form of three messages, and every commit passes through a decision anyway. The price is that a coordinator's first commit is never carried |
| What is the budget? | A bucket of bytes; or a share of transactions | A share. An empty bucket declines commits that have marked already, and each then pays a round of the oracle more than two phases would. The share is whole up to 16 MiB a second of demand, and falls to none at twice that |
| Is every report of logged rows recorded? | Yes; or only one that drops rows | Only those. A report raises the position that a last copy must reach, so an idle shard would otherwise look behind for lacking only resolved timestamps |
| Whose disk counts as filling? | The primary's reserve; or a fixed floor at every oracle | The floor. An oracle works out its reserve only when somebody asks for its report, so a standby's was zero, which a story showed |

## What a carried commit costs the oracle

`crates/cluster/oracle/examples/decisions.rs`, with 100 bytes for each of three shards. It ran on 12 cores of a busy machine, built without LTO, three times in turn. These are µs of CPU for each decision.

| decisions under way | thread | without rows | with rows |
|---|---|---|---|
| 2,048 | the primary's | 0.66, 0.67, 0.74 | 2.92, 3.19, 3.02 |
| | a standby's | 0.32, 0.33, 0.35 | 1.45, 1.56, 1.54 |
| | each log's writer | 0.16, 0.19, 0.18 | 1.20, 1.06, 1.45 |
| 64 | the primary's | 6.97, 8.71, 8.60 | 12.71, 13.19, 11.21 |

With 2,048 under way, the oracle logged 0.49 to 1.13 million decisions a second without rows, and 0.14 to 0.21 million with them. So a fleet at 150,000 transfers a second could not carry them all, and by the budget it carries none.
At the budget's peak, rows add about a tenth of a core at the primary. The rows are copied there out of the frame, into the command, into the entry, into memory to be held, and into the store, besides the log's and the links' own copies.
Those five copies of 300 bytes should take well under a microsecond. The rest was not profiled.
