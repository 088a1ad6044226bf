# Several transactions of one connection commit as one

## The problem

A pipeline of 16 transfers made no more a second than single ones did, since the connection waited for each commit before it read on. One client's payroll ran at 222 a second.

## Options

| option | verdict |
|---|---|
| prepare each beside the others, and have each decision name its predecessor | Not built. It saves only latency: every transaction still has its ticket, its messages, its record at each shard and its decision. The oracle needs a new rule, and a payroll's transactions all want one row, so they could not overlap at all. |
| **merge them into one blind commit, a *group*** | Chosen. Shards and oracle see one transaction, so order needs no rule, and those costs are shared. |

If every member succeeds, a group is a history that the client could have had anyway. If any does not, the group leaves no trace, and is tried in halves. A connection's window then grows by a quarter of what it commits.

Two things can be seen. Members share a commit timestamp. And an unknown outcome covers them all, so it ends the connection, as a crash of PostgreSQL would.
The model shows why: after a plain error the client takes the rest of its batch for skipped, and they may have committed. The first option has the same fault.

## What each change gains

These are `guarded` transfers on 4 million accounts, 16 to a pipeline, on a machine that was overloaded by other work. Trust the counts and the CPU more than the rates.

| | a second | groups refused, in 1,000 transfers | µs at the data nodes' main threads | µs at the commit queue |
|---|---|---|---|---|
| before, on 1 million accounts | 8,500 | | 83 | about 25 |
| groups | 35,400 | 25 | 37 | 5.0 |
| groups that wait for older commits | 48,700 | 2.6 | 24 | 3.4 |
| the same build, one to a pipeline | 9,200 | | 68 | 15 |

The third row's build also copies less in the connection, which does not touch its last three columns.

**Waiting.** A group of 16 touches ten hot rows, so it often found one prepared by another. Queueing for it could deadlock with a transaction that none of its members would have.
So a group waits outside the lock table, before it takes anything at that shard, and only for holders that are prepared under an older ticket.

**One row, many times.** An escrow takes one committing addition from a transaction, so at first a repeated addition ended the group, and a payroll gained nothing. A group's additions are now open until its prepare sums them, as a reservable column's are.
One libpq client paying 500 people from one account, with a Sync after each, went from 222 to 11,300 a second. One PostgreSQL 15 with no standby made 450 to 650 beside it.
Through psycopg's pipeline, with one Sync, it went from 241 to 3,400.

250 random pipelines with overdrafts, repeats and absent rows gave the same 15,500 results and rows as PostgreSQL 15, 264 errors among them.

## What failed

The model's first run without one of its rules never ended, since a request could then take effect any number of times. It now has a boundary.

## What is left

A transaction ends its group if it uses a row in another way than an earlier member did, such as locking as a parent what that one wrote.
Where many transactions fail, groups stay small, and each failure costs a few refused rounds.
