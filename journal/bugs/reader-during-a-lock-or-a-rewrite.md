# One who reads during a `LOCK` or a rewrite, and then writes, gets a needless `40001`

Status: mended in part

**Found by** testers of 0.4.0, whose known issues list it.

**How it showed.** One session holds `LOCK t`, or is adding a column with a volatile default. Another begins at the default level, reads a row of `t`, and updates it. It got `40001`, though nobody had changed the row.
PostgreSQL makes the read wait, and both commit. The promises are that no error comes without its cause, and that adding a column fails no running transfer.

**Cause.** A reader above READ COMMITTED does not wait. `LOCK` fails every writer that has read an earlier version of its table, and so its snapshot could not move either.
A rewrite moves the rows to new storage, where no shard can tell whether they are the same.

**Fix.**

| option | verdict |
|---|---|
| Make every read-write block wait to read, as at READ COMMITTED | Not built. Audits run at the default level, and the manual says that they never wait |
| Let the commit through if the holder wrote nothing | [Wrong](bx-lock-table-fails-a-reader.md): a price may have been changed just before the lock |
| **Move the snapshot past the holder, if all that was read still holds there** | Chosen. The transaction could then as well have begun after the holder's commit |

For a `LOCK`, that is tried at the transaction's first write (`engine/src/catalog/refresh.rs`). A read set has only rows, so it is not tried if the transaction may have learned anything else
that a wait would have changed: if it has read the clock or used a sequence, or if any definition has changed. What a client learns outside the database, after a read that did not wait, is as old as it was.

For a rewrite, the reads are made again in the old storage and in the new, and their values compared (`engine/src/catalog/copied_reads.rs`). From then on they count as reads of the new storage.
Both are the same read refresh as before, with no new message.

**What is left.** Those exceptions, and a named level. After a `LOCK`, a transaction whose first write is a definition or a `LOCK` of its own.
After a rewrite, a write in a function or beside a cursor, and a transaction that has read over about 1 MiB of the table, counting the rows that its filters dropped.

**Test.** `late_writers` in `sim`'s `waits`, with the planted `pass-a-lock-unchecked` and `forget-reads-of-old-storage`. `./dev known-bugs a_reader_` has the two first cases, and one of what is left.

**Cost.** Such a transaction checks its reads once more, or after a rewrite makes them twice more.
