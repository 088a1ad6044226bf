# An upsert gets a needless 40001 after a unique key has changed hands

Status: open

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** At the default level, a transaction's snapshot has moved once. Another then deletes a row and gives its unique key to a new one. An upsert on that key gets `40001`, as does a read after `DO NOTHING`. 0.4.0 gave none.

**Cause.** So that a busy row cannot starve it, such a transaction no longer moves its snapshot for a key that was taken then and is taken now (`shard/src/verbs/change.rs`).

**What was tried.** No fix. The rule suits a row and not an index's entry, and the request does not say which it is for. Undoing it would bring back the starvation, which a rerun does not cure.

**Test.** `./dev known-bugs get_or_create_finds an_upsert_finds`.

**For users.** Run the transaction again.
