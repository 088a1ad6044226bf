use stateright::{Checker, HasDiscoveries, Model};

use crate::members::{KEPT, ONE_LEADER, Swap, SwapRule};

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
