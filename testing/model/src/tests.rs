use stateright::{Checker, HasDiscoveries, Model};

use crate::members::{KEPT, ONE_LEADER, Plot, Swap, SwapRule};

const REPLACEMENT: Swap = Swap {
    plot: Plot::Replacement,
    max_term: 2,
    without: None,
};
const DEMOTION: Swap = Swap {
    plot: Plot::Demotion,
    max_term: 3,
    without: None,
};
const REINSTATEMENT: Swap = Swap {
    plot: Plot::Reinstatement,
    ..DEMOTION
};

fn assert_safe(swap: Swap) {
    let checker = swap.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_needs(swap: Swap, rule: SwapRule) {
    let without = Some(rule);
    let checker = Swap { without, ..swap }.checker();
    let checker = checker.finish_when(HasDiscoveries::AnyOf([ONE_LEADER, KEPT].into()));
    let checker = checker.spawn_bfs().join();
    let Some(path) = checker.discovery(ONE_LEADER).or(checker.discovery(KEPT)) else {
        panic!("{rule:?} is not needed");
    };
    println!("without {rule:?}: {:?}", path.into_actions());
}

#[test]
fn a_swap_of_voters_survives_an_old_disk_and_an_election() {
    assert_safe(REPLACEMENT);
}

#[test]
fn without_any_one_rule_a_swap_of_voters_is_unsafe() {
    for rule in [
        SwapRule::SwapsAreAnnounced,
        SwapRule::AnswersNameWitnesses,
        SwapRule::OnlyLearnersCopyWhileAsking,
        SwapRule::FormerElectorsAreWitnesses,
    ] {
        assert_needs(REPLACEMENT, rule);
    }
}

#[test]
fn a_demotion_and_a_promotion_survive_an_old_disk_and_two_elections() {
    assert_safe(DEMOTION);
}

#[test]
fn a_demoted_member_may_not_count_without_an_operator() {
    assert_needs(DEMOTION, SwapRule::TheDemotedCountForNothing);
}

#[test]
fn an_operators_word_is_safe_at_every_step_of_replacing_a_demoted_member() {
    assert_safe(REINSTATEMENT);
    assert_needs(REINSTATEMENT, SwapRule::NewcomersAreReinstatedJointly);
}
