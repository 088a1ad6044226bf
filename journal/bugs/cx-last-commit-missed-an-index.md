# CX. `last_commit_timestamp()` left out a definition that commits by itself

Status: mended

**How it showed.** After a lone `CREATE INDEX`, a read as of `ledgerline.last_commit_timestamp()` did not show the index.
The function still gave the commit before it.

**Cause.** Such a statement runs in transactions apart from the session's, and only the session's own noted their timestamps.

**Fix.** Those transactions note theirs for the session that sponsors them, which takes the last.
The one that clears a build's record counts too, since another coordinator may have taken the last step.

**Test.** `dumps::the_last_commit_includes_a_definition_that_commits_by_itself` and
`dumps::the_last_commit_includes_an_index_that_another_has_finished` in `crates/sim/tests/waits`.
