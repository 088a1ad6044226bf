# Early lock release, and escrow by declaration

**The passing on of a row at the prepare was removed. `d6066e1` is the last commit that had it.** The holders of one row could become visible
out of order ([B6](bugs/b6-holders-out-of-order.md)). Reservable columns remain, and so does the release of a lock before its version is stored.

## The problem

When every transfer pays one account, a statement at a time, the row's lock sets the rate. It was held for 14
one-way hops: the answer and the COMMIT 4, the prepare's round 3, the decision 4, the finish 1, and 2 to log that.
PostgreSQL holds it for 4. Tallies (`hot-accounts.md`) served only transactions that arrive whole.

## What was built

Each step was modelled first (`crates/model/src/hot_row`: 385,475 states, and ten rules that are each shown to be needed).

1. **Locks go when the outcome arrives.** It is final by then. The new version lies beside the lock until the store
   has it, and whatever the next holder logs comes later in the same log. A transaction that has spilled still waits.
2. **An addition passes its turn on when it prepares.** At READ COMMITTED, `SET n = n + $1` on a contended row is a
   reservation in its tally, which keeps others out until its Prepare arrives. The next adder reserves beside it.
   No abort cascades, since that one has seen nothing of the row, and its constraints hold either way.
3. **A column can be declared `reservable`.** Additions to it take no turn, at any level.

Hops for which each of 48 clients' transfers keeps the others out, in the simulator
(`cargo test --test hops a_hot_row`). The first column is with the bug `release-once-finish-is-logged` planted.

| the hot row's update is | without step 1 | with it |
|---|---|---|
| last | 4.0 | 4.0 |
| first of three statements | | 17 |
| last, with `RETURNING` | 14.5 | 14.1 |
| followed by a read of the row | 20.6 | 18.7 |
| to a reservable column, first or last | 0.6 | 0.6, which is only the clients' own pace |

On one idle 32-core machine: 3 data nodes, 2 coordinators, 64 clients, 100,000 accounts, security off, three 5 s runs of
`bench/compare`, in turn. The later commit also has a faster oracle.

| transfers a second | `8c4f942` | `97d3870` | PostgreSQL, two standbys |
|---|---|---|---|
| `merchant-interactive` | 351, 353, 368 | 1,786, 1,935, 1,978 | 814, 835, 874 |
| `merchant-reservable` | | 6,743, 6,966, 7,392 | |
| `merchant` | 15,080, 15,149, 15,374 | 14,553, 15,070, 15,078 | |
| `pipelined` | 14,420, 14,620, 14,829 | 14,393, 14,713, 14,857 | |

The declared column is held back by its 64 clients. With 256, at `287328e`, it made 9,497, 10,215 and 10,467 a second at a p99 of
43 ms or less, against 897, 943 and 1,019 for PostgreSQL with 8 clients, which suit it better than 64.

## It is still a lock

Applications use `SET n = n + 1` as a mutex. Two things could break that, and the model shows both.

- **The successor looks about before its predecessor has committed**, and misses its writes. So before any snapshot
  it must *own* the row: wait until the tally holds only its own addition.
- **The successor commits first.** Nothing orders two prepared transactions. That is harmless if neither has seen
  anything since its addition, as each could as well have added later. So owning also turns the addition into an
  ordinary write, which is kept to the end.

A later statement that changes or locks rows by key needs neither: a predecessor already has all of its locks, so
those order the two. If it passes over a row, it is undone and run again in the plain way.

What remains is outside the database. A client whose UPDATE has returned knows that the last holder has *sent* COMMIT,
and no longer that it has committed. A read on another connection may not show it yet.

Owning costs a round trip while the row is held. So a row that nobody waits for is locked as before, and where two
adders in a row have had to own it, the next 32 do not try. At first one was enough, and a rare statement that had to be
run twice then held "first of three" at 22 hops.

The simulator found one bug, in 3 seeds of 7,116: an adder that waited to own its row was refused as one of a crowd.

## Escrow

A running transaction's addition holds its room within the row's bounds, and holds up no fold: it takes its floor when it
prepares, so it commits above all that was folded by then. A long transaction therefore costs one entry, and it may
have 64 at a shard. Anything else that it does to the row owns it, as above. Its additions stay apart until it
prepares, since a debit that a credit has cancelled may come back with a rollback to a savepoint.

Above READ COMMITTED an addition reads nothing, so it need not conflict. It does if its transaction has read the row, so that
checking a balance and then spending it stays safe. So does owning a row that has changed since the snapshot, and
a serializable transaction's reads are checked as ever.

## Not built

- **The general form**, in which the successor works on its predecessor's uncommitted row and falls with it. It was
  rejected by counting, and not raced. A value that is returned must wait for the predecessor's decision, and then its
  client's round trip and its own commit follow, as they do now. So it would gain only for writes that return nothing and
  are no additions, at the price of cascading aborts.
- **Ordering each successor's commit after its predecessor's**, by holding back the answer to its prepare. By counting,
  that is 6 hops for 4, and one slow home would stop the row.
- **Turns at the default level.** The successor's snapshot would have to move after it has been answered.
- **Guards** such as `WHERE balance >= $1`. Each would have to bind all later debits. A `CHECK` does the same work, and
  is the same for all.
