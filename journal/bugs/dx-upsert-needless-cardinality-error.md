# Dx. Two kinds of upsert got `21000` for a key that they vacate

Status: mended

**How it showed.** `DO UPDATE` changed a row's key, and another row of the same statement proposed the old key. PostgreSQL inserts it.
Here the statement failed if it also read a table that its transaction had written, or if the first row was met by another unique key
than the primary one. With a serial key, a value that an update vacated in a second unique column got `23505`.

**Cause.** The first kind is [that of the lost row](dx-upsert-loses-a-moved-row.md). In the second, the later row was accepted, and its
primary key noted as changed, before the earlier row's update was worked out.

**Fix.** A proposal whose primary key is that of a row which an earlier proposal is about to update tries again after that update.
The rows that a round inserts are sent after its updates.

**Test.** `tests/sql/postgres/vacated_keys.slt`.

**Cost.** Such a proposal takes one more round. No other does.
