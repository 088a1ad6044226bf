//! Only its shard answers for a row that a transaction has locked, since the lock may have been lost.

use rpc::{Label, Method};
use simhost::Fate;

use crate::stage::{Alice, Bank, Bob, MILLISECOND, Teller, state, tell};

/// A client that has locked both accounts, and moved 10 from Alice to Bob.
async fn locked_transfer(bank: &Bank<'_>) -> Teller {
    let mut teller = bank.teller().await;
    let lock = "BEGIN; SELECT FROM accounts WHERE id IN (alice, bob) ORDER BY id FOR UPDATE";
    teller.run(lock).await.unwrap();
    for update in ["90 WHERE id = alice", "balance + 10 WHERE id = bob"] {
        let update = format!("UPDATE accounts SET balance = {update}");
        assert_eq!(teller.run(&update).await.unwrap().count(), 1);
    }
    teller
}

#[test]
fn updates_of_locked_rows_are_seen_only_once_committed() {
    tell(async |bank| {
        let mut teller = locked_transfer(bank).await;
        assert_eq!(bank.balances().await, [100, 100]);
        teller.run("COMMIT").await.unwrap();
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn their_transaction_sees_them_however_it_looks() {
    for (look, expected) in [
        ("SELECT balance FROM accounts WHERE id = bob", 110),
        ("SELECT max(balance) FROM accounts", 110),
        ("DELETE FROM accounts WHERE id = bob RETURNING balance", 110),
        (
            "UPDATE accounts SET balance = 0 WHERE balance > 105 RETURNING 1",
            1,
        ),
        (
            "CREATE TABLE copy AS TABLE accounts; SELECT min(balance) FROM copy",
            90,
        ),
    ] {
        tell(async |bank| {
            let reply = locked_transfer(bank).await.run(look).await;
            assert_eq!(reply.unwrap().integers(), [[expected]], "{look}");
        });
    }
}

#[test]
fn a_rollback_to_a_later_savepoint_keeps_them() {
    tell(async |bank| {
        let mut teller = locked_transfer(bank).await;
        let undone = "UPDATE accounts SET balance = 0 WHERE id = bob";
        let ending = format!("SAVEPOINT s; {undone}; ROLLBACK TO s; COMMIT");
        teller.run(&ending).await.unwrap();
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn a_constraint_is_checked_against_the_updated_row() {
    tell(async |bank| {
        let mut teller = locked_transfer(bank).await;
        let overdraft = "UPDATE accounts SET balance = balance - 95 WHERE id = alice";
        assert_eq!(state(teller.run(overdraft).await), "23514");
    });
}

#[test]
fn they_are_not_committed_once_their_lock_is_lost() {
    tell(async |bank| {
        let mut teller = locked_transfer(bank).await;
        bank.kill_leader(Bob).await;
        assert_eq!(state(teller.run("COMMIT").await), "40001");
        assert_eq!(bank.balances().await, [100, 100]);
    });
}

#[test]
fn they_are_committed_after_a_handover() {
    tell(async |bank| {
        let mut teller = locked_transfer(bank).await;
        bank.hand_over(bank.group(Bob)).await;
        teller.run("COMMIT").await.unwrap();
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

/// The lock on Alice is lost, and no further write reaches Bob. A clear error would do.
#[test]
fn a_lost_lock_hides_no_update_from_its_own_transaction() {
    let read = |whose| format!("SELECT balance FROM accounts WHERE id = {whose}");
    tell(async |bank| {
        let mut teller = bank.holder(&read("bob")).await;
        for whose in ["alice", "bob"] {
            teller.run(&(read(whose) + " FOR UPDATE")).await.unwrap();
        }
        let (cluster, near) = (&bank.cluster, bank.leader(Alice));
        assert_ne!(near.name(), bank.leader(Bob).name());
        cluster.forbid_detours();
        cluster.network.cut(&cluster.coordinators[1], &near);
        bank.sim.sleep(1500 * MILLISECOND).await;
        cluster.heal();
        bank.sim.sleep(500 * MILLISECOND).await;
        bank.balances().await;
        for (whose, balance) in [("alice", 90), ("bob", 110)] {
            let update = format!("UPDATE accounts SET balance = {balance} WHERE id = {whose}");
            if teller.run(&update).await.is_err() {
                return;
            }
        }
        let far = bank.leader(Bob).name().to_owned();
        bank.cluster.network.intercept(move |frame| {
            let is_write = |label| matches!(label, Label::Request(Method::Write, _));
            match frame.to == far && rpc::labels(frame.bytes).any(is_write) {
                true => Fate::Lose,
                false => Fate::Deliver,
            }
        });
        if let Ok(bob) = teller.run(&read("bob")).await {
            assert_eq!(bob.integers(), [[110]]);
        }
    });
}

#[test]
fn a_statement_that_has_lost_a_lock_shows_no_half_of_a_transfer() {
    let lock = |ids| format!("SELECT balance FROM accounts WHERE id IN ({ids}) FOR UPDATE");
    tell(async |bank| {
        let mut teller = bank.holder(&lock("alice")).await;
        bank.kill_leader(Alice).await;
        let transfer = [(Alice, -10), (Bob, 10)];
        bank.teller().await.transfer(&transfer).await.unwrap();
        assert_eq!(state(teller.run(&lock("alice, bob")).await), "40001");
    });
}
