use stateright::{Checker, HasDiscoveries, Model};

use super::{FOLDS_GO_ON, HotRow, IN_ORDER, MUTEX, NO_OVERDRAFT, Rule, WHOLE};

#[test]
fn a_hot_row_keeps_every_promise() {
    let checker = HotRow { without: None }.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn without_any_one_rule_a_hot_row_goes_wrong() {
    for (rule, promise) in [
        (Rule::WritersSeeUnstoredVersions, WHOLE),
        (Rule::ReadersSeeUnstoredVersions, WHOLE),
        (Rule::ATurnLastsUntilTheOutcome, IN_ORDER),
        (Rule::ALookWaitsForPredecessors, MUTEX),
        (Rule::ALookKeepsTheRowToTheEnd, MUTEX),
        (Rule::RunningDebitsCount, NO_OVERDRAFT),
        (Rule::AFoldWaitsForThePrepared, WHOLE),
        (Rule::AFoldPassesTheRunning, FOLDS_GO_ON),
        (Rule::TheTimestampFollowsThePrepare, WHOLE),
    ] {
        let without = Some(rule);
        let checker = HotRow { without }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([promise].into()));
        let Some(path) = checker.spawn_bfs().join().discovery(promise) else {
            panic!("{rule:?} is not needed for this: {promise}");
        };
        println!("without {rule:?}: {:?}", path.into_actions());
    }
}
