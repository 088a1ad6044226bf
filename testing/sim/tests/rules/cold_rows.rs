//! Rows that are not in memory, and so are fetched on another thread before a request reads them.

use std::time::Duration;

use node::Settings;
use protocol::Outcome;

use crate::stage::{Bank, Bob, Carol, MILLISECOND, SECOND, tell_with};

/// The cache has no room for extents, so a row of Bob's shard is in memory only once it has been fetched.
fn tell_cold(bugs: &[&'static str], story: impl AsyncFn(&Bank)) {
    let mut settings = Settings::default();
    settings.rows.max_bytes = 64 << 10;
    settings.shard.preview_rows = 2;
    tell_with(settings, bugs, async |bank| {
        // The leader that opened the accounts has them in memory, until it restarts.
        let leader = bank.kill_leader(Bob).await;
        leader.start();
        bank.sim.sleep(60 * SECOND).await;
        assert_eq!(bank.leader(Bob).name(), leader.name());
        bank.sim.make_stores_cold();
        story(bank).await;
    });
}

#[test]
fn a_transfer_whose_row_is_on_a_slow_disk_holds_up_none_whose_row_is_in_memory() {
    tell_cold(&[], async |bank| {
        let (mut slow, mut quick) = (bank.teller().await, bank.teller().await);
        quick.add(Bob, 1).await.unwrap();
        bank.leader(Bob).delay_offloaded_work(300 * MILLISECOND);
        let to_carol = bank.stalled(100 * MILLISECOND, slow.add(Carol, 1)).await;
        bank.promptly(quick.add(Bob, 1)).await.unwrap();
        to_carol.await.unwrap();
        assert_eq!(bank.balances().await, [100, 102]);
    });
}

#[test]
fn a_row_that_is_written_while_it_is_being_fetched_keeps_its_new_value() {
    tell_cold(&["fetch-misses-a-later-write"], async |bank| {
        let (leader, mut teller) = (bank.leader(Bob), bank.teller().await);
        let mut reader = bank.repeatable_reader().await;
        leader.delay_offloaded_work(300 * MILLISECOND);
        let read = reader.run("SELECT balance FROM accounts WHERE id = bob");
        let read = bank.stalled(50 * MILLISECOND, read).await;
        // A large write looks its rows up in a pass of its own, so it can overtake the fetch.
        leader.delay_offloaded_work(Duration::ZERO);
        let both = "BEGIN; UPDATE accounts SET balance = 7 WHERE id IN (bob, carol)";
        teller.run(both).await.unwrap();
        teller.run("COMMIT").await.unwrap();
        read.await.unwrap();
        teller.add(Bob, 1).await.unwrap();
        assert_eq!(bank.balances().await, [100, 8]);
    });
}

#[test]
fn a_blind_transaction_that_is_aborted_during_its_fetch_leaves_no_lock() {
    tell_cold(&["prepare-what-ended-during-a-fetch"], async |bank| {
        let (mut teller, blind) = (bank.teller().await, bank.begin_blind().await);
        let leader = bank.leader(Bob);
        teller.add(Carol, 1).await.unwrap();
        leader.delay_offloaded_work(20 * MILLISECOND);
        let prepare = bank.call_node(&leader, Bob, blind.fused(Bob, 10));
        let prepare = bank.stalled(10 * MILLISECOND, prepare).await;
        blind.tell_node(&leader, Bob, Outcome::Aborted);
        prepare.await;
        let double = teller.run("UPDATE accounts SET balance = 2 * balance WHERE id = bob");
        bank.promptly(double).await.unwrap();
        assert_eq!(bank.balances().await, [100, 200]);
    });
}
