//! Proof that the stories can fail: each bug that can be planted is caught by one.

use std::panic::catch_unwind;

use base::probe;

use crate::{demotions, disks, five, moves, restarts, snapshots};

const CATCHERS: [(&str, fn()); 32] = [
    (
        "time-a-silence-by-each-leader",
        demotions::a_dead_voter_is_demoted_in_six_seconds_whenever_the_lead_changes_hands,
    ),
    (
        "promote-once-caught-up",
        demotions::one_that_returns_has_its_vote_at_once_however_far_behind_it_is,
    ),
    (
        "restart-without-the-register",
        demotions::an_old_disk_does_not_go_on_with_a_voter_that_missed_a_reinstatement,
    ),
    (
        "reinstate-off-the-register",
        demotions::off_the_register_a_demoted_member_votes_only_on_an_operators_word,
    ),
    (
        "elect-only-a-voter",
        demotions::one_that_is_ahead_of_the_last_voter_is_elected,
    ),
    (
        "reinstate-past-a-newcomer",
        demotions::a_voter_that_missed_the_end_of_a_replacement_is_not_elected_by_the_replaced,
    ),
    (
        "reinstate-by-the-last-flush",
        demotions::a_word_helps_though_the_group_has_moved_since_the_last_flush,
    ),
    (
        "demote-across-a-cut-link",
        demotions::a_member_that_only_the_leader_cannot_reach_keeps_its_vote,
    ),
    (
        "ask-five-copies-once",
        five::an_answer_from_before_a_forgotten_commit_does_not_count,
    ),
    (
        "shrink-the-quorum-by-demoting",
        five::with_two_demoted_a_commit_still_needs_three_disks_and_any_may_restart,
    ),
    (
        "acknowledge-before-fsync",
        disks::a_follower_acknowledges_only_what_it_has_synced,
    ),
    (
        "ask-only-the-members-on-disk",
        moves::an_old_disk_waits_for_members_that_it_has_never_heard_of,
    ),
    (
        "cut-log-past-flush",
        snapshots::the_log_outlasts_whatever_the_store_has_not_flushed,
    ),
    (
        "discard-on-stale-word",
        moves::a_node_that_hears_late_of_its_removal_keeps_a_replica_that_was_taken_back,
    ),
    (
        "go-by-the-highest-configuration",
        moves::a_configuration_that_lost_to_a_rival_holds_up_no_restart_of_everything,
    ),
    (
        "keep-a-log-that-fills-the-disk",
        snapshots::the_tail_for_a_follower_that_is_away_gives_way_when_the_disk_fills,
    ),
    (
        "join-two-shipments",
        snapshots::a_snapshot_does_not_go_on_from_where_another_was,
    ),
    (
        "skip-lost-pages",
        snapshots::a_snapshot_goes_on_from_where_it_was_after_a_partition_or_its_receivers_restart,
    ),
    (
        "leave-half-a-snapshot-unmarked",
        snapshots::a_crash_of_either_end_at_any_point_of_a_snapshot_loses_nothing,
    ),
    (
        "remember-what-an-earlier-boot-held",
        restarts::a_leader_forgets_what_an_earlier_boot_acknowledged,
    ),
    (
        "recover-without-a-leap",
        restarts::a_copy_that_is_ahead_of_a_salvaged_one_is_replaced_whole,
    ),
    (
        "serve-once-elected",
        restarts::replicas_that_all_restart_together_answer_each_other_and_go_on,
    ),
    (
        "sift-a-snapshot-as-before",
        snapshots::a_snapshot_does_not_meet_the_compaction_filter_of_what_it_replaces,
    ),
    (
        "swap-for-a-learner-with-no-copy",
        moves::a_voter_leaves_only_for_a_learner_that_has_the_data,
    ),
    (
        "swap-voters-unannounced",
        moves::a_newcomer_is_a_witness_before_it_can_stand,
    ),
    (
        "trust-a-learners-log",
        moves::voters_that_have_lost_commits_do_not_go_on_because_a_learner_has_them,
    ),
    (
        "trust-a-rejoined-replica",
        moves::an_old_disk_a_stale_member_and_one_that_has_rejoined_make_no_majority,
    ),
    (
        "trust-messages-of-an-earlier-boot",
        restarts::an_acknowledgement_from_an_earlier_boot_commits_nothing,
    ),
    (
        "vote-at-once-after-restart",
        restarts::an_old_disk_waits_for_the_only_other_holder_of_a_write_and_says_so,
    ),
    (
        "vote-by-own-old-log",
        restarts::a_replica_that_is_behind_votes_as_if_it_had_the_best_log,
    ),
    (
        "vouch-for-a-half-refilled-disk",
        restarts::a_restart_does_not_make_a_half_refilled_disk_fit_to_be_vouched_for,
    ),
    (
        "vouch-for-a-half-caught-up-replica",
        moves::a_true_word_for_replicas_that_are_half_caught_up_again_loses_nothing,
    ),
];

#[test]
fn each_planted_bug_fails_the_story_that_is_about_it() {
    let mut bugs = probe::plantable_bugs();
    // These need a whole node, and stories of whole clusters catch them.
    bugs.retain(|bug| {
        ![
            "answer-another-cores-call",
            "await-the-demoted",
            "blame-a-node-for-its-distance",
            "hand-over-only-to-the-first",
            "catch-up-until-the-disk-is-full",
            "commit-below-a-later-version",
            "compute-on-the-serving-thread",
            "finish-unwanted-jobs",
            "follow-a-leader-below-the-note",
            "forget-a-false-alarm",
            "go-on-from-old-disks",
            "never-demote",
            "keep-an-unused-word",
            "keep-to-a-failed-relay",
            "leap-short-of-the-note",
            "refill-from-a-copy-that-is-behind",
            "serve-any-generation",
            "serve-behind-the-fence",
            "ship-nothing-among-pieces",
            "take-admission-on-trust",
            "confirm-from-an-old-disk",
            "vouch-against-the-oracles",
            "vouch-the-note-away",
        ]
        .contains(bug)
    });
    // A unit test of the configuration catches this.
    bugs.retain(|bug| *bug != "swap-across-regions");
    let mut listed = CATCHERS.map(|(bug, _)| bug);
    listed.sort_unstable();
    assert_eq!(bugs, listed);
    for (bug, story) in CATCHERS {
        probe::plant(Some(bug));
        let outcome = catch_unwind(story);
        probe::plant(None);
        assert!(outcome.is_err(), "{bug} went unnoticed");
    }
}
