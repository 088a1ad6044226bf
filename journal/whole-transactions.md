# Any transaction that arrives whole takes the short path

## The problem

A pipeline of plain updates and inserts was committed in 10 hops, as a [blind transaction](blind-transactions.md). One `RETURNING`, a guard, an
`ON CONFLICT` or a serial column sent it down the ordinary path, at 20 to 24, and real applications have all four. The cause was structural: blind
transactions had a small interpreter of their own, which knew two kinds of statement.

## The options

| | for | against |
|---|---|---|
| Teach the interpreter each form | small steps | a second executor, which must agree with the first on defaults, indexes, keys and privileges |
| Commit blind, then run the statements again over the shards' answers | any `RETURNING` expression | an error in the second run would come after the commit |
| **Run the ordinary executor in a transaction that sends nothing** | one executor; removes code | only what cannot fail may be put off |

We built only the third. A *speculative* transaction answers each write as if it had succeeded, and gathers the changes (`txn/src/blind/mod.rs`). The
shards are then sent them all, and refuse unless each does succeed. So a guard that fails, or an id that is a repeat, loses the bet, and the
transaction runs in the ordinary way with nothing shown. Steps of a `WITH` that depend on one another by `EXISTS` cost no more hops, since the
bet is that each yields its row.

`RETURNING` rides back on the reply to the prepare, and its rows are put in their place among the answers that the client has yet to be sent.
A number drawn from a sequence is kept for the second run, so that a lost bet leaves no gap, [unless another has drawn since](bugs/b8-rerun-reuses-numbers.md).

| hops | at `6fa9691` | now |
|---|---|---|
| guards, `RETURNING`, `ON CONFLICT DO NOTHING`, or one `WITH` | 20 or more | 10 |
| with a serial | 24 | 14 |

The counts in this entry are from when the commit timestamp was [taken early](early-timestamps.md). `sim/tests/hops.rs` has the present ones.

## Other wordings

The yardstick's scripts are only samples. So we wrote the same transfer in a dozen other ways, on a schema with uuids, numerics, foreign keys and a
unique request id, and counted. These were slow, and each now takes 10.

| form | hops before | how |
|---|---|---|
| `UPDATE .. FROM (VALUES ..)` | 20 | one mutation by key for each joined row (`plan/src/write/each.rs`) |
| `UPDATE .. FROM` an inserting `WITH` | 26 | the same |
| `ON CONFLICT DO UPDATE` | 18 | the same, on the bet that the row exists; after a miss, the opposite bet |
| `INSERT .. SELECT` the ids that two updates return | 18 | a key's columns are known before its shard answers |
| `SELECT` of what two updates return | 16 | its one row is put together after the commit (`plan/src/picks.rs`) |
| a comment in a simple query | 14 | the comment no longer keeps statements from sharing a plan |

A bet keeps these simple. Nothing need be right about a join that meets one row twice, or none: the bet is lost, and the usual method runs.
`sim/tests/whole.rs` runs each form both ways, through such cases, and compares.

## What still takes the ordinary path

`RETURNING` of an expression that might fail (12 hops for one update), and a transaction with a `SELECT` of a table in it (16 to 18). So does one
that [draws a number after a write, or reads the clock](bugs/b7-number-before-the-lock.md).
