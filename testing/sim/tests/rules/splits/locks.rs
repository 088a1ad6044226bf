//! Locks and savepoints that were there before the split.

use node::Settings;

use crate::locks::{is_held, lock};
use crate::stage::{SECOND, tell, tell_catching, tell_with};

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
fn a_statement_that_waits_through_a_split_takes_no_later_row_meanwhile() {
    let both = "WHERE id IN (bob, carol)";
    for (sql, held) in [
        (
            format!("SELECT id FROM accounts {both} ORDER BY id FOR UPDATE"),
            0,
        ),
        (
            format!("UPDATE accounts SET balance = balance + 1 {both} RETURNING id"),
            0,
        ),
        (
            format!("UPDATE accounts SET balance = balance + 1 {both} RETURNING id"),
            1,
        ),
    ] {
        tell_catching(&["lock-both-halves-at-once"][held..], async |bank| {
            let mut in_order = bank.halves();
            in_order.sort_by_key(|account| bank.key(*account));
            let names = in_order.map(name);
            let mut holder = bank.holder(&lock(&names[held], "UPDATE")).await;
            let mut waiter = bank.holder("SELECT 1").await;
            let split = async {
                bank.sim.sleep(SECOND).await;
                bank.split_off(bank.halves()[1]).await;
                bank.sim.sleep(SECOND).await;
                assert_eq!(is_held(bank, &names[1 - held], "SHARE").await, held == 1);
                holder.run("COMMIT").await.unwrap();
            };
            let (rows, ()) = futures_lite::future::zip(waiter.run(&sql), split).await;
            assert_eq!(rows.unwrap().rows.len(), 2);
            let sum = waiter
                .run(&format!("SELECT sum(balance) FROM accounts {both}"))
                .await;
            let added = if sql.starts_with("UPDATE") { 2 } else { 0 };
            assert_eq!(sum.unwrap().integers(), [[200 + added]]);
        });
    }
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

#[test]
fn each_half_keeps_just_the_locks_whose_hashes_have_spilled_and_those_go_in_the_end() {
    let mut settings = Settings::default();
    (settings.shard.max_note_bytes, settings.shard.spill_bytes) = (1, 1);
    settings.history.retention = SECOND;
    tell_with(settings, &[], async |bank| {
        let halves = bank.halves();
        let names = halves.map(name);
        let undone = "SAVEPOINT s; SELECT FROM accounts FOR UPDATE; ROLLBACK TO s";
        let mut holder = bank.holder(undone).await;
        holder.run("SELECT FROM accounts FOR SHARE").await.unwrap();
        bank.pass_ages().await;
        bank.split_off(halves[1]).await;
        for name in &names {
            assert!(is_held(bank, name, "NO KEY UPDATE").await);
            assert!(!is_held(bank, name, "SHARE").await);
        }
        let count_history = |account| {
            let store = bank.leader(account).drive().inspect();
            let records = shard::inspect::records(&*store, bank.group(account)).unwrap();
            records
                .iter()
                .filter(|it| shard::inspect::is_history(it))
                .count()
        };
        assert!(halves.map(count_history).iter().all(|count| *count > 0));
        holder.run("COMMIT").await.unwrap();
        bank.pass_ages().await;
        assert_eq!(halves.map(count_history), [0, 0]);
    });
}

#[test]
fn each_half_takes_back_its_own_rows_by_notes_that_have_spilled_and_those_go_in_the_end() {
    let mut settings = Settings::default();
    settings.shard.max_unspilled_bytes = 1;
    settings.history.retention = SECOND;
    tell_with(settings, &[], async |bank| {
        let (halves, mut teller) = (bank.halves(), bank.teller().await);
        let table = "CREATE TABLE t (id int PRIMARY KEY, body text)";
        teller.run(table).await.unwrap();
        let twice = "INSERT INTO t SELECT generate_series(1, 300), repeat('a', 2000); \
                     SAVEPOINT s; UPDATE t SET body = ''";
        let mut holder = bank.holder(twice).await;
        bank.pass_ages().await;
        bank.split_off(halves[1]).await;
        holder.run("ROLLBACK TO s; COMMIT").await.unwrap();
        let sums = teller.run("SELECT count(*), sum(length(body)) FROM t");
        assert_eq!(sums.await.unwrap().integers(), [[300, 600_000]]);
        bank.pass_ages().await;
        for account in halves {
            let store = bank.leader(account).drive().inspect();
            let records = shard::inspect::records(&*store, bank.group(account)).unwrap();
            assert!(!records.iter().any(shard::inspect::is_history));
        }
    });
}
