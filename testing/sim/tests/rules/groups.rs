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
}
