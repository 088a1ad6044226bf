# What became of the first 25 known issues

The README of `c5f4d421` listed these. *Impossible* refers to the [three limits](../docs/guarantees.md#three-things-that-are-impossible), and *listed* to the [known issues](../docs/known-issues.md).
The test of a listed one is the start of a name for `./dev known-bugs`, but for number 24.

| | issue | now | test |
|---|---|---|---|
| 1 | two lost disks lose commits in silence | mended; the rest is impossible (1, 2) | `whole_books::two_empty_disks_do_not_refill_unnoticed_while_the_oracle_is_lost`, `two_oracles_on_old_disks_wait_though_every_node_has_restarted` |
| 2 | `vouch` loses commits | mended; the rest is impossible (2) | `whole_books::a_copy_that_lacks_only_the_very_last_commit_is_neither_refilled_from_nor_vouched_for` |
| 3 | `recover` leaves a transaction in part | mended; keeping the lost commits is impossible (1) | `whole_books::every_shard_goes_back_to_one_moment_and_what_is_discarded_is_listed` |
| 4 | evicted nodes serve on; a coordinator outlives a restore | the first is impossible (3); the second is mended | `cold_copies::a_coordinator_that_is_cut_off_during_a_restore_gives_no_oid_twice` |
| 5 | damage that looks like a torn write | mended | as for 2 |
| 6 | a sequence repeats after `recover` | mended, unless the oracles are lost too (2) | `whole_books::a_sequence_goes_on_past_any_draws_and_any_setval_that_the_last_copy_missed` |
| 7 | a locking statement shows half of a commit | mended | `one_snapshot::a_locking_query_shows_all_of_the_commit_that_it_waited_for`, and `torn_reads` |
| 8 | rare SQL differs | mended where the result differed; the rest is in the [SQL reference](../docs/reference/sql.md) | `tests/sql/postgres/back_references.slt`, `tests/sql/postgres/format_type.slt`, `tests/sql/ledgerline/differences.slt` |
| 9 | dumps that do not restore | mended | `dumps::a_row_that_added_columns_have_taken_past_the_limit_is_restored`, and the two after it |
| 10 | `init` gives the authority to impostors | mended, but for [an image of the whole disk](../docs/operating/security.md#tokens) within a day | `joining::nor_to_impostors_at_every_address_from_a_backup_that_predates_the_founding` |
| 11 | a grantor's `REVOKE` waits | **listed** | a_grantors_revocation |
| 12 | wide rows hold up others | **listed** | writers_of_wide_rows, a_crowd_of |
| 13 | scans of long arrays stall | **listed** | a_scan_of_long_arrays |
| 14 | old definitions are not counted | **listed** | the_catalogs_of |
| 15 | slow refusals of a password | **listed** | a_wrong_password |
| 16 | `40001` at READ COMMITTED | mended, but for [statements that cannot be retried](../docs/reference/sql.md#statement-retries-at-read-committed) | `one_snapshot::so_no_commit_can_fail_a_fetch`, `definitions::a_write_that_is_prepared_during_a_change_takes_the_types_that_it_leaves` |
| 17 | `LOCK` does not wait for readers | mended; one that reads during the `LOCK` is **listed** | `local_locks::a_lock_waits_for_a_reader_which_may_go_on_to_write`; a_reader_during_anothers_lock |
| 18 | a cancelled write closes a cursor | mended | `cursors::so_does_one_that_locks_rows_or_calls_a_volatile_function` |
| 19 | `ROLLBACK TO` has a limit | mended | `spills::a_rollback_undoes_any_amount_and_memory_holds_little_of_it` |
| 20 | a timeout overruns by a quarter | **listed** | a_timeout_stops |
| 21 | `recover` skips numbers, and leaks space | mended; the space after `--keep-later` is **listed** | `whole_books::a_copy_that_kept_up_loses_no_commit_and_skips_no_number`; a_table_dropped |
| 22 | a handover fails a lost answer | mended | `spills::but_not_one_that_was_lost_however_long_ago` |
| 23 | the youngest revocation wins | **listed** | a_revocation_that |
| 24 | clocks set forward end history | **listed** | `known_bugs::clocks_that_are_set_forward_while_the_oracles_restart_age_no_snapshot`, a story that must panic |
| 25 | locks out of order across a split | mended | `splits::locks::a_statement_that_waits_through_a_split_takes_no_later_row_meanwhile` |

Six rows of the known issues had no test, and now have. Each new case that can run on PostgreSQL passes there. That of the dropped table passes if the last copy is not behind, so it does measure the leak.
