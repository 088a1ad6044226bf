# Bx. A volatile condition that read no column was not judged again after a wait

Status: mended

**How it showed.** `UPDATE ... WHERE id = 1 AND nextval('s') = 1` at READ COMMITTED changed a row that another had just
updated. PostgreSQL judges the whole condition again, and changes none.

**Cause.** Only the conditions that read a column which may have changed were judged again.

**Fix.** Volatile ones are too.

**Test.** `rechecks::a_volatile_condition_is_judged_again_after_a_wait_though_it_reads_no_column`.
