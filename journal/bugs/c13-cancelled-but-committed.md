# C13. DROP DATABASE answered 57014, and the database was gone

Status: mended

**How it showed.** With a short `statement_timeout`. CREATE DATABASE and CREATE INDEX could take effect in the same way.

**Cause.** These commit within their statements, and a cancel or a timeout dropped the statement wherever it stood.

**Fix.** The statement raises a *shield* before it commits, and the connection holds a cancel back while that is up
(`sql/src/catalog/sponsor.rs`). A build heeds the cancel only when it has seen that its index is still unfinished, and
removes the index before it lowers the shield. After the last step the statement reports success. If the removal takes more
than 250 ms, as it does behind another's lock on the table, it goes on after the error. At first another coordinator
would then finish the index, if the first one died. So before it answers, the statement uses up the build's adoptions, and
whoever adopts the build removes the index. If even that cannot be stored within 2 s, the error is `40003`.

**Test.** `a_statement_that_commits_by_itself_has_no_effect_if_it_times_out`, in `crates/sim/tests/rules/definitions.rs`,
which tries every timeout until one is long enough, and
`an_index_that_has_timed_out_behind_a_lock_is_not_finished_by_another_coordinator`.

**Cost.** A cancel waits for such a commit, as it does for COMMIT.
