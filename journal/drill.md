# The drill

The simulator replaces the clock, the network and the disk, so it cannot see a bug in the real ones,
nor say how long a recovery takes. `ledgerline drill` does both, from outside, through SQL.

## Choices

**Partitions need no root.** Each node advertises the port of a relay. A relay in front of the callee
cannot tell who is calling, and cutting only the way in would leave a "cut off" node still talking. So
the relay finds the caller's process through `/proc`. A cut holds bytes and closes back, in one
direction or both, and delivers them after the healing. Every figure below includes the relays' cost.

**The anomaly search is `adya`, with our own checks beside it.** We gave it doctored histories first.
It found interleaved writes, aborted and intermediate reads, circular reads, read skew, a lost update,
a long fork, a missed own write, a repeated append, two orders of one list and a stale read, and it
allowed write skew. It passed over an element that nobody had appended, so we check that ourselves. We
also hold each read against the commit timestamps, which a graph of dependencies cannot do.

**The drill catches a real loss.** During a standoff we vouched, falsely, for the old disk. The shards
went on without 7 s of acknowledged writes, and Saved, Whole, In order, Partitions and Old disks were
all reported broken. The node that held those writes stopped on an assertion when it came back.

**A blocked writer is timed until it has committed.** At first that took up to 10.8 s whatever the fault,
which was a real bug: see [bugs.md](bugs.md). The table below is from a time when only one wait was timed.

**One flipped bit in a store proves little.** Three times out of three the node did not read it. With 64
bits, it stopped on a checksum four times out of four. With one bit in its log it either stops, or
catches up and serves.

## Recovery

A release build: three oracles, three data nodes, six shards, three coordinators, 100,000 accounts,
half of the transfers pipelined and half interactive. The 32 cores were busy with other work (a load
average near 60), so the peaks are low and the 100 ms target has less room than it would. Each cell is
one fault of 4 s, in `--schedule recovery`.

| fault | measure | target | 1%/30%, half of 19,771/s | Zipf, half of 2,244/s |
|---|---|---|---|---|
| coordinator killed | longest read | 100 ms | 94 ms | 29 ms |
| | writer blocked | 2 s | 1.36 s | 1.33 s |
| coordinator frozen | longest read | 100 ms | 93 ms | 35 ms |
| | writer blocked | 2 s | 1.26 s | 1.26 s |
| data node killed | longest gap, any shard | 2 s | 1.20 s | 1.02 s |
| data node frozen | | 2 s | 1.19 s | 1.14 s |
| data node cut off | | 2 s | 1.22 s | 1.21 s |
| primary killed | | 2 s | 1.13 s | 1.07 s |
| primary frozen | | 2 s | 0.94 s | 0.94 s |
| primary cut off | | 2 s | 1.18 s | 1.13 s |

The only SQLSTATE was 40001, and only a killed coordinator broke connections.

The whole tour of 26 faults kept every promise under both skews (at half of 2,392/s and of 401/s, on a
busier machine). So did 24 random faults on five data nodes. In the tours, one-way cuts, splits, wipes and
rollbacks cost 0.9 to 1.4 s, and killing everything cost 1.1 to 1.4 s beyond the 4 s for which it stayed
down. A row with 25,433 versions read in 0.28 ms, and a fresh one in 0.29 ms.

**Overload**, by 2,000 more clients in a closed loop, caused no election under either skew. Under
1%/30% they got 16,974 commits/s, and the slowest waited 0.9 s.

## Targets that were missed

- Under Zipf, clients pass their own limit of 5 s: up to 30 times after a failover, and 13,153 times
  in the overload, where the 99th percentile was 40 s. Nothing was refused, since the only bound at the
  time was 20,000 connections. Every shard went on committing, so we take these to be queues at hot rows.
- A read took 111 ms with a coordinator killed, and one took 138 ms with one cut off, on the busier
  machine. The second came with two elections, most likely the oracle going back to its preferred
  node after the fault before. The drill does not wait for leaders to go home.
- Once, two shards had a gap of 2.27 s when a node was restarted on a damaged store. Reads came back
  after 1.1 s and stalled again, which fits the node being elected and then stopping.

