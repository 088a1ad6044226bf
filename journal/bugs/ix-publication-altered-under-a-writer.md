# An open transaction's changes were judged by a later publication

Status: mended

**Found by** a tester of change feeds. 0.4.0 has it too.

**How it showed.** A purge was made while deletes were not published, and committed after they were, so it emptied an archive. The reverse lost a published delete.

**Cause.** A feed replays a log under the catalog of its commit. The commit checked only the tables that it had not logged.

**Fix.** A transaction notes each version of a publication under which it logs, and gets `40001` if one of its tables is no longer given in the same way (`catalog_store/src/seen_publications.rs`).
To put the publications in each log would spare the retry, and would cost every commit.

**Cost.** That `40001`, which PostgreSQL does not give.

**Test.** The last three cases of `tests/known-bugs/cases/feed_publications.py`.
