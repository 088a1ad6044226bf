use stateright::{Checker, Model};

use super::Kind::{FirstWrite, LoneRead, Refresh};
use super::{AT_SNAPSHOT, FRESH, Rule, Shortcut};

#[test]
fn each_shortcut_shows_what_waiting_for_the_snapshot_would() {
    for kind in [LoneRead, FirstWrite, Refresh] {
        let without = None;
        let checker = Shortcut { kind, without }.checker().spawn_dfs().join();
        println!("{kind:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn without_any_one_rule_a_shortcut_shows_the_wrong_row() {
    for (rule, kind, promise) in [
        (Rule::TheLeaseCoversTheSnapshot, LoneRead, FRESH),
        (Rule::TheLeaseCoversTheSnapshot, FirstWrite, FRESH),
        (Rule::PreparedRowsAreInDoubt, LoneRead, FRESH),
        (Rule::PreparedRowsAreInDoubt, Refresh, AT_SNAPSHOT),
        (Rule::NewerRowsConflict, FirstWrite, AT_SNAPSHOT),
        (Rule::NewerRowsConflict, Refresh, AT_SNAPSHOT),
        (Rule::PassedRowsAreReadAgain, FirstWrite, AT_SNAPSHOT),
        (Rule::ChecksRaiseTheFloor, Refresh, AT_SNAPSHOT),
    ] {
        let without = Some(rule);
        let checker = Shortcut { kind, without }.checker().spawn_bfs().join();
        let Some(path) = checker.discovery(promise) else {
            panic!("{rule:?} is not needed for this: {promise}");
        };
        println!("without {rule:?}: {:?}", path.into_actions());
    }
}
