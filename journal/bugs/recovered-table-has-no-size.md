# A table that `recover` brought back had no size

Status: mended

**Found by** a tester of operators' tools (operators-3).

**How it showed.** After a discarded `DROP` or `TRUNCATE`, `pg_table_size` gave 2.1 MB for 10.5 MB, and four of five shards were said to be nearly empty.

**Cause.** A leader logged `Bury`, which forgets a table's size, as soon as it heard of the drop. A rollback could not give the size back.

**Fix.** `Bury` waits for the same horizon as the purge, beyond which no recovery goes back. The table tombstone stays until it has been applied. Meanwhile each replica leaves dropped tables out of the size that it reports, so that falls as soon as before. No format changes. A size that 0.5.0 has already lost is not counted again.

**Cost.** A node that restarts counts a table that is not yet purged until it has read the table tombstones, which it does in its first round.

**Test.** `lost_definitions::a_table_whose_drop_or_truncation_is_discarded_has_its_size_again`, with the planted bug `forget-a-size-at-the-drop`; `tests/known-bugs/cases/discarded_tables.py`.
