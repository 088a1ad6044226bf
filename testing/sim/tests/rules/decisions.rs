//! One decision for each transaction, whoever asks for it and whoever hears of it.

use futures_lite::future::zip;
use protocol::{Ask, Decide, Outcome, Refusal};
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

/// The reader's oracle is a minute ahead of the home's, as the last oracle is of those that it evicted.
#[test]
fn a_home_whose_oracle_is_behind_a_readers_commits_nothing_below_that_reader() {
    tell_catching(&["commit-below-a-later-version"], async |bank| {
        let transfer = bank.prepared_transfer().await;
        let ask = Ask {
            snapshot: bank.now().await + 60 * SECOND,
            ..transfer.ask_about(&transfer)
        };
        let txn = ask.writers[0];
        assert_eq!(bank.call(Alice, ask).await.unwrap(), [false]);
        let mut decide = Decide::abort(txn);
        decide.proposal = Outcome::Committed(bank.now().await);
        let answer = bank.call(Alice, decide).await;
        assert!(matches!(answer, Err(Refusal::Overtaken)), "{answer:?}");
    });
}

#[test]
fn an_abort_loses_to_a_commit_that_is_still_waiting_for_its_sync() {
    tell_catching(&["last-decision-wins"], async |bank| {
        let transfer = bank.prepared_transfer().await;
        bank.slow_down_disks(200 * MILLISECOND);
        let clean_up = async {
            bank.sim.sleep(20 * MILLISECOND).await;
            transfer.decide(Outcome::Aborted).await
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
    let bugs = ["abort-without-the-home", "last-decision-wins"];
    tell_catching(&bugs, async |bank| {
        let transfer = bank.prepared_transfer().await;
        let at = transfer.commit().await;
        transfer.fall_silent();
        bank.settled().await;
        assert_eq!(bank.history(Alice).last(), Some(&(at, 90)));
        assert_eq!(bank.history(Bob).last(), Some(&(at, 110)));
    });
}

#[test]
fn a_shard_that_cannot_reach_the_home_keeps_its_rows_prepared() {
    tell_catching(&["abort-without-the-home"], async |bank| {
        let transfer = bank.prepared_transfer().await;
        transfer.commit().await;
        let (home, participant) = (bank.leader(Alice), bank.leader(Bob));
        bank.cluster.network.cut(&home, &participant);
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
fn a_decision_that_goes_unanswered_is_unknown_and_neither_rerun_nor_rolled_back() {
    let bugs = ["rerun-unknown-outcome", "roll-back-unknown-outcome"];
    tell_catching(&bugs, async |bank| {
        let message = Passage::Answered(Method::Decide);
        divert(
            &bank.cluster,
            &bank.cluster.coordinators[0],
            message,
            Fate::Lose,
        );
        let mut teller = bank.teller().await;
        let outcome = teller.transfer(&[(Alice, -10), (Bob, 10)]).await;
        assert_eq!(state(outcome), "40003");
        bank.settled().await;
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn a_commit_that_loses_to_a_logged_abort_is_run_again_under_a_new_name() {
    tell_catching(&["last-decision-wins"], async |bank| {
        let (cluster, coordinator) = (&bank.cluster, &bank.cluster.coordinators[0]);
        let message = Passage::Sent(Method::Decide);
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
        let (commit, write) = zip(stranded.run("COMMIT"), other.add(Bob, 1)).await;
        assert_eq!(
            (state(commit).as_str(), write.unwrap().count()),
            ("40001", 1)
        );
        assert!(bank.sim.now() - began < 3 * SECOND);
    });
}

/// psycopg's `stream` reads no error that follows the tag.
#[test]
fn a_write_that_returns_rows_has_no_tag_if_its_commit_goes_unanswered() {
    const WRITE: &str = "UPDATE accounts SET balance = balance + 1 RETURNING id";
    for write in [WRITE, "EXECUTE write"] {
        tell(async |bank| {
            let message = Passage::Answered(Method::Decide);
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
