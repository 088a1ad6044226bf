# D6. `currval` gave another row's number

Status: mended

**How it showed.** Beside a serial column it stored the number of the row before. In RETURNING every row was shown the last
number. So it went between any two steps of a query.

**Cause.** Listed values were worked out before any default, and each step handled a whole batch before the next step began.

**Fix.** One listed row, and an UPDATE's assignments, are worked out in the order of the table's columns. The planner finds the
statements in which one step can see what another does to a sequence or a setting (`plan/src/interplay.rs`), and those go a row at
a time.

**Test.** `tests/sql/postgres/order_of_effects.slt`.

**Cost.** Such a statement takes a round trip or two for each row. No other is slower.
