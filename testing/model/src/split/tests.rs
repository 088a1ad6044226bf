use stateright::{Checker, HasDiscoveries, Model};

use super::{NO_ORPHAN, ONE_HOLDER, Rule, Split};

#[test]
fn a_row_changes_hands_whole_however_a_split_goes() {
    let checker = Split { without: None }.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn without_any_one_rule_a_split_goes_wrong() {
    for (rule, promise) in [
        (Rule::WritesFollowTheCopy, ONE_HOLDER),
        (Rule::APageGoesBeforeWaitingWrites, ONE_HOLDER),
        (Rule::TheParentStopsForTheCut, ONE_HOLDER),
        (Rule::ParcelsCountInOrder, ONE_HOLDER),
        (Rule::AttemptsStartEmpty, ONE_HOLDER),
        (Rule::OnlyLaterAttemptsReplace, NO_ORPHAN),
        (Rule::CallingOffBindsTheParent, NO_ORPHAN),
        (Rule::TheMapWaitsForTheParent, NO_ORPHAN),
    ] {
        let without = Some(rule);
        let checker = Split { without }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([promise].into()));
        let Some(path) = checker.spawn_bfs().join().discovery(promise) else {
            panic!("{rule:?} is not needed for this: {promise}");
        };
        println!("without {rule:?}: {:?}", path.into_actions());
    }
}
