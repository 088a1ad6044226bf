# A17. `recover` from a copy that had just installed a snapshot panicked at every start

Status: mended

**How it showed.** The last copy of a shard had only just been sent a snapshot. Its first leader inherited a prepared addition that the row already showed, and died.

**Cause.** Rows are written as each command is applied, but prepared parts are saved only ten times a second. A snapshot had the rows of the moment at which it was sent, and the
parts of the last save. Only the entries in between bring the two together, and this copy never got those.

**Fix.** A shipment's view is frozen straight after a save (`replica/src/group/ship.rs`). A power cut could leave a store ahead of its log in the same way, so a flush
of the store now waits for the log's sync (`disk/src/store/mod.rs`). And in case the log has lost what it had synced, a new leader finishes an inherited addition without
adding it, if the row already had a version at or above its commit (`shard/src/verbs/finish.rs`).

Such an addition could still overflow the bounds of its row, which already held the sum, and so kill each leader. A row whose inherited additions do not fit now grants no more
until those have ended (`shard/src/locks/tally.rs`).

A leader that had just restarted could still ship such a store. That is [mended too](ax-snapshot-before-the-replay.md).

**Test.** `fresh_copy::recover_goes_on_from_a_copy_that_has_just_installed_a_snapshot` and `…_whose_store_is_ahead_of_its_log`;
`fresh_copy::recover_goes_on_though_the_row_has_no_room_for_an_addition_that_it_already_shows`;
`the_store_flushes_nothing_that_the_log_has_failed_to_sync`, in `disk`.

**Cost.** One more sync of the log for each flush of the store.
