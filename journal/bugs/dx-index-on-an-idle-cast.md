# Dx. A dump did not restore if an index was on `(n::bigint)` or `(v::text)`

Status: mended

**How it showed.** `pg_get_indexdef` gave `btree ((n)::bigint)`, which is a syntax error. A restore that went on lost the index, and with it any uniqueness.
Such an index was also accepted by `USING INDEX` and by a foreign key, although a later change of type could make it a true expression.

**Cause.** A cast that changes no value leaves just the column, with another type on the key. It was printed with its cast, but without the parentheses of an expression.

**Fix.** It has them. `USING INDEX` and foreign keys refuse such a key, as PostgreSQL does.

**Test.** `tests/sql/postgres/idle_casts.slt`.

**Cost.** A foreign key that an earlier release let refer to such an index goes on working, but is refused when its dump is restored. Add a plain `UNIQUE` constraint to the parent first.
