# Each rule and trap of 0.1.0, and its test

This index was part of the guarantees at 0.1.0, commit `c5f4d421`, and names that release's tests. It was kept by hand and nothing checked it,
so it is no longer kept up. The rules on homes and floors went when the oracle began to log commits. Most other tests keep their names, in `testing/sim/tests`.

A test is named as `file::function`. In the tables below, ✓ marks a story that is also run with the
rule broken by a planted bug, and must then fail. An M marks a rule that the model is shown to fail
without.

The model has two shards of one row and one failover; that of a split, one row and two attempts.
It takes Raft and the oracle on trust, and
shares no code with the database. Flat is counted in reads of the simulated store, so it says
nothing of what RocksDB does inside one read. A second model has one swap of voters, one election and
one old disk.

A simulated coordinator has one thread. The hand-over of blind transactions between threads
(`coordinator/src/desk.rs`) and the real store's own thread meet faults only in real processes, as in the drill.

## Each rule, and its test

| rule | test | |
|---|---|---|
| **Leases** | | |
| A new leader serves nothing until it has applied an entry of its own term | `leases::a_new_leader_serves_nothing_until_it_has_applied_all_that_came_before` | ✓ |
| It acknowledges no prepare until the oracle has passed every earlier lease | `leases::a_successor_acknowledges_no_prepare_while_the_old_leader_may_answer` | ✓ M |
| It never acknowledges a prepare that it inherited, unless that was bequeathed | `leases::a_successor_never_acknowledges_a_prepare_that_it_inherited` | ✓ |
| It commits nothing within an earlier lease | `leases::a_successor_commits_nothing_that_the_old_home_may_still_call_undecided` | ✓ M |
| That floor is for new decisions, not for finishing old ones | `leases::a_successor_finishes_an_old_commit_at_its_own_timestamp` | |
| Stepping down ends service at once | `leases::a_leader_that_steps_down_turns_away_its_waiters_and_its_readers` | |
| Reads, writes, questions and each page of a scan check the lease | `leases::a_deposed_leader_answers_no_read_page_write_or_question_above_its_lease` | ✓ M |
| A page sees the store and the prepared rows together | `reads::a_scan_of_many_pages_misses_no_row_that_is_locked_or_prepared`; that it is one instant, only `seeds` | ✓ |
| **Handovers** | | |
| A rolling restart fails no transaction ([one known issue](bugs/bx-lost-answer-at-a-handover.md) falls short of that) | `rolling::a_rolling_restart_fails_no_transaction`; on real processes, `rolling::an_open_transaction_outlives_a_rolling_restart` | |
| The successor carries on with locks and prepares, at once | `handovers::a_successor_carries_on_with_the_locks_and_waits_out_no_lease`; `handovers::a_successor_acknowledges_a_bequeathed_prepare_and_does_not_abort_it` | |
| A write that was half done goes on from there | `handovers::a_write_that_was_waiting_goes_on_from_the_row_at_which_it_stopped` | ✓ |
| A blind transaction still arrives only once | `handovers::a_successor_admits_a_blind_transaction_that_was_on_its_way_but_none_twice` | ✓ |
| A shortened lease covers all that was served | `handovers::a_shortened_lease_still_covers_every_answer_that_was_given` | ✓ |
| Only the very next leader honours a bequest | `handovers::a_bequest_is_not_honoured_once_another_leader_has_served`; `handovers::a_leader_whose_successor_dies_takes_up_its_own_bequest` | ✓ |
| A change of primary takes a moment | `handovers::a_new_primary_issues_timestamps_within_a_moment_and_without_a_jump` | |
| **Writes** | | |
| A repeated write is ignored | `writes::a_write_that_arrives_twice_is_made_once` | ✓ |
| A gap in the writes aborts | `writes::a_gap_in_a_transactions_writes_aborts_it`; `writes::half_of_a_repeated_write_is_never_prepared` | ✓ M |
| A newer version is a conflict | `writes::a_writer_whose_client_has_seen_its_snapshot_fails_on_a_newer_version` | ✓ M |
| A key is checked against its newest version | `writes::a_key_is_checked_against_its_newest_version_and_not_the_snapshot` | |
| A late copy is never prepared, at any level | `writes::a_late_write_and_prepare_cannot_commit_twice_where_no_conflict_stops_them` | ✓ |
| Nor does it close a cycle of waits | `lock_order::late_copies_of_a_finished_transactions_writes_deadlock_with_nobody` | ✓ |
| **Locks** | | |
| The modes conflict as in PostgreSQL, and hold up no reader | `locks::locks_and_writes_conflict_as_in_postgresql_and_hold_up_no_reader` | ✓ |
| Sharers starve no writer | `locks::a_new_sharer_lets_a_waiting_writer_go_first_but_does_not_wait_long_for_that` | ✓ |
| A deadlock is broken within 200 ms | `queues::a_deadlock_at_every_shard_is_broken_within_200_ms_whenever_it_closes`; `locks::a_deadlock_of_upgrades_is_broken_within_200_ms_though_an_older_sharer_sits_by`; `advisory::a_deadlock_through_a_sessions_lock_and_a_row_is_broken_within_200_ms` | ✓ |
| A rerun skips no row that only its earlier runs hold | `lock_order::a_rerun_skips_no_row_that_only_its_first_run_has_spilled`; `lock_order::a_rerun_skips_no_row_that_its_interrupted_run_has_yet_to_release` | |
| A participant with only locks prepares too | `locks::a_prepared_lock_outlives_its_leader` | ✓ |
| A transaction with only locks learns of their loss | `locks::a_transaction_that_only_locked_learns_at_its_commit_that_the_lock_was_lost` | ✓ |
| They outlive a handover, a split and their room in memory | `locks::a_successor_carries_on_with_each_lock_in_its_mode`; `splits::locks`; `locks::locks_that_outgrow_their_memory_still_keep_others_out_but_not_their_holder` | ✓ |
| A lost advisory lock guards no commit, and its next holder sees all that it did guard | `advisory::a_session_that_has_yet_to_notice_a_lost_lock_commits_nothing`; `advisory::the_next_holder_sees_a_commit_that_was_under_way_when_the_lock_was_lost` | ✓ |
| A rewind undoes spilled rows, and a write that is yet to come | `savepoints::spilled_rows_go_back_to_what_they_were_at_each_savepoint`; `savepoints::a_write_that_arrives_after_the_rewind_that_gave_up_on_it_is_not_made` | ✓ |
| **Constraints** | | |
| An index agrees with its table in every snapshot, and a unique one has no duplicate | the sideshow `constraints`; `constraints::a_duplicate_waits_to_see_whether_the_first_commits` | ✓ |
| Two inserts of one row do not deadlock over its keys | `constraints::two_inserts_of_one_row_never_deadlock_over_its_keys` | |
| No snapshot shows an orphan | the sideshow `constraints`; `constraints::a_parent_waits_for_a_new_child_and_then_finds_it` | ✓ |
| An upsert changes only a row that still has its key | the sideshow `constraints`; `constraints::an_upsert_inserts_after_all_if_the_row_in_its_way_leaves` | ✓ |
| A sequence neither repeats nor goes back, through any failure | the sideshow `constraints`; `sequences::a_crash_repeats_no_number_however_far_the_log_lags`; `sequences::a_deposed_leaders_reserve_is_not_drawn_after_its_successors_numbers` | ✓ |
| A handover skips none of its numbers. A crash may skip up to 1,024, of a sequence that was used in the last two seconds. (Going on from a [last copy](../docs/operating/recover.md#forced-recovery) skips more, so as to repeat none) | `sequences::a_handover_skips_no_number`; `sequences::a_crash_skips_no_number_of_an_idle_sequence` | ✓ |
| No cascade overwrites what its snapshot does not show | `interleavings::the_action_of_a_foreign_key_overwrites_no_change_that_the_snapshot_does_not_show` | |
| Indexes and foreign keys leave a transfer blind | `blind::indexes_defaults_and_foreign_keys_leave_a_transfer_blind_and_beside_other_additions` | |
| **Commits** | | |
| The timestamp is taken after every prepare, and so is above every snapshot that passed its rows | `commits::a_commit_is_above_a_read_that_passed_its_locked_rows_whoever_leads_by_then`; `commits::a_whole_transaction_commits_above_a_read_that_came_just_before_it` | ✓ M |
| A client is told only once the decision is logged | `commits::a_client_is_told_only_once_the_decision_is_logged` | |
| Until a decision is asked for, any failure is an abort | `commits::a_coordinator_that_dies_before_the_decision_leaves_no_commit`; `commits::a_whole_transaction_that_hears_from_no_shard_is_aborted_and_keeps_its_connection` | |
| A reader needs only its own shards and the writer's home | `commits::a_reader_does_not_wait_for_a_shard_that_it_does_not_read` | |
| **Decisions** | | |
| The first decision stands | `decisions::a_commit_that_is_asked_for_twice_has_one_timestamp` | ✓ M |
| Once a decision is asked for, only a logged abort allows a failure | `decisions::a_decision_that_goes_unanswered_is_unknown_and_neither_rerun_nor_rolled_back` | ✓ M |
| A rerun has a new id | `decisions::a_commit_that_loses_to_a_logged_abort_is_run_again_under_a_new_name` | ✓ |
| Leaders clear up any row that is long prepared | `decisions::a_silent_coordinators_locks_are_dropped_and_its_prepared_rows_aborted` | |
| They do so only on the home's word | `decisions::a_commit_that_no_shard_was_told_of_is_finished_by_the_clean_up` | ✓ M |
| **Reads** | | |
| A row that is only locked is ignored | `reads::a_reader_ignores_a_row_that_is_only_locked` | |
| A prepared row is passed unasked only if its writer started later | `reads::a_reader_passes_a_prepared_row_unasked_only_if_its_writer_started_later` | ✓ M |
| "Undecided" binds the writer to commit above the snapshot | `reads::a_writer_that_a_reader_has_passed_commits_above_that_snapshot` | ✓ M |
| A scan does not ask again for each page of one writer's rows | `reads::a_scan_asks_once_about_a_writer_whose_rows_fill_many_pages` | |
| That answer holds for no later snapshot | `reads::the_answer_undecided_holds_for_no_later_snapshot` | |
| A question waits for a decision that is being logged | `reads::a_question_waits_for_a_decision_that_is_being_logged` | ✓ M |
| Readers cannot starve a writer | `reads::a_stream_of_readers_cannot_starve_a_writer` | ✓ |
| **Large transactions** | | |
| Spilled rows count from the commit, not from the start that they bear | `spills::spilled_rows_are_seen_by_their_writer_and_by_others_only_from_its_commit` | ✓ |
| A reader never skips one that is prepared | `spills::a_reader_sees_a_commit_whose_spilled_rows_are_still_prepared` | ✓ |
| Writers wait for them, and deadlocks and duplicates are found | `spills::a_writer_waits_for_a_spilled_row_and_its_spiller_goes_ahead`, and its two neighbours | ✓ |
| A rollback, or the loss of the leader, restores every row | `spills::a_rollback_leaves_the_store_as_it_was`; `spills::a_new_leader_undoes_a_spill_that_was_not_prepared` | ✓ |
| What they replaced is kept until the horizon passes the commit | `spills::what_a_spill_replaced_is_kept_until_the_horizon_passes_its_commit` | ✓ |
| A view that was frozen before a rollback is not trusted once a sieve may have passed it | `spills::a_page_that_is_read_while_a_spill_is_undone_and_sifted_misses_no_row`, and its neighbour | |
| They, and cursors, survive a handover and a split | `spills::a_spill_survives_a_handover`; `in_flight::a_transaction_that_has_spilled_commits_or_is_undone_in_both_halves`; `in_flight::cursors_go_on_after_an_idle_minute_a_split_and_a_handover` | |
| A cursor shows none of its transaction's later writes | `cursors::a_cursor_shows_the_writes_before_it_and_none_after`; `seeds` | |
| **History** | | |
| A version goes only when its successor is below the horizon | `history::a_snapshot_in_use_keeps_its_versions_far_beyond_the_retention` | ✓ |
| Reads, pages and writes check the horizon | `history::a_frozen_coordinator_holds_nothing_and_wakes_to_find_its_snapshots_too_old` | ✓ |
| A page checks it again once it is read | `history::a_page_that_the_horizon_overtakes_while_it_is_being_read_is_refused` | |
| No store is sifted beyond the horizon of whoever reads it | `history::the_horizon_outlives_a_power_cut_and_travels_with_a_shipped_store` | ✓ |
| A decision is forgotten only when every shard has finished | `history::a_decision_is_kept_for_as_long_as_any_shard_has_yet_to_finish` | ✓ M |
| "Forgotten" proves nothing | `history::a_reader_whose_question_comes_after_the_home_has_forgotten_reads_again`; `history::a_coordinator_that_asks_again_for_a_forgotten_decision_reports_an_unknown_outcome` | ✓ M |
| An importer cannot write to a table that was dropped before it began | `history::an_importer_cannot_write_to_a_table_that_was_dropped_before_it_began` | |
| An imported snapshot has its own schema | `history::an_importer_sees_the_rows_and_the_tables_of_its_snapshot` | ✓ |
| All of it goes, with no writes to push it | `history::a_quiet_cluster_lets_go_of_all_its_history_and_then_logs_nothing`; `history::a_frozen_coordinators_history_and_a_dropped_table_leave_quiet_disks` (in `ledgerline`) | |
| **Splits** | | |
| A shard refuses slots that it has ceded, and shows none of their rows; both halves keep its locks | `splits::a_transaction_with_locks_in_both_halves_reads_them_writes_again_and_commits` | ✓ |
| A write under way is made once, and the half that it did not touch makes the next | `splits::a_write_that_waits_midway_changes_each_row_once`; `splits::the_half_that_an_unanswered_write_did_not_touch_still_makes_the_next` | ✓ |
| Prepared rows, additions and spills go with their slots | `splits::a_prepared_part_that_straddles_the_cut_commits_in_both_halves`; `splits::an_heir_folds_the_additions_that_it_inherits_in_order`; `splits::a_transaction_that_has_spilled_commits_or_is_undone_in_both_halves` | ✓ |
| An heir has the decisions, the lease and the arrivals | `splits::a_decision_goes_with_its_home`; `splits::what_the_source_told_a_reader_binds_the_heir`; `splits::a_blind_write_that_arrived_at_the_source_is_not_let_in_again_at_the_heir` | ✓ |
| A scan goes on in both halves from the same key | `splits::a_scan_that_has_begun_has_each_row_once` | |
| Writes follow the copy | `splits::what_commits_behind_the_copy_reaches_the_heir` | ✓ M |
| Each attempt starts empty, and only a later one replaces it | `splits::an_attempt_that_starts_afresh_leaves_no_row_of_the_last`; `splits::a_deposed_leaders_late_parcel_does_not_undo_its_successors_split` | ✓ M |
| Any leader of the source tells the heir to serve | `splits::the_next_leader_tells_the_heir_what_the_last_had_no_time_to`; `splits::either_leader_may_die_at_any_step` | ✓ |
| A source keeps the ceded rows until all three of the heir's copies have them | `last_of_a_split::an_heir_whose_last_copy_missed_all_its_rows_is_sent_them_again` (in `node`) | ✓ |
| The map gives up an heir only on the source's logged word | `splits::a_split_whose_heir_dies_for_good_is_called_off_and_the_source_may_split_again` | M |
| **Restarts** | | |
| A restarted replica asks both others before it takes part | `restarts::an_old_disk_waits_for_the_only_other_holder_of_a_write_and_says_so` | ✓ |
| They sync their log before they report it | `restarts::a_replica_syncs_its_log_before_it_reports_it` | |
| It takes the highest term as voted in | `restarts::a_rolled_back_leader_never_leads_the_same_term_twice` | |
| It votes as if it had the best log | `restarts::a_replica_that_is_behind_votes_as_if_it_had_the_best_log` | ✓ |
| If it stays behind with no leader, it asks again | `restarts::replicas_ask_again_when_the_best_log_reported_has_vanished` | |
| Messages of an earlier boot are dropped | `restarts::an_acknowledgement_from_an_earlier_boot_commits_nothing` | ✓ |
| A torn log is an old disk | `disks::a_log_that_lost_its_synced_tail_is_an_old_disk_even_if_the_store_is_ahead` (in `replica`) | |
| A log that is damaged before a later sync halts its node | `a_hole_before_a_later_sync_is_an_error_and_nothing_is_cut` (in `disk`) | |
| One that has lost its very end is not vouched for | `disks::a_log_that_is_known_to_have_lost_its_end_is_not_vouched_for_until_it_has_caught_up` (in `replica`) | |
| An operator's word excuses only the silent, and not what a replica has discarded | `moves::a_true_word_for_replicas_that_are_half_taught_again_loses_nothing` | ✓ |
| A snapshot is one shipment, and matches its sender's count and hash | `snapshots::a_snapshot_that_is_sent_again_after_a_compaction_skips_no_key` | ✓ |
| **Changes of membership** | | |
| A restarted replica asks the witnesses of the configuration in the best log | `moves::an_old_disk_waits_for_members_that_it_has_never_heard_of`; `moves::a_configuration_that_lost_to_a_rival_holds_up_no_restart_of_everything` | ✓ M |
| It waits for nobody who left before that | `moves::a_disk_from_before_two_moves_waits_for_none_of_those_who_left`; `moves::a_dead_member_is_replaced_and_holds_up_no_later_restart` | |
| A newcomer is named in a committed entry before it can stand | `moves::a_newcomer_is_a_witness_before_it_can_stand` | ✓ M |
| A node that discarded a replica and came back is no witness to what it forgot | `moves::an_old_disk_a_stale_member_and_one_that_has_rejoined_make_no_majority` | ✓ |
| A voter leaves only for a learner that has the data | `moves::a_voter_leaves_only_for_a_learner_that_has_the_data` | ✓ |
| No move leaves a group in need of a disk that has hung | `moves::no_move_leaves_a_group_in_need_of_a_hung_disk` | |
| A late map never discards a replica that was taken back | `moves::a_node_that_hears_late_of_its_removal_keeps_a_replica_that_was_taken_back` | ✓ |
| A dead oracle is replaced, and holds up no later restart | `oracles::a_dead_oracle_is_replaced_and_holds_up_no_later_restart_even_from_an_old_or_empty_disk` (in `node`) | |
| **Growing and healing** | | |
| The balancer ends even, with copies apart, and then stays still | `balancer::tests` (in `placement`) | |
| Its steps outlive the map's leader | `growth::a_doubling_outlives_the_leader_of_the_map_at_each_stage` | |
| A dead node is replaced, and one that returns drops what it held | `growth::a_node_lost_for_good_is_replaced_and_a_second_loss_then_costs_nothing`; `growth::a_lost_node_that_returns_drops_what_it_held_and_is_used_again` | |
| An outage sets off no stampede | `growth::nothing_moves_because_the_oracles_were_cut_off_or_the_map_changed_leaders` | |
| An heir is given up only on its source's word | `steward::tests::an_heir_that_loses_a_node_is_kept_until_its_source_says_how_the_split_ended` (in `placement`); `seeds` | |
| **Grey failures** | | |
| With any one link cut, one way or both, every coordinator commits on every shard within 2 s, and the status names the link | `cut_links::commits_go_on_with_any_link_cut_between_data_nodes`, and its four neighbours; `seeds` | |
| One node that can be reached is enough for a coordinator | `cut_links::a_coordinator_that_reaches_only_one_data_node_commits_on_every_shard` | ✓ |
| A node that is cut off from the oracles gives up its leads within 2 s | `cut_links::a_node_cut_off_from_the_oracles_gives_up_its_leads_until_it_reaches_them_again`; `cut_links::a_node_cut_off_from_the_oracles_that_must_win_an_election_serves_and_then_makes_way` | ✓ |
| Leads leave a slow network, disk or processor once, and p99 is within twice its usual in 5 s | `slow_nodes::leads_leave_a_slow_network`, and its five neighbours | |
| No lead moves when all are slow or cut off alike, or for a slow observer | `slow_nodes::no_lead_moves_when_all_are_slow_alike`; `cut_links::no_lead_moves_when_the_oracles_are_down_for_everyone`; `cut_links::no_lead_moves_off_the_last_node_to_find_that_the_oracles_are_back`; `slow_nodes::a_slow_follower_blames_nobody_but_itself` | |
| **Snapshots** | | |
| A statement has its snapshot before it reads or locks anything | `snapshots::nothing_is_shown_before_the_oracle_has_answered`; `snapshots::a_first_lock_whose_snapshot_is_slow_to_come_shows_no_half_of_a_transfer` | |
| At `READ COMMITTED` it takes its own, whatever came before it | `snapshots::a_statement_sees_what_the_last_holder_of_its_lock_wrote_whatever_was_prepared_before` | |
| A standby with an old disk does not confirm a primary | `timestamps::nor_does_one_whose_old_disk_has_forgotten_the_successor` | ✓ |
| Nothing is shown on the strength of a lock that may have been lost | `locked_rows::a_statement_that_has_lost_a_lock_shows_no_half_of_a_transfer`; `locked_rows::a_lost_lock_hides_no_update_from_its_own_transaction` | |
| A commit stays whole when two crashes, handovers or splits meet it at any step | `two_faults` | |
| A snapshot moves only if all that was read is unchanged | `refreshes::one_that_has_read_a_changed_row_in_any_way_fails`; `refreshes::so_does_one_that_has_seen_a_row_to_be_absent` | ✓ M |
| Nor does it move once a lock has been lost | `refreshes::a_snapshot_does_not_move_past_a_change_to_a_row_whose_lock_was_lost` | ✓ |
| Nothing commits below it afterwards, at a row whose lock is lost or given up | `refreshes::nothing_commits_below_a_moved_snapshot_at_a_row_whose_lock_is_given_up_later`; `refreshes::nothing_commits_below_a_moved_snapshot_at_a_row_whose_lock_is_lost_later` | M |
| Every form of transfer is made once or not at all under faults, and each row that it returns is exact | the sideshow `payments` | ✓ |
| **Blind transactions** | | |
| Errors appear as if the statements had run in order | `blind::errors_appear_as_if_the_statements_had_run_in_order` | |
| Going to all shards at once adds no deadlock | `blind::transactions_that_take_their_rows_in_one_order_never_deadlock`; `blind::a_message_sent_to_all_shards_at_once_never_waits_for_a_lock` | |
| A late copy is never applied twice | `blind::a_late_copy_is_never_applied_twice_however_late_and_whoever_leads` | ✓ M |
| No writer commits under a definition that it did not plan for | `definitions::a_writer_that_planned_before_a_change_cannot_commit_after_it`; `definitions::nor_can_it_commit_once_the_change_has_read_the_table`; the sideshows `new-rules` and `rewrites` | ✓ |
| Nor does one commit once a table or a view that it has only read is changed, or locked against readers | `migrations::no_write_commits_once_what_it_rests_on_has_changed_or_is_being_changed`; the sideshow `migrations` | ✓ |
| No statement reads rows under a definition that they were not written for | `migrations::a_transaction_that_has_defined_something_uses_nothing_that_is_newer_than_its_snapshot`; the sideshow `migrations` | ✓ |
| An index that is built beside writers matches its table, whoever dies | `definitions::a_build_outlives_its_coordinator_at_whatever_point_that_dies`; the sideshow `index-builds` | ✓ |
| The guess at the schema is checked | `blind::a_transaction_planned_on_a_stale_schema_does_not_commit`; `blind::an_error_never_comes_from_a_stale_schema` | ✓ |
| **Privileges** | | |
| Nothing written commits after a revocation, whatever plans were cached | `privileges::a_write_from_before_a_revocation_cannot_commit_after_it`; `privileges::a_blind_transfer_is_refused_although_its_plans_were_cached` | ✓ |
| An open transaction reads no more once a revocation is acknowledged | `privileges::an_open_transaction_reads_no_more_once_a_revocation_is_acknowledged`; `privileges::nor_does_its_cursor` | ✓ |
| An old snapshot brings back no revoked right | `privileges::an_old_snapshot_is_read_with_todays_privileges` | ✓ |
| **Additions** | | |
| The outcome is that of running them one by one | `increments::granted_additions_equal_running_them_one_by_one_in_any_order` (in `value`) | |
| They are folded in timestamp order | `additions::additions_are_folded_in_timestamp_order_whatever_the_order_of_their_news` | ✓ M |
| A debit never counts on an unfinished credit | `additions::a_debit_never_counts_on_an_unfinished_credit` | |
| Reservations guard checks and overflow | `additions::two_debits_cannot_spend_the_same_money`; `additions::two_credits_cannot_overflow_together` | ✓ |
| A new leader inherits them | `additions::an_inherited_debit_keeps_its_reservation`; `additions::a_new_leader_folds_the_additions_that_it_inherits_once_each` | ✓ |
| One that cannot be judged yet holds up nobody, and fails only once all before it have settled | `additions::a_debit_that_cannot_be_judged_yet_holds_up_nobody_and_waits_for_no_latecomer`; `additions::a_debit_is_not_declined_while_an_acknowledged_credit_is_unfolded` | ✓ |
| A lock that goes before its version is stored hides that from nobody | `unstored::the_next_writer_and_readers_have_the_new_version_before_the_store_does`; `unstored::an_unstored_version_is_a_conflict_for_an_older_writer_and_an_older_read` | ✓ M |
| Unless its column is reservable, an addition is a lock until its outcome | the sideshow `hot-rows`; `lock_order::an_addition_has_its_row_only_once_the_last_holder_has_ended`; `lock_order::an_addition_keeps_its_row_until_it_has_committed` | ✓ M |
| Numbers that are drawn under a lock follow its order, and so does the clock | `lock_order::a_whole_transaction_draws_a_number_and_reads_the_clock_only_once_it_has_its_lock`; `lock_order::a_transaction_that_is_run_again_unseen_draws_again_under_its_lock` | |
| A running adder holds its room, and holds up no fold | `escrow::a_debit_waits_for_one_that_may_leave_too_little`; `escrow::a_long_adder_sees_its_own_addition_and_holds_up_no_fold` | ✓ M |
| It can lock its row and roll back, and loses no update | the sideshow `hot-rows`; `escrow::an_adder_can_spend_its_own_credit_lock_the_row_and_go_back_through_it_all`; `escrow::to_overwrite_a_sum_that_others_have_added_to_is_still_a_lost_update` | ✓ |
| They do not shut out other writers | `additions::an_interactive_writer_is_not_shut_out_by_a_stream_of_additions` | |

This rule of the design has no test, because what it governs is not built.

| rule | waits for |
|---|---|
| A home that skips its prepare refuses timestamps at which it has served those rows | such a home: so far every home prepares |

## Each trap, and its test

Each of these was a real bug in another database.

| trap | seen in | test, or why there is none |
|---|---|---|
| A re-elected primary serves from its old window | PD | `timestamps::a_primary_that_is_elected_again_does_not_resume_its_old_window` ✓ |
| A former primary goes on changing the saved state | PD | `timestamps::a_deposed_primary_changes_nothing_that_the_oracles_have_saved` |
| A late reply is taken for the next request's | OpenTenBase | `links::a_late_reply_is_not_taken_for_the_next_calls` (in `rpc`) |
| A paused primary trusts its lease | TiDB, as a risk | `timestamps::a_deposed_primary_issues_nothing_from_its_window` ✓; `timestamps::a_request_never_joins_a_batch_that_has_left` |
| The highest snapshot read is forgotten in an election | TiKV | our like of it is the home's note: `leases::a_successor_commits_nothing_that_the_old_home_may_still_call_undecided` ✓ |
| A read slips in while a commit timestamp is being made durable | TiKV | `reads::a_question_waits_for_a_decision_that_is_being_logged` ✓ |
| Some kind of read does not count as one | TiKV | `leases::a_deposed_leader_answers_no_read_page_write_or_question_above_its_lease` ✓. Followers serve nothing |
| A "read latest" shortcut skips locks | TiKV | every read is at a snapshot, and a blind write takes the lock: `blind::a_message_sent_to_all_shards_at_once_never_waits_for_a_lock` |
| Computed commit timestamps collide | TiKV | none is computed, and `seeds` checks that none repeats |
| A retried prepare gives one transaction two commits | TiKV | `writes::a_late_write_and_prepare_cannot_commit_a_transaction_twice` ✓ |
| Falling back to another protocol leaves locks behind | TiDB | each fallback is a new transaction: `blind::a_transfer_whose_leader_dies_before_answering_is_applied_once` |
| A commit that timed out is reported as failed, or applied twice | CockroachDB | `decisions::a_decision_that_goes_unanswered_is_unknown_and_neither_rerun_nor_rolled_back` ✓ |
| A late prepare revives an aborted transaction | TiKV | `writes::a_late_write_and_prepare_cannot_revive_an_aborted_transaction` ✓ |
| A missing record is taken for an abort | CockroachDB | `reads::a_writer_that_a_reader_has_passed_commits_above_that_snapshot` ✓; `decisions::a_shard_that_cannot_reach_the_home_keeps_its_rows_prepared` ✓ |
| Locks in memory vanish unnoticed | TiKV | `writes::a_transaction_whose_locks_died_with_a_leader_cannot_commit` ✓ |
| A retried statement leaves locks that name a stale home | TiDB | only a prepare names the home, and none comes before a statement has ended |
| The clean-up aborts a commit that is waiting for its sync | OpenTenBase | `decisions::an_abort_loses_to_a_commit_that_is_still_waiting_for_its_sync` ✓ |
| Stale reads after a handover | TiKV | `leases::a_leader_that_has_handed_over_serves_nothing_even_within_its_lease` |
| A prepare arrives below the point of clean-up | TiKV | `history::a_prepare_that_arrives_below_the_cutoff_is_refused` |
| Clean-up races with a split | CockroachDB | `history::an_heir_has_its_sources_horizon_and_every_version_above_it` ✓; `history::a_prepared_row_that_goes_to_an_heir_still_keeps_its_decision_at_the_home` ✓ |
| The schema changes under a commit | TiDB | `blind::a_transaction_planned_on_a_stale_schema_does_not_commit` ✓; `definitions::a_writer_that_planned_before_a_change_cannot_commit_after_it` ✓ |
| A scan that meets a lock returns part of its rows | TiDB | `reads::a_scan_of_many_pages_misses_no_row_that_is_locked_or_prepared` ✓ |
| **Found by Jepsen** | | |
| Automatic retries replay writes | TiDB | `writes::a_rerun_runs_the_statements_again_and_replays_no_write` ✓ |
| Two clients race to create a table | TiDB | `statements::of_two_who_create_a_table_at_once_one_finds_that_it_exists` |
| A new cluster is less durable | TiDB | `serving::rows_outlive_a_power_cut_and_the_loss_of_two_disks` (in `node`) |
| Equal timestamps; retries applied twice | CockroachDB | `seeds`; `writes::a_write_that_arrives_twice_is_made_once` ✓ |
| Read skew under clock skew; inserts lost in partitions | YugabyteDB | `seeds`, whose clocks step, drift and stop |
| An election race halts the cluster | YugabyteDB | `chaos::random_faults_lose_nothing_and_the_groups_recover` |
| Schema changes are not transactional | YugabyteDB, FaunaDB | `timestamps::a_schema_change_is_seen_at_once_through_another_coordinator` ✓; `statements::a_transaction_keeps_the_schema_of_its_snapshot` |
| Pages skip rows | FaunaDB | `statements::answers_do_not_depend_on_where_batches_and_pages_end` |
| Moving a shard or removing a node loses data, or locks up | Dgraph, FaunaDB | `seeds`, whose shards split and move; `splits::either_leader_may_die_at_any_step`; `growth::a_node_lost_for_good_is_replaced_and_a_second_loss_then_costs_nothing` |
| Endless retries; no way back from a lost disk | TigerBeetle | a commit gives up with `40003`, as above; `crashes::nodes_wiped_one_after_another_refill_from_their_peers` |
