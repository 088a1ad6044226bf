# Some lookups of definitions are older than a lock

Status: open

**Found by** a tester of the fixes to retries.

**How it shows.** A transaction reads a table, and then takes a lock whose last holder has changed that table and made a definition. `enum_range`, `current_schema`, `pg_stat_user_tables` and an assignment to `regclass` miss the definition, and give no `40001`.

**Cause.** Only the lookups that `catalog_reads.rs` notes are checked against the lock.

**Fix.** None has been tried yet. 

**Test.** The case `no_read_of_definitions_is_older_than_a_lock` is expected to fail.
