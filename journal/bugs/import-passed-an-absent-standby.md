# A cutover did not wait for a synchronous standby that was down

Status: mended

**Found by** a tester of imports, as import-1.

**How it showed.** The standby was promoted after the cutover, and both sides took writes. `status` said that the source did not.

**Cause.** The importer commits with `synchronous_commit = local`, and waited only for standbys that were streaming.

**Fix.** The cutover and the undo wait for every standby that is connected in any state, has a slot, or is named in `synchronous_standby_names`, and give up with a hint. A synchronous commit was the other option, but it satisfies only a quorum, and cannot name the missing standby. `status`, `cutover` and `finish` report a lost guard. The source cannot know of a cascading standby, or of an asynchronous one that is down and has no slot, so those are not waited for. That remains a known issue, which `import_standbys::an_absent_standby_that_the_source_does_not_know_of_is_closed_too` shows.

**Cost.** No cutover or undo succeeds while a known standby is down, or a stale physical slot exists.

**Test.** `import_standbys::a_cutover_waits_for_a_synchronous_standby_that_is_restarting`, in `tests/known-bugs/cases`.
