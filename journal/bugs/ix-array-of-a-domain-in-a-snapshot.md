# Debezium's snapshot has null for an array of a domain

Status: open

**Found by** a tester of 0.4.0, as a lead.

**How it shows.** With `include.unknown.datatypes=true`, an array of a domain over `int` or `numeric` is null in the snapshot, and right in the stream. By default Debezium leaves such a column out, as it does for PostgreSQL.

**Cause.** A result describes it by its base's array type. So JDBC gives numbers, where Debezium expects the text of an unknown type.

**Fix.** The feed's own `Type` message now names the array as PostgreSQL does. Results were left alone, and no fix of them was built. The manual of 0.4.0 promises the base type there,
and drivers give a list for that type but a string for one that they do not know. So a fix would break those programs, unless it went by the client's name.

**Test.** `a_snapshot_describes_an_array_of_a_domain_as_its_feed_does` is expected to fail.
