# A `DELETE` of no row ended a feed whose publication was being replaced

Status: mended

**Found by** a tester of b8982d18, which had widened it to tables that no publication has.

**How it showed.** A `DELETE` by key that found nothing, between `DROP` and `CREATE PUBLICATION` in one transaction, ended the feed with `42704`. PostgreSQL goes on. It was the same beside any definition while the publication was absent.

**Cause.** A mutation of an unlogged table was noted as a write before it was sent to the shards.

**Fix.** It is noted once they answer that it has changed a row, as a logged one is (`engine/src/execute/change_log/mod.rs`).

**Cost.** None.

**Test.** `a_feed_goes_on_past_a_statement_that_changes_no_row_while_its_publication_is_absent` in `tests/known-bugs/cases/feed_publications.py`.
