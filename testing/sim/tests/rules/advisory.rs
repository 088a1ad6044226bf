//! Advisory locks that a session holds from one transaction to the next.

use std::time::Duration;

use node::Settings;
use rpc::{Label, Method};
use simhost::Fate;

use crate::stage::*;

/// Enough keys that every shard has some.
const LOCK: &str = "SELECT pg_advisory_lock(key) FROM generate_series(1, 16) key";
const TRY: &str =
    "SELECT count(*) FROM generate_series(1, 16) key WHERE pg_try_advisory_xact_lock(key)";

async fn locker(bank: &Bank<'_>) -> Teller {
    bank.holder(&format!("{LOCK}; COMMIT")).await
}

async fn free_keys(bank: &Bank<'_>) -> i64 {
    bank.teller().await.run(TRY).await.unwrap().integers()[0][0]
}

#[test]
fn a_lock_outlasts_the_oldest_snapshot_and_a_handover_and_holds_back_no_history() {
    let mut settings = Settings::default();
    settings.history.retention = Duration::ZERO;
    tell_with(settings, &[], async |bank| {
        let mut locker = locker(bank).await;
        let before = bank.now().await;
        locker.add(Bob, 1).await.unwrap();
        bank.sim.sleep(5 * SECOND).await;
        let past = format!(
            "BEGIN; SET TRANSACTION SNAPSHOT '{}'; TABLE accounts",
            before.0
        );
        assert_eq!(state(bank.teller().await.run(&past).await), "72000");

        bank.hand_over(bank.group(Bob)).await;
        assert_eq!(free_keys(bank).await, 0);
        locker.add(Bob, 1).await.unwrap();
        locker.run("SELECT pg_advisory_unlock_all()").await.unwrap();
        assert_eq!(free_keys(bank).await, 16);
    });
}

#[test]
fn the_locks_of_a_dead_coordinator_are_freed() {
    tell(async |bank| {
        let _locker = locker(bank).await;
        bank.cluster.coordinators[1].crash();
        bank.sim.sleep(2 * SECOND).await;
        assert_eq!(free_keys(bank).await, 16);
    });
}

#[test]
fn an_idle_session_whose_lock_died_with_a_leader_is_ended() {
    tell(async |bank| {
        let mut locker = locker(bank).await;
        bank.kill_leader(Bob).await;
        assert_eq!(locker.client.last_words().await, "08006");
    });
}

#[test]
fn a_session_that_has_yet_to_notice_a_lost_lock_commits_nothing() {
    tell_catching(&["trust-the-sessions-locks"], async |bank| {
        let (mut locker, coordinator) = (locker(bank).await, &bank.cluster.coordinators[1]);
        // Its checks are lost for long enough that the leader changes behind its back.
        divert(
            &bank.cluster,
            coordinator,
            Passage::Sent(Method::Attest),
            Fate::Lose,
        );
        bank.kill_leader(Bob).await;
        assert!(free_keys(bank).await > 0);
        let debit = bank.within(20 * SECOND, locker.add(Alice, -1));
        assert_eq!(state(debit.await), "08006");
        assert_eq!(bank.balances().await, [100, 100]);
    });
}

#[test]
fn the_next_holder_sees_a_commit_that_was_under_way_when_the_lock_was_lost() {
    tell_catching(&["commit-without-the-sessions-locks"], async |bank| {
        let (mut locker, coordinator) = (locker(bank).await, &bank.cluster.coordinators[1]);
        divert(
            &bank.cluster,
            coordinator,
            Passage::Sent(Method::LogDecisions),
            Fate::Hold,
        );
        locker.run("BEGIN").await.unwrap();
        locker.add(Alice, -1).await.unwrap();
        let committing = bank.stalled(SECOND / 10, locker.run("COMMIT")).await;
        bank.kill_leader(Bob).await;

        let mut next = bank.teller().await;
        let is_free = free_keys(bank).await > 0;
        let seen = next.balances().await;
        bank.cluster.network.release();
        let _either_way = committing.await;
        assert!(is_free && seen == bank.balances().await);
    });
}

