# A forced recovery takes the whole cluster back to one moment

## The problem

`recover` made a shard's last copy its history, and compared that with nothing. If the copy was 100 ms behind, the other shards kept their halves
of the transfers that it lacked: 100,000 became 100,015 on a real cluster, and every later audit was wrong. Whether a copy was behind at all was
known only from notes that the oracles took from heartbeats, which lacked the last second.

## What was built

1. **Positions say who is behind.** The oracle logs each shard's Raft position with decisions, draws and splits, and a shard logs the oracle's with
   finishes. A group that restarts asks the other side how far it must reach (`node/src/positions.rs`).
2. **Resolved timestamps say how far to go back** (`shard/src/resolved`). The least of them is a moment at which every shard is whole.
3. **A fence, and then an incarnation** (`placement/src/incarnation.rs`). Behind the fence the last copies go on alone, are judged, and what will be
   discarded is exported. The oracles and data nodes then restart, and each shard rolls back before it starts a leader.

## Options

| | result |
|---|---|
| Receipts: each prepare lists its transaction's slots, and `recover` looks for torn ones | Modelled and dropped. It kept readers of lost commits in 160 of 20,000 disasters, since an unlocked read leaves no receipt. |
| Build a new cluster from the survivors | It needs new folders and tokens, and every process to be started by hand. |
| Always go back to the least resolved time | It needs no positions, but loses up to a second of commits though every copy has kept up. |
| Positions, and go back only if one is lacking | Chosen. |

## Decisions on the way

- **Coordinators do not restart.** That was the plan, so that no cache could survive. But a pool's idle connections must go on working after a
  recovery, and `exec` would cut them. So a coordinator enters the new generation in place: its snapshots, spare timestamps and tickets bear their
  generation and die with it, and the epoch's leap drops its catalogs, OIDs and cached numbers. That is two mechanisms, and not one place that
  names every cache, which would take sessions that can outlive their engine.
- **The fence is a generation that coordinators cannot enter.** Fenced generations are odd, and a coordinator that hears of one takes the even
  number below, which no server has. So no verb needed a check of its own. Only what a shard does unasked is held back: resolving, finishing, and
  raising the horizon.
- **The restart comes last.** At the start it would destroy what running nodes remember of the oracles' logs, which is evidence.
- **The rollback is paged through the log**, like the undoing of a spill, since a replica applies commands without reading its store. A shard has done it
  exactly when it has resolved the end of the gap, so there is no further state, and heirs, latecomers and old copies need no rule of their own.
- **Resolving with nothing prepared confirms the term, and takes no lease.** A lease counts as a change, which raises the goal of history, which asks for a
  further resolved timestamp: an idle cluster would never rest. An idle shard hears of others' commits with its heartbeats, which costs no packet,
  but can leave it a second late after a quiet spell.
- **The oracle keeps each sequence's latest row**, and not only its position. A position shows that draws were missed, but not how many, or a `setval`.
  A reserve of numbers now waits for the oracle's log as well as the shard's. That was not timed.
- **A sequence's row is told from an insert by a mark in the history**, which says that it replaced itself. A shard cannot tell them by key.

## Wrong guesses

- *Positions show every copy that is behind.* One that has a prepare and lacks its finish has every recorded position. Once the oracle has forgotten
  the decision, its new leader aborted a committed transaction. To record finishes too would make a copy that lacks only those lose commits
  needlessly. So such a leader keeps the part, and `status` asks for `recover` (`resolved/outcomes.rs`).
- *An empty data node can count as down while the oracle is lost.* Then a shard could not move back to its old copies, which needs every holder's report.
  It now starts, and its replicas wait for a witness.
- *A fenced shard may log what it hears of the oracle.* It logged a position from after the oracle's leap, and a copy that had kept up seemed behind.
- *A restart is harmless.* It exposed an older bug: an heir that is sent its rows again cleared its saved state, and after a crash forgot the order to
  give way to an heir of its own.

## Evidence

`testing/model/src/recovery.rs` holds in every order of two transactions, additions, a split, forgetting and one lagging copy of any group: 53 million
states with three rounds of resolving, though the test runs two. Each of its seven rules is shown to be needed. It leaves out spills and sequences.

`./dev sim --fault disaster` has those, and demands exact books. Of its planted bugs, the slowest to be caught took 110 seeds.

## What cannot be done

- **Keep a commit when both of its disks lose it.** To survive one dead node, two copies must be enough to acknowledge.
- **Always notice.** If a shard and the oracle both lose two disks, and every disk that is left is what an earlier power cut would have left, the
  cluster must act as it would then. The same goes for a decision that only two lost oracles had, and that no shard had heard of.
- **Stop a majority that is cut off.** It sees just what it would if the minority had died, and must serve.
