use stateright::{Checker, Model};

use super::Row::{Free, Locked};
use super::{AT_SNAPSHOT, Refresh, Rule};

#[test]
fn a_snapshot_that_has_moved_still_shows_what_was_read_or_locked() {
    for row in [Free, Locked] {
        let checker = Refresh { row, without: None }.checker().spawn_dfs().join();
        println!("{row:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn without_any_one_rule_a_snapshot_moves_past_a_change() {
    for (rule, row) in [
        (Rule::TheLeaseCoversTheSnapshot, Free),
        (Rule::PreparedRowsAreInDoubt, Free),
        (Rule::NewerRowsConflict, Free),
        (Rule::LocksAreAttested, Locked),
        (Rule::OnlyThePresentLeaderAttests, Locked),
        (Rule::TimestampsFollowThePrepares, Free),
        (Rule::TimestampsFollowThePrepares, Locked),
    ] {
        let without = Some(rule);
        let checker = Refresh { row, without }.checker().spawn_bfs().join();
        let Some(path) = checker.discovery(AT_SNAPSHOT) else {
            panic!("{rule:?} is not needed");
        };
        println!("without {rule:?}: {:?}", path.into_actions());
    }
}
