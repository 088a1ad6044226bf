use stateright::{Checker, HasDiscoveries, Model};

use crate::members::{KEPT, ONE_LEADER, Step, Swap, SwapRule};

const REPLACEMENT: Swap = Swap {
    first: Step::Learning,
    replicas: 4,
    may_reinstate: false,
    may_vouch: false,
    max_term: 2,
    old_disks: 1,
    without: None,
};
const DEMOTION: Swap = Swap {
    first: Step::Three,
    replicas: 3,
    max_term: 3,
    ..REPLACEMENT
};
const REINSTATEMENT: Swap = Swap {
    first: Step::Demoted,
    may_reinstate: true,
    ..DEMOTION
};
const REINSTATEMENT_BESIDE_A_NEWCOMER: Swap = Swap {
    first: Step::JointNewcomer,
    replicas: 4,
    max_term: 2,
    ..REINSTATEMENT
};
const SWAP_BESIDE_THE_DEMOTED: Swap = Swap {
    first: Step::PairJoint,
    ..REINSTATEMENT_BESIDE_A_NEWCOMER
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
fn a_swap_of_voters_is_unsafe_unless_it_is_announced() {
    assert_needs(REPLACEMENT, SwapRule::SwapsAreAnnounced);
}

#[test]
fn a_swap_of_voters_is_unsafe_unless_answers_name_witnesses() {
    assert_needs(REPLACEMENT, SwapRule::AnswersNameWitnesses);
}

#[test]
fn a_swap_of_voters_is_unsafe_unless_only_learners_copy_while_asking() {
    assert_needs(REPLACEMENT, SwapRule::OnlyLearnersCopyWhileAsking);
}

#[test]
fn a_swap_of_voters_is_unsafe_unless_former_electors_are_witnesses() {
    assert_needs(REPLACEMENT, SwapRule::FormerElectorsAreWitnesses);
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
fn a_reinstatement_survives_an_old_disk_and_two_elections() {
    assert_safe(REINSTATEMENT);
}

#[test]
fn a_reinstatement_at_any_step_of_a_demotion_survives_two_old_disks_in_turn() {
    assert_safe(Swap {
        first: Step::Three,
        max_term: 2,
        old_disks: 2,
        ..REINSTATEMENT
    });
}

#[test]
fn a_reinstatement_is_safe_as_a_newcomer_is_promoted() {
    assert_safe(REINSTATEMENT_BESIDE_A_NEWCOMER);
}

#[test]
fn without_any_one_rule_a_reinstatement_is_unsafe() {
    for rule in [
        SwapRule::ReinstatementsAreRegistered,
        SwapRule::TheReinstatedSetFloors,
        SwapRule::OnlyACommitSettlesACandidacy,
        SwapRule::OnlyTheDemotedAreExcused,
    ] {
        assert_needs(REINSTATEMENT, rule);
    }
    for rule in [
        SwapRule::AReinstatedSwapStaysJoint,
        SwapRule::TheReplacedAreWitnesses,
    ] {
        assert_needs(REINSTATEMENT_BESIDE_A_NEWCOMER, rule);
    }
}

#[test]
fn an_operators_word_stands_in_for_the_register_only_if_it_lapses_unused() {
    let vouching = Swap {
        may_vouch: true,
        max_term: 2,
        ..REINSTATEMENT
    };
    assert_safe(vouching);
    assert_needs(vouching, SwapRule::AnUnusedWordLapses);
}

#[test]
fn one_of_two_voters_is_replaced_though_the_demoted_may_be_reinstated_at_any_step() {
    assert_safe(SWAP_BESIDE_THE_DEMOTED);
    assert_needs(SWAP_BESIDE_THE_DEMOTED, SwapRule::AReinstatedSwapStaysJoint);
}