## Again, at `544fabb`

The whole tour, under each skew, on 16 quiet cores, at half of 14,080/s and of 1,473/s. Every promise was
kept in both.

| fault | measure | 1%/30% | Zipf |
|---|---|---|---|
| coordinator killed or frozen | longest read | 14 ms | 9 ms |
| | writer blocked | 1.28 s | 1.27 s |
| data node or primary killed, frozen or cut off | longest gap, any shard | 1.16 s | 1.17 s |
| any other single fault | longest gap, any shard | 1.74 s | 1.47 s |
| overload, by 2,000 more clients | elections | 0 | 0 |
| | their slowest transfer | 0.6 s | 13.8 s, with 2,160 requests unanswered |

That last figure was a miss, since cured: a crowd at a few rows was neither served in time nor refused
([overload.md](overload.md)).

**On separate machines** (5 data nodes, 3 coordinators, 3,000 transfers a second), `drill record` ran through
a power cut of a data node, one of the primary, the oracles' clocks set back an hour, a partition, a power
cut of every data node and oracle at once, and a data node's machine destroyed and replaced by an empty
one. All 374,213 acknowledged postings were there and all 242 audits exact. The longest gap on a shard
was 1.45 s, but for the 5.1 s in which everything was off and starting. No coordinator was lost, so that
run did not test promise 7.

After the store's write path was replaced, the power was cut again: four data nodes of 256 MiB, a retention of
5 s, 33,000 transfers a second. It went five times in 150 s: for one data node, three times for all four, and once
for those and the oracles. All 4,982,204 acknowledged postings were there, and all 72 audits exact.

**A check from outside**, written from the promises and documents alone, recorded its own clients through
about 200 faults on earlier builds, and made ten more runs on this one (157,580 commits). It found no
wrong answer. In two of the ten its own doctored records could not be made to fail, and it said so. With
the machine overloaded, nine of its 17,938 reads beside a lost coordinator took 101 to 216 ms. It also
found that a loop of CREATE and DROP TABLE slows hot rows several times over, most likely because every
schema change sends the blind transactions in flight down the ordinary path.

## Again, at `47e81b5a`

One whole `ledgerline drill --require-targets`, of 45 faults by seed 240259523, at low priority on 32 cores with load averages of 70 to 125.
Every promise was kept, over 927,551 postings. **It missed two targets, and so failed:**

- With a coordinator killed, the longest read took 242 ms, where 100 is the target. With one frozen it took 97, and with one cut off 76.
- Under the overload, 1,131 requests had no answer, [as before on a busy machine](bugs/ex-overload-missed-its-targets.md). There was no election.

The machine could not keep up the rate that it had measured at the start: around the three slow nodes, p99 was 40 s and more even before the fault.
So this run says nothing of those targets. It has not been repeated on a quiet machine.

## Changes to the cluster

`--schedule changes` restarts every node in turn, adds, drains and loses data nodes, replaces an oracle,
and kills a replica of a shard that is seen to be splitting or moving. It uses the operator's own commands.
Every drill now keeps one second of history, so that clean-up runs under all of its faults.

Conflicts are ordinary under this load, and share their code with outages. So the drill tells the two apart
by their messages, and under a planned change its target is conflicts alone. One transaction also stays
open across each such change, with locks at every shard, and must then read what it read at first, and commit.

One run of `--schedule changes,replace:standby,restart:all --rate 3000`, at idle priority on a machine
whose load average was three to four times its cores. No promise was broken.

| | longest gap | transactions ended by an outage |
|---|---|---|
| rolling restart, twice | 0.35 s | 0 |
| add a data node; drain one | 0.46 s | 0 |
| replace the primary; replace a standby | 0.37 s | 0 |
| kill in a split; kill in a move | 1.24 s | 13; 12 |
| lose a data node for good (three copies again after 24 s, 20 of them waiting) | 2.70 s | 47 |

These gaps say more of that machine than of a handover: in the last row, a data node and an oracle gave up
their leads in the same millisecond, before anything had been killed. They are yet to be measured on a quiet one.
