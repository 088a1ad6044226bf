//! One decision for each transaction, whoever asks for it and whoever hears of it.

use futures_lite::future::zip;
use protocol::Outcome;
use rpc::Method;
use sim::Protocol;
use simhost::Fate;

use crate::stage::{Alice, Bob, MILLISECOND, Passage, SECOND, divert, state, tell, tell_catching};

#[test]
fn a_commit_that_is_asked_for_twice_has_one_timestamp() {
    tell_catching(&["last-decision-wins"], async |bank| {
        let transfer = bank.prepared_transfer().await;
        let first = transfer.commit().await;
        assert_eq!(transfer.commit().await, first);
    });
}

/// The reader's oracle is a minute ahead of the writer's, as the last oracle is of those that it evicted.
#[test]
fn an_oracle_that_is_behind_a_readers_commits_nothing_below_that_reader() {
    tell_catching(&["commit-below-a-later-version"], async |bank| {
        let mut read = bank.begin().await.read(Alice);
        read.caller.snapshot = read.caller.snapshot + 60 * SECOND;
        bank.call(Alice, read).await.unwrap();
        let mut teller = bank.teller().await;
        assert_eq!(
            state(teller.transfer(&[(Alice, -10), (Bob, 10)]).await),
            "40001"
        );
        assert_eq!(bank.balances().await, [100, 100]);
    });
}

#[test]
fn an_abort_loses_to_a_commit_that_is_still_waiting_for_its_sync() {
    tell_catching(&["last-decision-wins"], async |bank| {
        let transfer = bank.prepared_transfer().await;
        bank.slow_down_oracles(200 * MILLISECOND);
        let clean_up = async {
            bank.sim.sleep(20 * MILLISECOND).await;
            transfer.abort().await
        };
        let (at, outcome) = zip(transfer.commit(), clean_up).await;
        assert_eq!(outcome, Outcome::Committed(at));
    });
}

#[test]
fn a_silent_coordinators_locks_are_dropped_and_its_prepared_rows_aborted() {
    tell(async |bank| {
        let transfer = bank.locked_transfer().await;
        transfer.prepare(Bob).await.unwrap();
        transfer.fall_silent();
        let (mut teller, began) = (bank.teller().await, bank.sim.now());
        teller
            .run("UPDATE accounts SET balance = balance * 2")
            .await
            .unwrap();
        assert!(bank.sim.now() - began < 2 * SECOND);
        assert_eq!(bank.balances().await, [200, 200]);
    });
}

#[test]
fn a_commit_that_no_shard_was_told_of_is_finished_by_the_clean_up() {
    let bugs = ["abort-without-the-oracle", "last-decision-wins"];
    crate::stage::tell_between_resolves(&bugs, async |bank| {
        let transfer = bank.prepared_transfer().await;
        let at = transfer.commit().await;
        transfer.fall_silent();
        bank.settled().await;
        assert_eq!(bank.history(Alice).last(), Some(&(at, 90)));
        assert_eq!(bank.history(Bob).last(), Some(&(at, 110)));
    });
}

