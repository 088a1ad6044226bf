# JX. An `UPDATE` across partitions succeeded where PostgreSQL gives `23505`

Status: mended

**Who found it.** The manual listed it as a difference.

**How it showed.** Two rows swapped their keys across partitions. The AFTER DELETE triggers of all moving rows also fired before any AFTER INSERT.

**Cause.** Every moving row was taken out before any was put in.

**Fix.** A moving row is now inserted in its turn, and only its keys wait. `write/moves.rs` then refuses what PostgreSQL is sure to: without a join, taking a key that the statement frees in a later partition; with one, a ring of moving rows.
Sending each row at once was rejected. Rows come here by key, and there by partition and heap, so statements would fail that PostgreSQL runs.
Within one partition or table, an `UPDATE` is still held to its keys only at its end, as the standard has it. There PostgreSQL's answer depends on its heap.

**Cost.** An `UPDATE` that may move rows works out their unique keys twice, and keeps those that change until it ends. Statements fail that left sound rows before.

**Test.** `tests/sql/postgres/partition_writes.slt`.
