use super::Scenario;
use super::recovery::Recovery;
use super::scenarios::{self, ADDED_TRANSFER, ADDITION, TRANSFER, UPPER};
use crate::search::{exhaust, shortest};

fn assert_sound(scenario: Scenario) {
    let report = exhaust(&scenario, 20, 1);
    println!("{} states", report.states);
    assert_eq!(report.violation, None, "{:#?}", shortest(&scenario).trace);
}

#[test]
fn carried_commits_survive_two_elections_beside_a_deposed_leader() {
    assert_sound(scenarios::deposed());
}

#[test]
fn a_commit_that_falls_back_is_applied_once_whichever_request_wins() {
    assert_sound(Scenario {
        scripts: &[UPPER, UPPER],
        ..scenarios::fallback()
    });
}

#[test]
fn carried_additions_are_folded_in_order_through_an_election() {
    assert_sound(Scenario {
        scripts: &[ADDITION, ADDITION],
        mixes_promises: true,
        ..scenarios::additions()
    });
    assert_sound(Scenario {
        scripts: &[ADDITION, UPPER],
        mixes_promises: true,
        ..scenarios::additions()
    });
}

#[test]
fn carried_commits_survive_a_split_and_an_election() {
    assert_sound(scenarios::split());
}

/// One shard has both rows, so a crash can fall between the addition's part and the command with the write.
#[test]
fn a_carried_commit_with_a_write_and_an_addition_at_one_shard_is_applied_whole_and_once() {
    assert_sound(Scenario {
        scripts: &[ADDED_TRANSFER],
        crashes: 2,
        ..scenarios::split()
    });
}

#[test]
fn both_kinds_of_promise_survive_a_handover() {
    assert_sound(scenarios::handover());
}

#[test]
fn a_carried_commit_is_whole_or_absent_after_the_oracle_loses_its_tail() {
    assert_sound(Scenario {
        scripts: &[TRANSFER],
        ..scenarios::lost_tail()
    });
}

#[test]
fn marks_outlast_sweeps_second_tickets_and_the_forgetting_of_decisions() {
    assert_sound(scenarios::sweeps());
}

#[test]
fn a_shard_may_start_and_stop_carrying_through_a_split_and_an_election() {
    assert_sound(Scenario {
        has_deposed_leaders: false,
        ..scenarios::switches()
    });
}

#[test]
fn without_any_one_rule_a_carried_commit_goes_wrong() {
    for (fault, scenario, promise) in scenarios::faults() {
        let report = shortest(&Scenario {
            fault: Some(fault),
            ..scenario
        });
        println!("{fault:?}: {:?}", report.trace);
        assert_eq!(report.violation, Some(promise), "{fault:?}");
    }
}

#[test]
fn a_forced_recovery_tears_no_carried_commit_and_needs_each_of_its_rules() {
    assert_eq!(shortest(&Recovery { fault: None }).violation, None);
    for (fault, promise) in Recovery::FAULTS {
        let report = shortest(&Recovery { fault: Some(fault) });
        assert_eq!(report.violation, Some(promise), "{fault:?}");
    }
}