#[test]
fn a_shard_that_cannot_reach_the_oracle_keeps_its_rows_prepared() {
    tell_catching(&["abort-without-the-oracle"], async |bank| {
        let transfer = bank.prepared_transfer().await;
        transfer.commit().await;
        for node in &*bank.cluster.data_nodes {
            let oracles = bank.cluster.oracles.iter().map(|it| &**it);
            bank.cluster.network.isolate(node, oracles);
        }
        bank.cluster.forbid_detours();
        transfer.fall_silent();
        bank.sim.sleep(30 * SECOND).await;
        assert_eq!(bank.history(Bob).len(), 1);
        assert_eq!(bank.balances().await, [90, 110]);

        bank.cluster.heal();
        bank.settled().await;
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn a_decision_that_goes_unanswered_is_unknown_and_neither_retried_nor_rolled_back() {
    let bugs = ["retry-unknown-outcome", "roll-back-unknown-outcome"];
    tell_catching(&bugs, async |bank| {
        let (cluster, mut teller) = (&bank.cluster, bank.teller().await);
        teller.transfer(&[(Alice, 0), (Bob, 0)]).await.unwrap();
        for oracle in &*cluster.oracles {
            (cluster.network).cut_one_way(oracle, &cluster.coordinators[0]);
            // The shards cannot settle it for themselves before its coordinator has given up.
            (cluster.network).isolate(oracle, cluster.data_nodes.iter().map(|it| &**it));
        }
        cluster.forbid_detours();
        let outcome = teller.transfer(&[(Alice, -10), (Bob, 10)]).await;
        assert_eq!(state(outcome), "40003");
        bank.sim.sleep(SECOND).await;
        bank.cluster.heal();
        bank.settled().await;
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn an_unknown_outcome_ends_the_connection_only_if_the_transaction_changed_the_session() {
    let changes = [
        "SET application_name = 'new'",
        "LISTEN jobs",
        "CREATE TEMP TABLE staged (n int)",
        "DECLARE held CURSOR WITH HOLD FOR SELECT 1",
    ];
    let others = [
        "SELECT 1",
        "SET LOCAL application_name = 'new'",
        "SET TRANSACTION READ WRITE",
        "DECLARE brief CURSOR FOR SELECT 1",
        "PREPARE one AS SELECT 1",
        "NOTIFY jobs",
        "INSERT INTO older VALUES (1)",
    ];
    for step in changes.iter().chain(&others) {
        let ends = changes.contains(step);
        let bugs = Vec::from_iter(ends.then_some("roll-back-a-session-in-doubt"));
        tell_catching(&bugs, async |bank| {
            let (cluster, mut teller) = (&bank.cluster, bank.teller().await);
            let earlier = "SET work_mem = '8MB'; LISTEN older; CREATE TEMP TABLE older (n int)";
            teller.run(earlier).await.unwrap();
            let work = format!("BEGIN; UPDATE accounts SET balance = 7; {step}");
            teller.run(&work).await.unwrap();
            let decision = Passage::Sent(Method::LogDecisions);
            divert(cluster, &cluster.coordinators[0], decision, Fate::Hold);
            assert_eq!(state(teller.run("COMMIT").await), "40003", "{step}");
            cluster.heal();
            bank.settled().await;
            assert_eq!(teller.run("TABLE older").await.is_err(), ends, "{step}");
        });
    }
}

#[test]
fn a_commit_that_loses_to_a_logged_abort_is_run_again_under_a_new_name() {
    tell_catching(&["last-decision-wins"], async |bank| {
        let (cluster, coordinator) = (&bank.cluster, &bank.cluster.coordinators[0]);
        let message = Passage::Sent(Method::LogDecisions);
        divert(cluster, coordinator, message, Fate::Hold);
        let freeze_until_aborted = async {
            bank.sim
                .wait_until(|| cluster.network.frames_held() > 0)
                .await;
            coordinator.pause();
            bank.settled().await;
            cluster.heal();
        };
        let mut teller = bank.teller().await;
        let transfer = teller.transfer(&[(Alice, -10), (Bob, 10)]);
        zip(transfer, freeze_until_aborted).await.0.unwrap();
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn a_coordinator_that_alone_cannot_reach_the_oracle_gives_up_its_locks() {
    tell(async |bank| {
        let (mut stranded, mut other) = (bank.teller().await, bank.reader().await);
        stranded.run("BEGIN").await.unwrap();
        stranded.add(Bob, 10).await.unwrap();
        let (cluster, began) = (&bank.cluster, bank.sim.now());
        let oracles = cluster.oracles.iter().map(|it| &**it);
        cluster.network.isolate(&cluster.coordinators[0], oracles);
        cluster.forbid_detours();
        let write = async {
            let count = other.add(Bob, 1).await.unwrap().count();
            (count, bank.sim.now() - began)
        };
        let (commit, (count, waited)) = zip(stranded.run("COMMIT"), write).await;
        assert_eq!((state(commit).as_str(), count), ("40003", 1));
        assert!(waited < 3 * SECOND);
        other.run("COMMIT").await.unwrap();
        cluster.heal();
        bank.settled().await;
        assert_eq!(bank.balances().await, [100, 101]);
    });
}

/// psycopg's `stream` reads no error that follows the tag.
#[test]
fn a_write_that_returns_rows_has_no_tag_if_its_commit_goes_unanswered() {
    const WRITE: &str = "UPDATE accounts SET balance = balance + 1 RETURNING id";
    for write in [WRITE, "EXECUTE write"] {
        tell(async |bank| {
            let message = Passage::Answered(Method::LogDecisions);
            let coordinator = &bank.cluster.coordinators[0];
            divert(&bank.cluster, coordinator, message, Fate::Lose);
            let mut teller = bank.teller().await;
            teller
                .run(&format!("PREPARE write AS {WRITE}"))
                .await
                .unwrap();
            let replies = teller
                .client
                .send(&[write.into()], Protocol::Extended)
                .await;
            assert_eq!(replies.succeeded.len(), 0);
            assert_eq!(state(replies.last()), "40003");
        });
    }
}
