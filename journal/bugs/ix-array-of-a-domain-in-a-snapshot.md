# Debezium's snapshot had null for an array of a domain

Status: mended

**Found by** a tester of 0.4.0, as a lead.

**How it showed.** With `include.unknown.datatypes=true`, an array of a domain over `int` or `numeric` was null in the snapshot, and right in the stream. By default Debezium leaves such a column out, as it does for PostgreSQL.

**Cause.** A result described it by its base's array type. So JDBC gave numbers, where Debezium expects the text of an unknown type.

**Fix.** A connection that names itself as Debezium's is told the array's own type, as by PostgreSQL. To tell that to all was rejected: the manual of 0.4.0 promises the base type,
and drivers give a list for that, but a string for a type that they do not know. To go by an imported snapshot would miss Debezium's incremental snapshots, and those after a restart.

**Cost.** One answer depends on `application_name`. A Debezium whose name is overridden, or hidden by a pooler, still has the nulls.

**Test.** `a_snapshot_describes_an_array_of_a_domain_as_its_feed_does` and the case after it, in `tests/known-bugs/cases/feeds.py`.
