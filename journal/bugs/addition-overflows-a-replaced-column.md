# Any role could stop a cluster for good with two additions

Status: mended (additions-1)

**Found by** a tester of hot rows, in 0.5.0. Release 0.4.1 has it too.

**How it showed.** One transaction had an open addition. It added a column, added to the row, rolled back to a savepoint, added another column, and overflowed that with two additions.
`COMMIT` succeeded. Each leader of the shard then halted with `a granted increment fits its row`, again at every restart, and `recover` failed. A role with no grants could do it on a temporary table.
With two debits of 60 from 100, the same steps committed -20 under `CHECK (credit >= 0)`.

**Cause.** There were two.

1. `Bounds` kept two whole rows, which each reservation padded with the defaults of added columns. A cancellation took back the amount and left the padding. The next column took the same place in the row, so it was judged against the first column's default.
2. A fold asserted that its sum fits. The addition was logged and committed by then, so every later leader met the same assertion.

**Fix.** `Bounds` keeps only each column's total losses and gains, and makes its two rows at each judgement from the newest row and the judged mutation's own padding.
A fold cannot fail any more: see [the decision](../lost-values.md), which also has the review of the other paths that apply a log.

**Cost.** A judgement builds up to two rows, where a reservation and a fold each built one. That was not timed.

**Tests.** `testing/sim/tests/rules/additions_beside_ddl.rs` is a seeded search that holds reservable columns against plain ones, across savepoints and DDL. Played to 0.5.0, two of its 144 fixed scripts show the bug.
`tests/known-bugs/cases/additions.py` has the first case, and opens a cluster that 0.5.0 left halting (`tests/formats/overflow-8.tar.xz`).
