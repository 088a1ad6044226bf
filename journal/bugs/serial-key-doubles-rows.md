# A new serial key doubled a subscriber's rows

Status: mended: such a rewrite is [refused](../no-rewrites-in-feeds.md)

**Found by** a tester of connectors.

**How it showed.** A copy and then its source ran `ADD id bigserial` with a new primary key. If that had a further column, as a partitioned table's must, or a row filter applied, the copy had most rows twice: 79 for 40. There was no error.

**Cause.** The rows are replaced, and a copy that has numbered its own was to lose them when they are deleted by the source's keys. That needs both to have the same set of keys, which is so only for a lone key of a whole table.
A feed without deletes likewise overwrote some of such a copy's rows with others.

**Fix.** In every other case the first deletes leave the new column out, as they do for a `uuid` (`Relation::before_drawing`). A copy whose key has that column then stops, and changes nothing. A plain copy is converted as before.
A feed without deletes only fills a plain copy's nulls, so a copy that has numbered its rows keeps them, as with PostgreSQL.

**Still open.** That copy stops, and nothing but `TRUNCATE` could name its rows. That was rejected: a key such as `(tenant, id)` is what a copy of several sources has, and it would lose the others' rows in silence.
A copy with no key that has drawn a unique serial stops too, at a duplicate.

A copy with a lone serial key and rows from elsewhere has other numbers than its source, which the source cannot know. With 5 rows of its own it lost all 5, and had 45 for its source's 40, in silence. With 0.4.0 it stopped, and with PostgreSQL it keeps its rows.
No fix was tried. Leaving the column out here too would stop every copy that runs its source's `ADD id bigserial PRIMARY KEY`.

**Cost.** A copy that happened to number its rows in the source's order now stops as well.

**Test.** `tests/known-bugs/cases/feed_new_keys.py`. `a_copy_may_number_its_rows_for_a_composite_key` and `a_lone_serial_key_spares_the_rows_that_a_copy_has_from_elsewhere` are expected to fail.
