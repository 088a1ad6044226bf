# D11. A correlated WITH query gave equal rows the same uuid or number

Status: mended

**How it showed.** Outer rows that agreed in what it read shared one run.

**Cause.** The rows of a WITH query are kept by its arguments, even if it has effects.

**Fix.** One with effects has a further argument, which is drawn for each outer row that it reads. Its readers within one run
still share it. One that reads the rows of two nested joins has a draw at each: the first fix drew at only one.

**Test.** `tests/sql/postgres/order_of_effects.slt`.
