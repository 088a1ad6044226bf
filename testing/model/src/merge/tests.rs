use stateright::{Checker, HasDiscoveries, Model};

use super::{FED_ONCE, Merge, NO_ORPHAN, ONE_HOLDER, Rule, STABLE_READS, WHOLE};

#[test]
fn two_shards_become_one_however_a_merge_goes() {
    let checker = Merge { without: None }.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn without_any_one_rule_a_merge_goes_wrong() {
    for (rule, promise) in [
        (Rule::NothingIsPreparedAtTheCut, WHOLE),
        (Rule::AWiderRouteFailsItsTransaction, WHOLE),
        (Rule::BothLeasesAreWaitedOut, STABLE_READS),
        (Rule::ADonorThatHasCededResolvesNothing, FED_ONCE),
        (Rule::CursorsStayWithTheirSlots, FED_ONCE),
        (Rule::OnlyTheNewShardCallsOff, ONE_HOLDER),
        (Rule::CessionsAreOnTheOraclesRecord, ONE_HOLDER),
        (Rule::DonorsStayUntilEveryCopyHasTheRows, NO_ORPHAN),
    ] {
        let without = Some(rule);
        let checker = Merge { without }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([promise].into()));
        let Some(path) = checker.spawn_bfs().join().discovery(promise) else {
            panic!("{rule:?} is not needed for this: {promise}");
        };
        println!("without {rule:?}: {:?}", path.into_actions());
    }
}
