use stateright::{Checker, HasDiscoveries, Model};

use crate::Footing::{self, Blind, Snapshot};
use crate::checks::{READ, SAVED, TOLD, VERSIONS};
use crate::members::{KEPT, ONE_LEADER, Swap, SwapRule};
use crate::{Protocol, Rule};

fn check_every_state(footings: [Footing; 2], stages: [bool; 2]) {
    let protocol = Protocol {
        footings,
        stages,
        without: None,
    };
    let checker = protocol.checker().spawn_dfs().join();
    let states = checker.unique_state_count();
    println!("{footings:?}, staging {stages:?}: {states} states");
    checker.assert_properties();
}

fn assert_breaks(rule: Rule, footing: Footing, stages: [bool; 2], promise: &'static str) {
    let protocol = Protocol {
        footings: [footing; 2],
        stages,
        without: Some(rule),
    };
    let checker = protocol.checker();
    let checker = checker.finish_when(HasDiscoveries::AnyOf([promise].into()));
    let Some(path) = checker.spawn_bfs().join().discovery(promise) else {
        panic!("{rule:?} is not needed for this: {promise}");
    };
    println!("without {rule:?}: {:?}", path.into_actions());
}

#[test]
fn two_writers_that_lock_their_rows_keep_every_promise() {
    check_every_state([Snapshot, Snapshot], [false; 2]);
}

#[test]
fn two_writers_that_add_side_by_side_keep_every_promise() {
    check_every_state([Blind, Blind], [false; 2]);
}

#[test]
fn a_writer_of_each_kind_keeps_every_promise() {
    check_every_state([Snapshot, Blind], [false; 2]);
}

#[test]
fn without_any_one_rule_a_promise_breaks() {
    for (rule, footing, promise) in [
        (Rule::ReadersAskAboutPreparedRows, Snapshot, READ),
        (Rule::HomesNoteSnapshots, Snapshot, READ),
        (Rule::QuestionsWaitForDecisions, Snapshot, READ),
        (Rule::FirstDecisionStands, Snapshot, TOLD),
        (Rule::CleanUpAsksTheHome, Snapshot, SAVED),
        (Rule::UnknownIsNotAborted, Snapshot, TOLD),
        (Rule::NewerVersionsConflict, Snapshot, VERSIONS),
        (Rule::PreparesNeedTheirLocks, Snapshot, SAVED),
        (Rule::AnswersStayWithinTheLease, Snapshot, READ),
        (Rule::PreparesOutlastEarlierLeases, Snapshot, READ),
        (Rule::DecisionsOutlastEarlierLeases, Snapshot, READ),
        (Rule::EarlierLeasesAreAFloor, Snapshot, READ),
        (Rule::FoldsWaitForEarlierArrivals, Blind, VERSIONS),
        (Rule::BlindWritersArriveOnce, Blind, VERSIONS),
        (Rule::DecisionsOutliveTheirRows, Snapshot, SAVED),
        (Rule::ForgottenProvesNothing, Snapshot, READ),
        (Rule::ReadsRaiseTheFloor, Snapshot, READ),
        (Rule::CommitsRaiseTheFloor, Blind, VERSIONS),
        (Rule::SuccessorsRaiseTheFloor, Snapshot, READ),
    ] {
        assert_breaks(rule, footing, [false; 2], promise);
    }
}

#[test]
fn two_writers_that_lock_their_rows_and_stage_keep_every_promise() {
    check_every_state([Snapshot, Snapshot], [true; 2]);
}

#[test]
#[ignore = "120 million states, and ten minutes"]
fn two_writers_that_add_side_by_side_and_stage_keep_every_promise() {
    check_every_state([Blind, Blind], [true; 2]);
}

#[test]
fn a_writer_that_stages_keeps_every_promise_beside_one_that_does_not() {
    check_every_state([Snapshot, Blind], [false, true]);
}

#[test]
fn without_any_one_rule_of_staging_a_promise_breaks() {
    for (rule, footing, promise) in [
        (Rule::AcceptanceIsAboveTheFloor, Snapshot, READ),
        (Rule::AcceptanceIsAboveTheNote, Snapshot, READ),
        (Rule::QuestionsRecoverStagedCommits, Snapshot, READ),
        (Rule::CleanUpRecoversStagedCommits, Snapshot, TOLD),
        (Rule::CleanUpRaisesTheHomesFloor, Snapshot, TOLD),
        (Rule::DenialsRaiseTheFloor, Snapshot, READ),
        (Rule::DenialsStayWithinTheLease, Blind, TOLD),
        (Rule::OnlyAPresentHomeBelievesADenial, Snapshot, READ),
        (Rule::FinishesWaitForTheDecision, Snapshot, TOLD),
        (Rule::HomesFinishOnlyWhatTheyHaveDecided, Snapshot, READ),
        (Rule::StagedAbortsGoToTheHome, Snapshot, TOLD),
        (Rule::AcceptedTimestampsAreNeverReplaced, Snapshot, TOLD),
        (Rule::SuccessorsRaiseTheFloor, Blind, READ),
        (Rule::CommitsRaiseTheFloor, Blind, VERSIONS),
    ] {
        assert_breaks(rule, footing, [true; 2], promise);
    }
}

#[test]
fn a_swap_of_voters_survives_an_old_disk_and_an_election() {
    let (max_term, without) = (2, None);
    let checker = Swap { max_term, without }.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn without_any_one_rule_a_swap_of_voters_is_unsafe() {
    for rule in [
        SwapRule::SwapsAreAnnounced,
        SwapRule::AnswersNameWitnesses,
        SwapRule::OnlyLearnersCopyWhileAsking,
        SwapRule::FormerElectorsAreWitnesses,
    ] {
        let (max_term, without) = (2, Some(rule));
        let checker = Swap { max_term, without }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([ONE_LEADER, KEPT].into()));
        let checker = checker.spawn_bfs().join();
        let Some(path) = checker.discovery(ONE_LEADER).or(checker.discovery(KEPT)) else {
            panic!("{rule:?} is not needed");
        };
        println!("without {rule:?}: {:?}", path.into_actions());
    }
}
