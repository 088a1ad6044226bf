# A feed sent logged changes twice beside large net changes

Status: mended

**Found by** a tester of connectors. Change logs brought it in, so no release has it.

**How it showed.** A table was published while an open transaction had written over 4 MiB to it. That transaction's changes to other published tables came twice, or the feed ended with `XX000`.

**Cause.** Net changes that are too large to keep are read again. The first reading left out the tables that a log or a rewrite covers, and the second did not.

**Fix.** The first reading notes which tables it took, and the second goes by that alone (`changefeed/src/net.rs`).

**Cost.** None.

**Test.** `a_logged_table_is_sent_once_beside_large_net_changes` in `tests/known-bugs/cases/feed_publications.py`.
