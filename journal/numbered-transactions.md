# Numbered transactions on the fast path

## The problem

A whole transaction left the fast path if it called `nextval` after a write, since [a number must follow the lock](bugs/b7-number-before-the-lock.md). The `ledger` transfer took 23 hops at the default level, where a bare one takes 9.

## Options

| design | hops for `wallet` | why it lost or won |
|---|---|---|
| Run it in the ordinary way | over 23 | |
| At each `nextval`, lock what has been gathered, then draw | 17, by counting | Each further sequence, or each update between two inserts, adds four hops. Every row's shard gets two requests, and locks are held while the session still speculates. Modelled, not built. |
| Keep numbers in stock at the coordinator | 9 | It breaks a sequence's one order across coordinators. Not built. |
| **Draw first, and backdate the locks** | **11**, or at most 13 at an idle coordinator | It adds no request to any row's shard, and does not depend on the order of statements. |

A backdated lock is granted only if nobody whom it would have kept out has had the row since before the draw. A later version shows a writer. A `FOR UPDATE` or a rollback leaves none, so the leader also remembers releases.
The model catches four ways to get that wrong, among them a new leader that assumes there were no releases. With a lock-then-draw rival, a change of leader, an oracle failover and a change of schema, 85 million states hold.

The price is optimism. With 256 clients and 5,000 hot accounts, 1.7% of transfers drew twice, and as many numbers were skipped. A lone client must skip none, even when a transfer is declined, so unused numbers are given back
if no other request has seen the sequence. Numbers of different sequences are drawn side by side, so their order across sequences means nothing.

To draw once, a transaction must know all that it will need. The executor forecasts that from earlier ones. Templates are cheap enough to run twice, so they count.

## One ordinary row that every transfer adds to

No lock on it can be backdated.

| design | verdict |
|---|---|
| One at a time, with a shorter hold | Two durable rounds remain for each, so by arithmetic it stays below PostgreSQL. Not built. |
| Merge many clients' transactions into one commit | Clients would share a commit timestamp, and one overdraft would fail them all. Not built. |
| Have the oracle draw and queue | It puts sequences and rows in the oracle. Not built. |
| **Waves** | A proxy takes one turn for up to 128, which commit separately and in order. It needs only the proxies and watchers that exist. |

## Measurements

These are single 8 s runs on a 32-core machine under a load of 50 to 75 from other work, in a build without LTO, with `bench/compare --security off --accounts 500000`. PostgreSQL, with two standbys, itself varied almost threefold between like scripts.
Trust only the large ratios, and the CPU.

| transfers a second | clients | before | after | PostgreSQL |
|---|---|---|---|---|
| `ledger` | 64 | | 4,300 | 8,672 |
| `wallet` | 64 | | 3,714 | 6,669 |
| `ledger` | 256 | 7,226 | 5,874 | 14,407 |
| `wallet` | 256 | 9,164 | 5,292 | 5,314 |
| `wallet-fee` | 64 | | 1,711 | 209 |
| `wallet-fee` | 256 | 263 | 4,420 | 539 |
| `wallet-reservable` | 256 | | 10,306 | |

So they show no gain in rate for `ledger` or `wallet`. The coordinator's CPU for a `wallet` transfer fell from 271 µs to 164, and the oracles' from 102 to 69. The data nodes' rose from 280 to 318.
"Before" is `e8b4e2f0`, so this includes other changes, such as 12 shards in place of 3, at which a transfer prepares in more places. Backdating, merged draws and templates were not timed apart. Waves alone account for `wallet-fee`: while they did not form it made 88 a second.
A profile before templates was flat, but for `memmove` at 10% and wake-ups at 10%.

## What failed

- A wave's proxy first waited only 500 ms for its row. With 256 clients the ordinary queue was longer than that, the members joined it, and it never drained: 88 a second, and pgbench ended with an error. It now waits 8 s.
- Functions came to take `FOR UPDATE` blind. Such a lock was at first neither checked nor remembered, since only writes had been expected of a blind transaction.
- A forecast left by an earlier transaction made the executor differ from a template. The simulator's check of templates found that in nine seeds.
- The workload `postings` did not catch `backdate-over-a-commit` or `share-a-backdated-lock` in 40 s each, before additions could stamp. Stories catch both.

## Open

A sequence's reserve is at most 1,024 numbers, so at several hundred thousand a second its draws would wait for the log. Waves need a template, and an addition: a hot row that is updated with a guard or `RETURNING` still goes one at a time.
