# B11. A row that was deleted and inserted again counted as updated

Status: mended

**How it showed.** Two transactions at READ COMMITTED replaced an order's lines. The second deleted those of the first's
new lines that reused a key, and a mix of both committed.

**Cause.** Versions do not say which row they are of. Only a move to another key left a marker.

**Fix.** An insert that takes a deleted row's key leaves a marker too, which its shard writes with it
(`shard/src/verbs/identity.rs`). A writer whose snapshot is older than the marker passes the key over, as in PostgreSQL.
A locking clause that is meant to give all the rows that match [then begins again](bx-deleted-and-inserted-elsewhere.md).

**Test.** `later_rows::a_row_that_was_deleted_and_inserted_again_is_another_row`, and its two neighbours.

**Cost.** Such an insert, of a row or of an entry in a unique index, writes one more tombstone. These are in a new
internal table, and go at the horizon like any others.
