//! Which of its clients' transactions a coordinator has carried, and that they cannot tell.

use rpc::Method;
use simhost::Fate;

use super::{between_resolves, tell};
use crate::stage::{
    Alice, Bank, Bob, MILLISECOND, Passage, SECOND, Teller, count_sent, divert, state,
};

const DEBIT: &str = "UPDATE accounts SET balance = balance - 10 WHERE id = alice";
const CREDIT: &str = "UPDATE accounts SET balance = balance + 10 WHERE id = bob";

impl Bank<'_> {
    /// A client whose coordinator has heard that the oracle carries rows, and has tickets at hand.
    pub(super) async fn carried_teller(&self) -> Teller {
        let mut teller = self.teller().await;
        for _ in 0..3 {
            teller
                .each(&[
                    "BEGIN",
                    "UPDATE accounts SET balance = 100 WHERE id = carol",
                    "COMMIT",
                ])
                .await;
        }
        teller
    }

    /// Runs the statements one at a time, and returns how many prepares that took.
    async fn prepares_for(&self, teller: &mut Teller, statements: &[&str]) -> usize {
        let prepares = count_sent(
            &self.cluster,
            &self.cluster.coordinators[0],
            Method::Prepare,
        );
        teller.each(statements).await;
        self.cluster.network.release();
        prepares.get()
    }
}

impl Teller {
    pub(super) async fn each(&mut self, statements: &[&str]) {
        for sql in statements {
            self.run(sql).await.unwrap();
        }
    }
}

#[test]
fn a_transfer_commits_while_no_shard_can_sync() {
    tell(between_resolves(), &[], async |bank| {
        let mut teller = bank.carried_teller().await;
        teller.transfer(&[(Alice, 0), (Bob, 0)]).await.unwrap();
        bank.slow_down_disks(SECOND);
        bank.promptly(teller.transfer(&[(Alice, -1), (Bob, 1)]))
            .await
            .unwrap();
        assert_eq!(bank.balances().await, [99, 101]);
        bank.slow_down_disks(MILLISECOND);
        bank.bobs_history().await;

        let mut teller = bank.carried_teller().await;
        bank.slow_down_disks(SECOND);
        bank.promptly(teller.each(&["BEGIN", DEBIT, CREDIT, "COMMIT"]))
            .await;
        assert_eq!(bank.balances().await, [89, 111]);
    });
}

#[test]
fn what_was_rolled_back_to_a_savepoint_is_not_carried() {
    tell(
        between_resolves(),
        &["carry-what-was-rewound"],
        async |bank| {
            let mut teller = bank.carried_teller().await;
            let statements = [
                "BEGIN",
                DEBIT,
                CREDIT,
                "SAVEPOINT s",
                CREDIT,
                "ROLLBACK TO s",
                "COMMIT",
            ];
            assert_eq!(bank.prepares_for(&mut teller, &statements).await, 2);
            assert_eq!(bank.balances().await, [90, 110]);
        },
    );
}

#[test]
fn serializable_and_slow_transactions_and_changes_of_schema_are_logged() {
    tell(between_resolves(), &[], async |bank| {
        let slow = "SELECT pg_sleep(4)";
        for (begin, last, are_logged) in [
            ("BEGIN", "SELECT 1", false),
            ("BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT 1", false),
            ("BEGIN ISOLATION LEVEL SERIALIZABLE", "SELECT 1", true),
            ("BEGIN", slow, true),
            ("BEGIN", "CREATE TABLE other (id int PRIMARY KEY)", true),
        ] {
            let mut teller = bank.carried_teller().await;
            let statements = [begin, DEBIT, CREDIT, last, "COMMIT"];
            let prepares = bank.prepares_for(&mut teller, &statements).await;
            assert_eq!(prepares >= 2, are_logged, "{begin}; {last}");
        }
        assert_eq!(bank.balances().await, [50, 150]);
    });
}

#[test]
fn a_transaction_falls_back_unnoticed_after_a_handover_and_fails_after_a_crash() {
    tell(between_resolves(), &[], async |bank| {
        let mut teller = bank.carried_teller().await;
        teller.each(&["BEGIN", DEBIT, CREDIT]).await;
        let old = bank.hand_over(bank.group(Bob)).await;
        assert_eq!(bank.balances().await, [100, 100]);
        assert!(bank.prepares_for(&mut teller, &["COMMIT"]).await >= 2);
        assert_eq!(bank.balances().await, [90, 110]);

        old.crash();
        old.start();
        bank.cluster.caught_up().await;
        bank.await_marks().await;
        let mut teller = bank.carried_teller().await;
        teller.each(&["BEGIN", DEBIT, CREDIT]).await;
        bank.kill_leader(Bob).await;
        assert_eq!(bank.balances().await, [90, 110]);
        assert_eq!(state(teller.run("COMMIT").await), "40001");
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn an_update_does_not_wait_for_an_uncommitted_insert_of_its_row_but_sees_a_committed_one() {
    tell(
        between_resolves(),
        &["wait-for-a-mark-that-cannot-match"],
        async |bank| {
            let (mut inserter, update) = (
                bank.carried_teller().await,
                "UPDATE accounts SET balance = 2 WHERE id = -1 RETURNING id",
            );
            inserter
                .each(&["BEGIN", "INSERT INTO accounts VALUES (-1, 1)"])
                .await;
            let mut updater = bank.holder("SELECT 1").await;
            assert!(
                bank.promptly(updater.run(update))
                    .await
                    .unwrap()
                    .integers()
                    .is_empty()
            );

            let finish = Passage::Sent(Method::Finish);
            divert(
                &bank.cluster,
                &bank.cluster.coordinators[0],
                finish,
                Fate::Lose,
            );
            inserter.each(&["COMMIT"]).await;
            assert_eq!(updater.run(update).await.unwrap().integers(), [[-1]]);
        },
    );
}
