//! An error that could only have come of a lost lock is never blamed on the client's data.

use crate::stage::{Alice, state, tell};

const READ_COMMITTED: &str = "BEGIN ISOLATION LEVEL READ COMMITTED";

#[test]
fn a_transaction_that_has_lost_a_lock_is_told_so_and_not_of_what_its_rival_did() {
    let take = "DELETE FROM accounts WHERE id = alice";
    for only_once in [
        "INSERT INTO accounts VALUES (bob, 100)",
        "UPDATE accounts SET balance = 100 / balance - 1 WHERE id = carol",
        "DO $$ BEGIN DELETE FROM accounts WHERE id = carol; ASSERT FOUND; END $$",
    ] {
        tell(async |bank| {
            let (mut teller, mut rival) = (bank.teller().await, bank.teller().await);
            teller
                .run("DELETE FROM accounts WHERE id = bob")
                .await
                .unwrap();
            teller
                .run(&format!("{READ_COMMITTED}; {take}"))
                .await
                .unwrap();
            bank.kill_leader(Alice).await;
            rival.run(&format!("{take}; {only_once}")).await.unwrap();
            assert_eq!(state(teller.run(only_once).await), "40001", "{only_once}");
        });
    }
}

#[test]
fn a_write_that_two_shards_refuse_has_lost_no_lock() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        teller
            .run("BEGIN; UPDATE accounts SET balance = 1")
            .await
            .unwrap();
        let twice = "INSERT INTO accounts VALUES (alice, 0), (bob, 0)";
        assert_eq!(state(teller.run(twice).await), "23505");
    });
}
