//! Locks and savepoints that were there before the split.

use crate::locks::{is_held, lock};
use crate::stage::tell;

use super::name;

#[test]
fn each_half_keeps_its_locks_and_can_roll_back_to_a_savepoint() {
    tell(async |bank| {
        let halves = bank.halves();
        let names = halves.map(name);
        let mut holder = bank.holder("SELECT * FROM accounts FOR SHARE").await;
        let later = "SAVEPOINT s; UPDATE accounts SET balance = 0";
        holder.run(later).await.unwrap();
        bank.split_off(halves[1]).await;

        holder.run("ROLLBACK TO s").await.unwrap();
        for name in &names {
            assert!(is_held(bank, name, "NO KEY UPDATE").await);
            assert!(!is_held(bank, name, "SHARE").await);
            let own = holder.run(&lock(name, "SHARE")).await;
            assert_eq!(own.unwrap().integers(), [[100]]);
        }
        holder.run("COMMIT").await.unwrap();
    });
}

#[test]
fn each_half_keeps_its_open_additions() {
    tell(async |bank| {
        let (halves, mut teller) = (bank.halves(), bank.teller().await);
        let declare = "ALTER TABLE accounts ALTER balance SET (reservable = true)";
        teller.run(declare).await.unwrap();
        let add = "UPDATE accounts SET balance = balance + 1";
        let mut first = bank.holder(&format!("{add}; SAVEPOINT s; {add}")).await;
        let mut second = bank.promptly(bank.holder(add)).await;
        bank.split_off(halves[1]).await;

        second.run("COMMIT").await.unwrap();
        first.run("ROLLBACK TO s; COMMIT").await.unwrap();
        let balances = teller.run("SELECT balance FROM accounts").await.unwrap();
        assert_eq!(balances.integers(), [[102]; 3]);
    });
}
