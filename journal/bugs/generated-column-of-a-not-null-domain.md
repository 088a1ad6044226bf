# A generated column of a `NOT NULL` domain refused every row

Status: mended

**Found by** a tester of SQL. 0.4.0 has it too.

**How it showed.** Each insert got `23502`.

**Cause.** Until its value was worked out, the column took its domain's default. That was a null, held to the domain.

**Fix.** It takes a plain null meanwhile.

**Test.** `a_generated_column_may_have_a_domain_that_is_not_null`.
