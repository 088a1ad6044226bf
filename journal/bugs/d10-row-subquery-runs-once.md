# D10. `SET (a, b) = (SELECT ..)` ran a volatile subquery once for each column

Status: mended

**How it showed.** The columns came from different runs.

**Cause.** Each field has its own copy of the call.

**Fix.** The evaluator remembers, for each row, what a correlated subquery with effects has given it. Such a subquery also counts
when it decides whether rows can be evaluated together.

**Test.** `tests/sql/postgres/order_of_effects.slt`.
