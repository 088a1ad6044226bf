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

We built only the third. A *speculative* transaction answers each write as if it had succeeded, and gathers the changes (`txn/src/blind.rs`). The
shards are then sent them all, and refuse unless each does succeed. So a guard that fails, or an id that is a repeat, loses the bet, and the
transaction runs in the ordinary way with nothing shown. Steps of a `WITH` that depend on one another by `EXISTS` cost no more hops, since the
bet is that each yields its row.

`RETURNING` rides back on the reply to the prepare, and its rows are put in their place among the answers that the client has yet to be sent.
A number drawn from a sequence is kept for the second run, so that a lost bet leaves no gap.

| hops | at `6fa9691` | now |
|---|---|---|
| guards, `RETURNING`, `ON CONFLICT DO NOTHING`, or one `WITH` | 20 or more | 10 |
| with a serial | 24 | 14 |

## What still takes the ordinary path

`RETURNING` of anything but plain columns, since an expression may fail; a `SELECT` of the columns of an updating `WITH`; and `ON CONFLICT DO UPDATE`. These
still [skip the wait for the oracle](oracle-off-the-path.md) where they name their rows by key.
