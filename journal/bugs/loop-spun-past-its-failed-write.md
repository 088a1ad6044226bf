# A loop went on computing after one of its writes had failed

Status: mended

**Found by** a tester of predicted faults, as a lead.

**How it showed.** A loop that broke a unique key, and from then on only computed, ended only at its timeout. PostgreSQL gives `23505` at once.

**Cause.** The write had been put off for a batch, and nothing but another statement or the routine's end would make it.

**Fix.** Writes that have been put off are made after 10,000 rounds that add none.

**Cost.** None was seen.

**Test.** `tests/sql/postgres/loops_by_cursors.slt`.
