# Dx. `ON CONFLICT DO NOTHING` dropped a row whose key its own statement had just vacated

Status: mended

**How it showed.** In a transaction that had written `t`, `WITH d AS (DELETE FROM t WHERE a = (SELECT max(a) FROM t) RETURNING *) INSERT INTO t
SELECT * FROM d ON CONFLICT DO NOTHING` deleted the row and inserted nothing, with no error. `DO UPDATE` got `21000`, and a unique value
that the `WITH` query had just taken got `23505`.

**Cause.** A statement that reads what it writes holds its changes back until it ends. The upsert took every primary key that the statement
had touched for an occupied one, and asked the shards about all other keys, although they had not been told of the changes.

**Fix.** A statement with an upsert notes whether its held changes fill or vacate each key, and the upsert looks there first.

**Test.** `tests/sql/postgres/vacated_keys.slt`.

**Cost.** Such a statement keeps a second copy of each key that it holds back, which counts towards its memory.
