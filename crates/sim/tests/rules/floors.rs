//! What a commit timestamp must be above, now that it is asked for before the prepares arrive.

use shard::protocol::{Floor, Outcome};

use crate::stage::{Alice, Bob, Carol, tell, tell_catching};

#[test]
fn a_timestamp_taken_before_the_prepare_serves_if_the_shard_has_seen_none_later() {
    tell(async |bank| {
        let (transfer, early) = (bank.begin_blind().await, bank.now().await);
        let _later_name = bank.prepared_addition(1).await.unwrap();
        let (floor, _) = bank.call(Alice, transfer.fused(Alice, 5)).await.unwrap();
        assert!(floor < Floor(early));
    });
}

#[test]
fn a_read_that_passed_a_locked_row_is_in_its_writers_floor() {
    tell_catching(&["leave-a-read-off-the-floor"], async |bank| {
        let transfer = bank.locked_transfer().await;
        let (reader, leader) = (bank.begin().await, bank.leader(Bob));
        assert_eq!(reader.certain_balance(&leader, Bob).await, Some(100));
        assert!(transfer.floor(Bob).await.unwrap() >= Floor(reader.snapshot()));
    });
}

#[test]
fn a_commit_is_in_the_floor_of_the_rows_next_writer() {
    tell_catching(&["leave-a-commit-off-the-floor"], async |bank| {
        let (first, second) = (bank.prepared_transfer().await, bank.begin_blind().await);
        let committed = first.commit().await;
        first.finish(Outcome::Committed(committed)).await;
        bank.settled().await;
        let (floor, _) = bank.call(Bob, second.fused(Bob, 5)).await.unwrap();
        assert!(floor >= Floor(committed));
    });
}

#[test]
fn what_an_earlier_leader_saw_is_in_its_successors_floor() {
    tell(async |bank| {
        let transfer = bank.locked_transfer().await;
        let (reader, leader) = (bank.begin().await, bank.leader(Bob));
        assert_eq!(reader.certain_balance(&leader, Bob).await, Some(100));
        bank.hand_over(bank.group(Bob)).await;
        assert!(transfer.floor(Bob).await.unwrap() >= Floor(reader.snapshot()));
    });
}

#[test]
fn a_read_of_another_row_is_not_in_a_writers_floor_but_a_scan_of_its_table_is() {
    tell_catching(&["leave-a-read-off-the-floor"], async |bank| {
        let (transfer, reader) = (bank.locked_transfer().await, bank.begin().await);
        bank.call(Carol, reader.read(Carol)).await.unwrap();
        bank.call(Alice, reader.scan(Alice)).await.unwrap();
        assert!(transfer.floor(Bob).await.unwrap() < Floor(reader.snapshot()));
        assert!(transfer.floor(Alice).await.unwrap() >= Floor(reader.snapshot()));
    });
}
