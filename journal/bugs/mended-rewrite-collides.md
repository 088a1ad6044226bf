# A rewrite's mended rows can collide on a unique value

Status: open

**Found by** a tester of 5cfa9a87, which caused it.

One transaction rewrites a unique column, passes a value to another row, and adds a check or a key. The subscriber stops. Probably `fate_of` sends final values in the rewrite's order.
cc7fe1e2, which is kept but not applied, mends a backfill before a new unique index. It was not tried on this bug.

**Test.** None yet.