#[test]
fn a_commit_in_one_round_whose_prepare_is_late_does_not_slip_in_behind_the_next_holder() {
    for are_all_late in [true, false] {
        tell_catching(&["commit-without-the-sessions-locks"], async |bank| {
            let (mut locker, written) = (locker(bank).await, bank.leader(Alice));
            locker.run("BEGIN").await.unwrap();
            locker.add(Alice, -1).await.unwrap();
            bank.cluster.network.intercept(move |frame| {
                let is_prepare = |label| matches!(label, Label::Request(Method::Prepare, _));
                let is_late = are_all_late || frame.to == written.name();
                match is_late && rpc::labels(frame.bytes).any(is_prepare) {
                    true => Fate::Hold,
                    false => Fate::Deliver,
                }
            });
            let committing = bank.stalled(SECOND / 10, locker.run("COMMIT")).await;
            bank.kill_leader(Bob).await;

            let is_free = free_keys(bank).await > 0;
            let seen = bank.balances().await;
            bank.cluster.network.release();
            let _either_way = committing.await;
            assert!(is_free && seen == bank.balances().await);
        });
    }
}

#[test]
fn a_deadlock_through_a_sessions_lock_and_a_row_is_broken_within_200_ms() {
    tell_catching(&["overlook-a-sessions-locks"], async |bank| {
        let mut locker = locker(bank).await;
        let mut writer = bank.holder("DELETE FROM accounts WHERE id = bob").await;
        let waiting = writer.run("SELECT pg_advisory_lock(7)");
        let waiting = bank.stalled(SECOND, waiting).await;
        locker.run("BEGIN").await.unwrap();
        let lost = bank.within(SECOND / 5, locker.add(Bob, 1));
        assert_eq!(state(lost.await), "40P01");

        let waiting = bank.stalled(SECOND, waiting).await;
        drop(locker);
        bank.promptly(waiting).await.unwrap();
    });
}

#[test]
fn a_session_does_not_wait_behind_its_own_transactions_range_lock() {
    let mut settings = Settings::default();
    settings.shard.max_note_bytes = 1;
    tell_with(
        settings,
        &["wait-behind-ones-own-range-lock"],
        async |bank| {
            let mut locker = bank.holder("SELECT pg_advisory_xact_lock(3)").await;
            let again = locker.run("SELECT pg_advisory_lock(3)");
            bank.promptly(again).await.unwrap();
        },
    );
}

fn lock_shared(count: usize) -> String {
    format!("SELECT count(pg_advisory_lock_shared(key)) FROM generate_series(1, {count}) key")
}

#[test]
fn a_session_with_many_locks_asks_about_few_and_still_notices_their_loss() {
    tell(async |bank| {
        let mut locker = bank.holder(&format!("{}; COMMIT", lock_shared(500))).await;
        let questions = count_sent(&bank.cluster, &bank.cluster.coordinators[1], Method::Attest);
        bank.sim.sleep(SECOND).await;
        assert!((1..250).contains(&questions.get()));
        bank.kill_leader(Bob).await;
        let last_words = bank.within(2 * SECOND, locker.client.last_words());
        assert_eq!(last_words.await, "08006");
    });
}

#[test]
fn the_locks_of_all_sessions_have_a_bound_that_leaves_room_for_those_with_few() {
    let mut settings = Settings::default();
    settings.sql.max_all_held_bytes = 8 << 20;
    tell_with(settings, &[], async |bank| {
        let (mut greedy, mut other) = (bank.teller().await, bank.teller().await);
        for release in ["SELECT pg_advisory_unlock_all()", "DISCARD ALL"] {
            greedy.run(&lock_shared(500)).await.unwrap();
            assert_eq!(state(other.run(&lock_shared(500)).await), "53200");
            bank.teller().await.run(&lock_shared(20)).await.unwrap();
            greedy.run(release).await.unwrap();
            other.run(&lock_shared(500)).await.unwrap();
            other.run(release).await.unwrap();
        }
    });
}
