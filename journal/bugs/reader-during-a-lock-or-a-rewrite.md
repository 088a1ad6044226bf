# One who reads during a `LOCK` or a rewrite, and then writes, gets a needless `40001`

Status: open, since its fix was undone

**Found by** testers of 0.4.0, whose known issues list it.

**How it showed.** One session holds `LOCK t`, or is adding a column with a volatile default. Another begins at the default level, reads a row of `t`, and updates it. It got `40001`, though nobody had changed the row.
PostgreSQL makes the read wait, and both commit. The promises are that no error comes without its cause, and that adding a column fails no running transfer.

**Cause.** A reader above READ COMMITTED does not wait. `LOCK` fails every writer that has read an earlier version of its table, and so its snapshot could not move either.
A rewrite moves the rows to new storage, where no shard can tell whether they are the same.

**The attempt,** in f25ffebe.

| option | verdict |
|---|---|
| Make every read-write block wait to read, as at READ COMMITTED | Not built. Audits run at the default level, and the manual says that they never wait |
| Let the commit through if the holder wrote nothing | [Wrong](bx-lock-table-fails-a-reader.md): a price may have been changed just before the lock |
| **Move the snapshot past the holder, if all that was read still holds there** | Chosen. The transaction could then as well have begun after the holder's commit |

For a `LOCK`, that is tried at the transaction's first write (`catalog_store/src/refresh.rs`). A read set has only rows, so it is not tried if the transaction may have learned anything else
that a wait would have changed: if it has read the clock or used a sequence, or if any definition has changed. What a client learns outside the database, after a read that did not wait, is as old as it was.

For a rewrite, the reads are made again in the old storage and in the new, and their values compared (`catalog_store/src/copied_reads.rs`). From then on they count as reads of the new storage.
Both are the same read refresh as before, with no new message.

**Why it was undone.** A tester found three wrong answers in it. `statement_timestamp()` in the first write, and any clock that was read during a rewrite, dated a row before the holder's cutoff, though it committed afterwards.
And a reader of `pg_sequences` missed the holder's `setval`. A list of what a reader may have learned cannot be trusted, and never has the client's own clock.

That commit also spared inserts a sibling partition's lock, and lifted the 16 KiB bound on retries. No fault was found in those, and they could be applied alone.

**Test.** `./dev known-bugs a_reader_during`, whose cases are expected to fail.
