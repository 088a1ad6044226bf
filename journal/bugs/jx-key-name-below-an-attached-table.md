# JX. A foreign key had another name below an attached table

Status: mended

**Found by** [the search of writes](../search-of-writes.md).

**How it showed.** If an attached table and its partitions already had a constraint by the name of the parent's foreign key, the copies were `p1a_k_fkey` and `p1b_k_fkey`. PostgreSQL calls both `p1_k_fkey`.

**Cause.** `ATTACH` handed down the name from the top, as `ADD CONSTRAINT` rightly does.

**Fix.** It hands down the name that the attached table has chosen.

**Cost.** None.

**Test.** `tests/sql/postgres/attached_key_names.slt`.
