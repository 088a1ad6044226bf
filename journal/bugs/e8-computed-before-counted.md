# E8. What was encoded or computed before it was counted ran coordinators out of memory

Status: mended

**How it showed.** Four statements each passed 2 GiB: a blind update that returned an array whose text takes a gigabyte, a row of
100 such values, 40 million notices, and one row's nested comparisons or aggregate arguments.

**Cause.** A blind update's rows are written after its commit, outside every boundary. The others were counted too late, or never.

**Fix.** A statement is not run blind if it returns an array, a `jsonb`, more than 32 fields of no fixed size, or one such column
more than three times. It then runs the ordinary way, and can fail before it commits. The bound on one row's values counts all
operands and arguments. The text of rows, and notices, fall to the watch on the process (E6).

**Test.** `heavy::rows_whose_text_may_be_huge_are_not_left_until_after_the_commit` and
`greedy::what_nobody_counts_fails_its_statement_before_it_fills_the_coordinator`.

**Cost.** A pipeline whose `RETURNING` has an array or a `jsonb` takes the round trips of an ordinary transaction.
