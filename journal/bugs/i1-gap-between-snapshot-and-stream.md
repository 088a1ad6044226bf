# I1. Debezium missed payments between its snapshot and its stream

Status: mended

**Found by** a tester of drivers.

**How it showed.** If its slot existed already, as after a restart during its snapshot, Debezium asked for `pg_current_wal_lsn()` within a block, read the tables, and streamed from that LSN. Commits between the block's first statement and that call were in neither.

**Cause.** The function told of the present, while later reads kept the block's snapshot. At PostgreSQL's default level they come after it.

**Fix.** With no level named, a position is a sight, as a lock is, so later reads are behind a fence (`coordinator/src/fence.rs`). That goes for every function of slots and for `pg_replication_slots`, since a new slot's LSN had the same gap. Answering with the snapshot was rejected: a lag would go negative, and a block that polls would never see it move.

**Cost.** A timestamp for the next read. A block gets `40001` if both what it read before the call and what it reads after it have changed.

**Test.** `tests/sql/postgres/change_feeds.slt`; `a_table_that_is_read_after_the_current_lsn…` in `tests/known-bugs/cases/feeds.py`; `restart_in_snapshot` in `tests/compat/checks/debezium.sh`.
