# At READ COMMITTED, a stable function read an older snapshot than its statement's row

Status: mended

**Found by** a tester of cursors and functions. 0.4.0 has it too.

**How it showed.** `UPDATE accounts SET balance = total(id) WHERE id = 1` waited for a deposit, and then stored the total from before it. `SELECT balance, total(id) .. FOR UPDATE` gave 150 and 100.
PostgreSQL does the same, but here no statement may show half of a commit.

**Cause.** A statement that reads no row but by locking it works on the newest versions. `Basis::of` looked for other reads in the plan, and a routine's are not there.

**Fix.** A statement that lends its snapshot to any routine or trigger keeps to it, and is run again if it meets a newer row.

**Test.** `one_snapshot::a_row_that_is_named_by_its_key_is_of_the_snapshot_that_a_stable_function_reads`.

**Cost.** On a busy row, such a statement is run twice. That holds for an `IMMUTABLE` function in a check too, since nothing keeps one from reading.
