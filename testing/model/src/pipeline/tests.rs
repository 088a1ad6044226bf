use stateright::{Checker, Model};

use super::Request::{Doomed, Read, Write};
use super::{AS_TOLD, NO_DEADLOCK, Pipeline, Rival, Rule, feed};

/// Every pipeline of three requests, with each way of syncing and each rival.
fn pipelines(without: Option<Rule>) -> impl Iterator<Item = Pipeline> {
    let (requests, rivals) = (
        [Write(0), Write(1), Doomed, Read],
        [Rival::Ordinary, Rival::OlderGroup, Rival::YoungerGroup],
    );
    (0..64 * 2 * 3).map(move |number| Pipeline {
        requests: [1, 4, 16].map(|unit| requests[number / unit % 4]),
        syncs_after_each: number / 64 % 2 == 1,
        rival: rivals[number / 128],
        without,
    })
}

#[test]
fn a_client_cannot_tell_that_its_transactions_commit_together() {
    let mut states = 0;
    for pipeline in pipelines(None) {
        let checker = pipeline.checker().spawn_dfs().join();
        states += checker.unique_state_count();
        checker.assert_properties();
    }
    println!("{states} states");
}

#[test]
fn without_any_one_rule_it_can() {
    for (rule, property) in [
        (Rule::AnswersAwaitTheDecision, AS_TOLD),
        (Rule::ReadsAwaitTheDecision, AS_TOLD),
        (Rule::OnlyALoneTransactionFails, AS_TOLD),
        (Rule::AnUnknownOutcomeEndsTheConnection, AS_TOLD),
        (Rule::AnUnknownOutcomeIsNotRetried, AS_TOLD),
        (Rule::AGroupNeverQueues, NO_DEADLOCK),
        (Rule::OnlyTheYoungerGroupWaits, NO_DEADLOCK),
    ] {
        let breach = |it: Pipeline| it.checker().spawn_bfs().join().discovery(property);
        let Some(path) = pipelines(Some(rule)).find_map(breach) else {
            panic!("{rule:?} is not needed");
        };
        println!("without {rule:?}: {:?}", path.into_actions());
    }
}

#[test]
fn a_feed_gives_each_transaction_of_a_batch_once_wherever_its_consumer_restarts() {
    let checker = feed::Feed { without: None }.checker().spawn_dfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn a_feed_without_any_one_rule_loses_repeats_or_falsifies_a_transaction() {
    use feed::Rule::*;
    for (rule, property) in [
        (NoMomentInAGapIsPassed, feed::NOTHING_PASSED),
        (ConfirmedMembersAreNotGivenAgain, feed::IN_ORDER),
        (ConfirmedMembersAreStillReplayed, feed::IN_ORDER),
        (OverwrittenUpdatesAreLogged, feed::IN_ORDER),
    ] {
        let without = Some(rule);
        let checker = feed::Feed { without }.checker().spawn_bfs().join();
        assert!(
            checker.discovery(property).is_some(),
            "{rule:?} is not needed"
        );
    }
}
