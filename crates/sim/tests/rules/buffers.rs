//! An update of a row that its transaction has locked is kept at the coordinator, and nobody can tell.

use crate::stage::{Bank, Bob, Teller, state, tell, tell_catching};

/// A client that has locked both accounts, and moved 10 from Alice to Bob without telling a shard.
async fn buffered_transfer(bank: &Bank<'_>) -> Teller {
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
fn buffered_rows_go_with_the_prepare() {
    tell_catching(&["prepare-without-buffered-rows"], async |bank| {
        let mut teller = buffered_transfer(bank).await;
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
        tell_catching(&["flush-nothing"], async |bank| {
            let reply = buffered_transfer(bank).await.run(look).await;
            assert_eq!(reply.unwrap().integers(), [[expected]], "{look}");
        });
    }
}

#[test]
fn a_rollback_to_a_later_savepoint_keeps_them() {
    tell_catching(&["flush-nothing"], async |bank| {
        let mut teller = buffered_transfer(bank).await;
        let undone = "UPDATE accounts SET balance = 0 WHERE id = bob";
        let ending = format!("SAVEPOINT s; {undone}; ROLLBACK TO s; COMMIT");
        teller.run(&ending).await.unwrap();
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn a_constraint_is_checked_against_the_buffered_row() {
    tell(async |bank| {
        let mut teller = buffered_transfer(bank).await;
        let overdraft = "UPDATE accounts SET balance = balance - 95 WHERE id = alice";
        assert_eq!(state(teller.run(overdraft).await), "23514");
    });
}

#[test]
fn they_are_not_committed_once_their_lock_is_lost() {
    tell(async |bank| {
        let mut teller = buffered_transfer(bank).await;
        bank.kill_leader(Bob).await;
        assert_eq!(state(teller.run("COMMIT").await), "40001");
        assert_eq!(bank.balances().await, [100, 100]);
    });
}

#[test]
fn they_are_committed_after_a_handover() {
    tell(async |bank| {
        let mut teller = buffered_transfer(bank).await;
        bank.hand_over(bank.group(Bob)).await;
        teller.run("COMMIT").await.unwrap();
        assert_eq!(bank.balances().await, [90, 110]);
    });
}
