# A feed skipped the commits between a publication and its successor

Status: mended

**Found by** a tester of change feeds. 0.4.0 has it too.

**How it showed.** After `DROP PUBLICATION`, an insert and `CREATE PUBLICATION`, a subscriber went on without that row. One that was behind, and was set to a new publication, lost its whole backlog. PostgreSQL stops with `42704`.

**Cause.** A publication that did not exist at a commit was taken for one that had been made after its slot, which [must work](i8-renamed-publication.md).

**Fix.** A slot remembers since when each name has been found (`changefeed/src/sightings.rs`). While no publication has that name, any write in the database ends the feed with `42704`, as in PostgreSQL.
A new name inherits that duty for the tables of those that it replaces. To send the write was rejected: it has no change log, and nothing says what the consumer wanted then.

Every write must then leave a trace. So the commit that first takes a publication's name out of use sets a flag in the catalog, under which a transaction logs the tables whose versions might hide its writes (`catalog_store/src/logging.rs`).

**What failed.** The first fix counted only the tables of the new publication, and only versions. It missed a row that came and went, a write after a rewrite, and a table that the new publication lacked.
Reading it again showed more: a write beside any definition while another publication existed, one just before `CREATE PUBLICATION` or `DROP TABLE` in its transaction, and another publication renamed into the gap.

| not built | because |
|---|---|
| End at every gap, with or without a write | It stops a consumer of an idle database, which PostgreSQL does not |
| Go on logging a dropped publication's tables | Their pipelines would stay thirty times slower |
| Log hidden writes in every database | Those that never had a feed would pay |

**Cost.** A few bytes in each slot, from cluster version 7. Before that a feed forgets them when it reconnects, and sees only versions.
The flag is never cleared. Under it, a transaction that both takes and frees keys in an unpublished table commits with one more round trip.
A write in the gap to a table that neither publication has now ends the feed too, where 0.4.0 went on.

**Test.** `a_feed_…` in `tests/known-bugs/cases/feed_publications.py`.
