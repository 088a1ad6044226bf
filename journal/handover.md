# Handing over

A leader that gave up the lead on purpose looked, to transactions, like one that had died. Locks were
lost, inherited prepares were refused, and the successor waited out up to 500 ms of a lease that nobody
was using. Every move of a shard and every restart does that, so it had to cost nothing.

## What the leader leaves

It stops in one instant, and proposes a *bequest* behind whatever it has proposed already
(`shard/src/bequest.rs`). The log's order does the rest: the successor inherits the logged parts as after
any election, and lays the bequest over them.

| considered | why not |
|---|---|
| wait until no transaction holds a lock | one idle client would hold up a restart for ever |
| let requests in flight end first, then log the rest | a round trip more, and a write that waits for a lock never ends |
| send the locks straight to the successor | a second channel, whose loss the log would know nothing of |
| log every lock as it is taken | a Raft round for each statement, to save one for each handover |

- **Only the very next leader honours it.** A leader serves only once an entry of its own term has
  committed. So if the entry before a leader's first is of the term that made the bequest, nobody has
  served in between. That needs no entry to claim the bequest, and so no round trip.
- **An abandoned handover is a handover to oneself.** The leader stands again, in a new term. Resuming in
  the old term would be a second way to start a leader, and a late request to take over could depose it.
- **Outcomes are left out.** A transaction that was finishing is treated as after a crash: its home is asked.
- **The lease falls to the highest snapshot served.** The oracle issued that, so it is already past it.
  A primary likewise gives back its window, so timestamps do not jump by up to two seconds.
- **Requests wait at both ends**, for at most 300 ms, so a coordinator is redirected once, to a leader that
  is ready. Keep-alives became calls: as messages they went on reaching the old leader, and an idle
  transaction would have lost its locks 1.2 s later.

Bequests over 64 MiB used to leave out the largest transactions, which has [since been mended](bugs/b18-large-handover.md). A transaction
keeps little in memory once it spills, so that takes many large ones at one shard.

## What it costs

In the simulator, with 0.1 to 0.5 ms between nodes, a handover and then a write, two prepares and a
decision take under 30 ms together; so does a change of primary (`sim/tests/rules/handovers.rs`).

On real processes: `ledgerline drill --schedule restart:all --rate 2000`. See [drill.md](drill.md).

## Stopping

A data node stays for 400 ms after it has handed over, to say where the lead has gone and to pass on
news of outcomes. That is two keep-alives' time. It stops after 5 s whatever has happened, and at once
after those 400 ms if its peers are all stopping too.

"Up" in `ledgerline status` is not enough to restart the next node by: for a moment the oracles still remember
a node's last life, and a replica that votes may yet lag. So `ledgerline node may-stop` asks the other
replicas themselves, twice, and wants each to have applied by then all that any had at first.
