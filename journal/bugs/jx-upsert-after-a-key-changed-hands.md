# An upsert gets a needless 40001 after a unique key has changed hands

Status: mended

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** At the default level, a transaction's snapshot has moved once. Another then deletes a row and gives its unique key to a new one. An upsert on that key gets `40001`, as does a read after `DO NOTHING`. 0.4.0 gave none.

**Cause.** So that a busy row cannot starve it, such a transaction no longer moves its snapshot for a key that was taken then and is taken now (`shard/src/verbs/change.rs`).

**Fix.** That rule is gone from the shard. If one write has had to move its snapshot twice, its coordinator reads the keys at the new snapshot, and takes any row there
for the one in its way (`coordinator/src/pieces.rs`). That moment is within the statement, so it suits an index's entry as well as a row. A new kind of request that
tells the two apart was weighed, but would have had to wait for the cluster version.

**Test.** `needless_conflicts::an_upsert_whose_snapshot_has_moved_before_finds_the_row_that_took_over_a_key`. `busy_rows` still shows that nothing starves.

**Cost.** At a busy row, `DO NOTHING` moves its snapshot twice instead of once.
