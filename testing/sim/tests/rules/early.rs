//! A statement that visits its shard beside its trip to the oracle gives the plain path's answers.

use futures_lite::future::zip;
use protocol::Outcome;
use rpc::Method;
use simhost::Fate;

use crate::stage::{
    Alice, Bank, Bob, LEASE, MILLISECOND, Passage, Teller, divert, state, tell, tell_catching,
};

const BEGIN: &str = "BEGIN ISOLATION LEVEL READ COMMITTED";
const READ_BOB: &str = "SELECT balance FROM accounts WHERE id = bob";
const LOCK_BOB: &str = "SELECT balance FROM accounts WHERE id = bob FOR UPDATE";
const PAY_BOB: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = bob RETURNING balance";

/// Only a statement that has a plan runs early.
async fn having_planned(bank: &Bank<'_>, sql: &str) -> Teller {
    let mut teller = bank.teller().await;
    for sql in [BEGIN, sql, "ROLLBACK"] {
        teller.run(sql).await.unwrap();
    }
    teller
}

#[test]
fn a_lone_read_sees_a_commit_that_its_shard_has_yet_to_hear_of() {
    tell_catching(&["take-a-recent-row-for-the-newest"], async |bank| {
        let mut teller = having_planned(bank, READ_BOB).await;
        bank.prepared_transfer().await.commit().await;
        assert_eq!(teller.run(READ_BOB).await.unwrap().integers(), [[110]]);
    });
}

#[test]
fn a_read_that_another_follows_is_of_their_snapshot() {
    tell_catching(&["take-a-proof-for-a-snapshot"], async |bank| {
        let (cluster, mut teller) = (&bank.cluster, having_planned(bank, READ_BOB).await);
        teller.run("BEGIN").await.unwrap();
        let snapshots = Passage::Sent(Method::UnconfirmedTimestamps);
        divert(cluster, &cluster.coordinators[0], snapshots, Fate::Hold);
        let bob = bank.stalled(5 * MILLISECOND, teller.run(READ_BOB)).await;
        bank.prepared_transfer().await.commit().await;
        cluster.heal();
        let bob = bob.await.unwrap().integers()[0][0];
        let alice = teller.run(&READ_BOB.replace("bob", "alice")).await;
        assert_eq!(alice.unwrap().integers()[0][0] + bob, 200);
    });
}

#[test]
fn a_deposed_leaders_row_is_not_shown() {
    tell_catching(&["prove-past-the-lease"], async |bank| {
        let mut teller = having_planned(bank, LOCK_BOB).await;
        teller.run(&format!("{BEGIN}; SELECT 1")).await.unwrap();
        let old = bank.depose(bank.group(Bob)).await;
        let transfer = bank.prepared_transfer().await;
        (transfer.finish(Outcome::Committed(transfer.commit().await))).await;
        let crash = async {
            bank.sim.sleep(LEASE).await;
            old.crash();
        };
        match zip(teller.run(LOCK_BOB), crash).await.0 {
            Ok(reply) => assert_eq!(reply.integers(), [[110]]),
            failed => assert_eq!(state(failed), "40001"),
        }
    });
}

#[test]
fn a_change_whose_proof_fails_is_made_once() {
    tell_catching(&["keep-an-unproven-run"], async |bank| {
        let mut teller = having_planned(bank, PAY_BOB).await;
        teller.run(&format!("{BEGIN}; SELECT 1")).await.unwrap();
        let mut other = bank.holder("CREATE TABLE other ()").await;
        other.run("COMMIT").await.unwrap();
        assert_eq!(teller.run(PAY_BOB).await.unwrap().integers(), [[101]]);
        bank.sim.sleep(2 * LEASE).await;
        assert_eq!(teller.run(PAY_BOB).await.unwrap().integers(), [[102]]);
        for _planned_the_second_time in 0..2 {
            assert_eq!(teller.run(READ_BOB).await.unwrap().integers(), [[102]]);
        }
        teller.run("COMMIT").await.unwrap();
        assert_eq!(bank.balances().await, [100, 102]);
    });
}

#[test]
fn a_statement_goes_by_a_definition_that_another_coordinator_has_just_changed() {
    tell_catching(&["prove-in-another-epoch"], async |bank| {
        let sql = "SELECT * FROM accounts WHERE id = bob FOR UPDATE";
        let mut teller = having_planned(bank, sql).await;
        teller.run(&format!("{BEGIN}; SELECT 1")).await.unwrap();
        let swap =
            "ALTER TABLE accounts RENAME TO old; CREATE TABLE accounts (id bigint PRIMARY KEY)";
        let (cluster, news) = (&bank.cluster, Passage::Sent(Method::UnconfirmedTimestamps));
        divert(cluster, &cluster.coordinators[0], news, Fate::Hold);
        bank.holder(swap).await.run("COMMIT").await.unwrap();
        let found = bank.stalled(MILLISECOND, teller.run(sql)).await;
        cluster.heal();
        assert_eq!(found.await.unwrap().count(), 0);
        let rest = "INSERT INTO accounts VALUES (1); COMMIT";
        teller.run(rest).await.unwrap();
    });
}

#[test]
fn a_transaction_that_begins_early_is_numbered_after_those_that_have_ended() {
    tell(async |bank| {
        let number = "SELECT txid_current()";
        let mut teller = having_planned(bank, PAY_BOB).await;
        let earlier = bank.holder(number).await.run(number).await.unwrap();
        teller.run(BEGIN).await.unwrap();
        teller.run(PAY_BOB).await.unwrap();
        assert!(teller.run(number).await.unwrap().integers() > earlier.integers());
        teller.add(Alice, -1).await.unwrap();
        teller.run("COMMIT").await.unwrap();
        assert_eq!(bank.balances().await, [99, 101]);
    });
}
