# A feed skipped the commits between a publication and its successor

Status: mended, but for three ways

**Found by** a tester of change feeds. 0.4.0 has it too.

**How it showed.** After `DROP PUBLICATION`, an insert and `CREATE PUBLICATION`, a subscriber went on without that row. One that was behind, and was set to a new publication, lost its whole backlog. PostgreSQL stops with `42704`.

**Cause.** A publication that did not exist at a commit was taken for one that had been made after its slot, which [must work](i8-renamed-publication.md).

**Fix.** A slot remembers since when each name has been found (`changefeed/src/sightings.rs`), and a name inherits from those that it replaces. After that, a change that only the absent publication would give ends the feed with `42704`.
To send it was rejected: it has no change log, and nothing says what the consumer wanted then. A transaction that drops the publication itself logs which tables it then wrote.

**Cost.** A few bytes in each slot, from cluster version 7. Before that a feed forgets them when it reconnects.

**Still open.** Other transactions of the gap have no log. So nothing shows a row that one both inserts and deletes, or a write that follows its own rewrite of the table.
A later tester found that a table is also skipped if the new publication lacks it when the gap is read. A cure must remember the dropped one's tables. That was not tried, for lack of time.

**Test.** `a_feed_…` in `tests/known-bugs/cases/feed_publications.py`. Two are expected to fail.
