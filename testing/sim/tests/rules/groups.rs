//! Transactions of one pipeline that commit together.

use rpc::Method;
use sim::Failure;
use simhost::Fate;

use crate::stage::{
    Alice, Bank, MILLISECOND, Passage, Teller, count_sent, divert, state, tell, tell_catching,
};

/// Two transactions, of one row each.
const BOTH: &str = "BEGIN; UPDATE accounts SET balance = 2 * balance WHERE id = alice; COMMIT; \
                    BEGIN; UPDATE accounts SET balance = 2 * balance WHERE id = bob; COMMIT";

/// Its statements have been planned, and each balance is 200.
async fn practised_teller(bank: &Bank<'_>) -> Teller {
    let mut teller = bank.teller().await;
    teller.run(BOTH).await.unwrap();
    bank.settled().await;
    teller
}

#[test]
fn a_pipelines_transactions_share_one_decision() {
    tell(async |bank| {
        let (mut teller, cluster) = (practised_teller(bank).await, &bank.cluster);
        let decisions = count_sent(cluster, &cluster.coordinators[0], Method::LogDecisions);
        teller.run(&format!("{BOTH}; {BOTH}")).await.unwrap();
        assert_eq!(decisions.get(), 1);
        assert_eq!(bank.balances().await, [800, 800]);
    });
}

/// Alice pays Bob so many times. A payment that she cannot afford takes nothing from her.
fn payroll(payments: usize) -> String {
    "BEGIN; UPDATE accounts SET balance = balance - 10 WHERE id = alice AND balance >= 10; \
     UPDATE accounts SET balance = balance + 10 WHERE id = bob; COMMIT;"
        .repeat(payments)
}

#[test]
fn a_payroll_adds_to_one_row_many_times_and_each_guard_counts_those_before_it() {
    tell(async |bank| {
        let (mut teller, cluster) = (bank.teller().await, &bank.cluster);
        teller.run(&payroll(1)).await.unwrap();
        bank.settled().await;
        let decisions = count_sent(cluster, &cluster.coordinators[0], Method::LogDecisions);
        teller.run(&payroll(6)).await.unwrap();
        assert_eq!((decisions.get(), bank.balances().await), (1, [30, 170]));
        teller.run(&payroll(5)).await.unwrap();
        assert_eq!(bank.balances().await, [0, 220]);
    });
}

#[test]
fn a_group_waits_for_an_older_commit_instead_of_being_halved() {
    tell(async |bank| {
        let (mut one, mut other) = (practised_teller(bank).await, bank.teller().await);
        let sent = count_sent(&bank.cluster, &bank.cluster.coordinators[0], Method::Fused);
        bank.slow_down_oracles(30 * MILLISECOND);
        let first = bank.stalled(15 * MILLISECOND, one.run(BOTH)).await;
        other.run(BOTH).await.unwrap();
        first.await.unwrap();
        assert_eq!((sent.get(), bank.balances().await), (4, [800, 800]));
    });
}

#[test]
fn so_does_a_lone_transaction_instead_of_going_a_statement_at_a_time() {
    tell(async |bank| {
        let (mut one, mut other) = (practised_teller(bank).await, bank.teller().await);
        let sent = count_sent(&bank.cluster, &bank.cluster.coordinators[0], Method::Write);
        bank.slow_down_oracles(30 * MILLISECOND);
        let double = "UPDATE accounts SET balance = 2 * balance WHERE id = alice";
        let first = bank.stalled(15 * MILLISECOND, one.run(double)).await;
        other.run(double).await.unwrap();
        first.await.unwrap();
        assert_eq!((sent.get(), bank.balances().await), (0, [800, 200]));
    });
}

#[test]
fn a_group_that_is_given_up_while_it_waits_leaves_no_lock() {
    tell_catching(&["prepare-an-ended-group"], async |bank| {
        let (mut one, mut other) = (practised_teller(bank).await, bank.teller().await);
        let mut rival = bank.holder("DELETE FROM accounts WHERE id = bob").await;
        bank.slow_down_oracles(30 * MILLISECOND);
        let double = one.run("UPDATE accounts SET balance = 2 * balance WHERE id = alice");
        let _first = bank.stalled(15 * MILLISECOND, double).await;
        let (to_alice, to_bob) = BOTH.split_once("COMMIT;").unwrap();
        let reversed = format!("{to_bob}; {to_alice} COMMIT");
        let both = bank.stalled(200 * MILLISECOND, other.run(&reversed)).await;
        bank.promptly(rival.add(Alice, 1)).await.unwrap();
        rival.run("ROLLBACK").await.unwrap();
        both.await.unwrap();
    });
}

#[test]
fn one_that_waits_for_a_lock_holds_up_no_earlier_one() {
    tell_catching(&["queue-as-a-group"], async |bank| {
        let mut teller = practised_teller(bank).await;
        let lock = "UPDATE accounts SET balance = 1 WHERE id = bob";
        let mut rival = bank.holder(lock).await;
        let both = bank.stalled(200 * MILLISECOND, teller.run(BOTH)).await;
        assert_eq!(bank.balances().await, [400, 200]);
        bank.promptly(rival.add(Alice, 1)).await.unwrap();
        rival.run("COMMIT").await.unwrap();
        both.await.unwrap();
        assert_eq!(bank.balances().await, [401, 2]);
    });
}

#[test]
fn if_the_outcome_of_several_is_unknown_none_is_said_to_be_skipped() {
    tell_catching(&["blame-the-first-of-a-group"], async |bank| {
        let (mut teller, cluster) = (practised_teller(bank).await, &bank.cluster);
        let answer = Passage::Answered(Method::LogDecisions);
        divert(cluster, &cluster.coordinators[0], answer, Fate::Lose);
        assert_eq!(state(teller.run(BOTH).await), "40003");
        assert_eq!(teller.run("ROLLBACK").await, Err(Failure::Disconnected));
        cluster.heal();
        assert_eq!(bank.balances().await, [400, 400]);
    });
    assert!(base::probe::has_reached(
        "postgres: the outcome of several transactions is unknown"
    ));
}
