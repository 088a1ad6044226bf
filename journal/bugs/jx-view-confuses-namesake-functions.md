# JX. A view that called two functions of one name called the older twice

Status: mended

**How it showed.** `SELECT which(1), other.which(1)` gave `other.which` for both, once it was a view.

**Found by.** A developer, reading the code for G5.

**Cause.** A bare name was looked up among all the routines that the view mentions, in no order.

**Fix.** It is looked up on the path that the view was made with.

**Cost.** None.

**Test.** `tests/sql/postgres/bound_definitions.slt`.
