use stateright::{Checker, HasDiscoveries, Model};

use crate::Footing::{self, Blind, Snapshot};
use crate::checks::{READ, SAVED, TOLD, VERSIONS};
use crate::members::{KEPT, ONE_LEADER, Swap, SwapRule};
use crate::{Protocol, Rule};

fn check_every_state(footings: [Footing; 2]) {
    let without = None;
    let checker = Protocol { footings, without }.checker().spawn_dfs().join();
    println!("{footings:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn two_writers_that_lock_their_rows_keep_every_promise() {
    check_every_state([Snapshot, Snapshot]);
}

#[test]
fn two_writers_that_add_side_by_side_keep_every_promise() {
    check_every_state([Blind, Blind]);
}

#[test]
fn a_writer_of_each_kind_keeps_every_promise() {
    check_every_state([Snapshot, Blind]);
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
        (Rule::TimestampsFollowThePrepares, Snapshot, READ),
        (Rule::TimestampsFollowThePrepares, Blind, VERSIONS),
    ] {
        let (footings, without) = ([footing; 2], Some(rule));
        let checker = Protocol { footings, without }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([promise].into()));
        let Some(path) = checker.spawn_bfs().join().discovery(promise) else {
            panic!("{rule:?} is not needed for this: {promise}");
        };
        println!("without {rule:?}: {:?}", path.into_actions());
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
