//! The default level's check of a later statement's reads, while nodes fail.

use futures_lite::future::zip;
use protocol::Outcome;
use rpc::Method;

use crate::stage::{Bob, LEASE, count_sent, state, tell, tell_catching};

const READ_BOB: &str = "SELECT balance FROM accounts WHERE id = bob";
const SCAN_BOB: &str = "SELECT balance FROM accounts WHERE id + 0 = bob";
/// After a scan, a move of the snapshot is no longer cheap, so the next is made at the snapshot.
const SCAN_NOTHING: &str = "SELECT count(*) FROM accounts WHERE id < -5";
const OPEN_ACCOUNT: &str = "INSERT INTO accounts VALUES (-1, 5)";

fn a_deposed_leaders_answer_is_not_taken_for_fresh(read: &str) {
    tell_catching(&["trust-a-deposed-leader-as-fresh"], async |bank| {
        let mut teller = bank.teller().await;
        teller.run(read).await.unwrap();
        teller.run(&format!("BEGIN; {SCAN_NOTHING}")).await.unwrap();
        let old = bank.depose(bank.group(Bob)).await;
        let transfer = bank.prepared_transfer().await;
        (transfer.finish(Outcome::Committed(transfer.commit().await))).await;
        let crash = async {
            bank.sim.sleep(LEASE).await;
            old.crash();
        };
        match zip(teller.run(read), crash).await.0 {
            Ok(reply) if reply.integers() == [[110]] => {}
            Ok(_) => assert_eq!(state(teller.run(OPEN_ACCOUNT).await), "40001"),
            failed => assert_eq!(state(failed), "40001"),
        }
    });
}

#[test]
fn a_deposed_leaders_row_is_not_taken_for_fresh() {
    a_deposed_leaders_answer_is_not_taken_for_fresh(READ_BOB);
}

#[test]
fn a_deposed_leaders_page_is_not_taken_for_fresh() {
    a_deposed_leaders_answer_is_not_taken_for_fresh(
        "SELECT balance FROM accounts WHERE id BETWEEN bob AND bob + 0",
    );
}

#[test]
fn a_later_scan_of_unchanged_rows_needs_no_second_visit_to_its_shards() {
    tell(async |bank| {
        let (cluster, mut reader) = (&bank.cluster, bank.reader().await);
        reader.run(SCAN_NOTHING).await.unwrap();
        let checks = count_sent(cluster, &cluster.coordinators[1], Method::Verify);
        assert_eq!(reader.run(SCAN_BOB).await.unwrap().integers(), [[100]]);
        assert_eq!(checks.get(), 0);
        reader.run(OPEN_ACCOUNT).await.unwrap();
    });
}

#[test]
fn a_later_scan_reads_a_commit_that_its_shard_has_yet_to_finish() {
    tell_catching(&["take-a-page-in-doubt-for-the-newest"], async |bank| {
        let mut reader = bank.reader().await;
        reader.run(SCAN_NOTHING).await.unwrap();
        bank.prepared_transfer().await.commit().await;
        assert_eq!(reader.run(SCAN_BOB).await.unwrap().integers(), [[110]]);
    });
}

#[test]
fn a_later_scan_reads_a_commit_that_its_shard_has_stored() {
    tell_catching(&["take-an-old-page-for-the-newest"], async |bank| {
        let mut reader = bank.reader().await;
        reader.run(SCAN_NOTHING).await.unwrap();
        let transfer = bank.prepared_transfer().await;
        (transfer.finish(Outcome::Committed(transfer.commit().await))).await;
        bank.settled().await;
        // This renews the shards' leases, so that only the rows can tell.
        assert_eq!(bank.balances().await, [90, 110]);
        assert_eq!(reader.run(SCAN_BOB).await.unwrap().integers(), [[110]]);
    });
}

#[test]
fn a_commit_that_its_shard_has_yet_to_finish_is_read_by_a_later_statement() {
    tell_catching(&["raise-no-fence-on-arrival"], async |bank| {
        let mut reader = bank.reader().await;
        bank.prepared_transfer().await.commit().await;
        assert_eq!(reader.run(READ_BOB).await.unwrap().integers(), [[110]]);
    });
}

#[test]
fn a_read_whose_check_gets_no_timestamp_is_answered_but_forbids_a_write() {
    tell(async |bank| {
        let (cluster, mut reader) = (&bank.cluster, bank.reader().await);
        assert_eq!(reader.balances().await, [100, 100]);
        cluster.oracles.iter().for_each(|it| it.pause());
        assert_eq!(reader.run(READ_BOB).await.unwrap().integers(), [[100]]);
        cluster.oracles.iter().for_each(|it| it.resume());
        cluster.caught_up().await;
        assert_eq!(state(reader.run(OPEN_ACCOUNT).await), "40001");
    });
}

#[test]
fn reads_are_not_checked_if_read_only_or_sent_with_the_first() {
    tell(async |bank| {
        let (cluster, mut teller) = (&bank.cluster, bank.teller().await);
        let checks = count_sent(cluster, &cluster.coordinators[0], Method::ReadNewest);
        let together = format!("BEGIN; {READ_BOB}; {READ_BOB}");
        let read_only = ["BEGIN READ ONLY", READ_BOB, READ_BOB, "COMMIT"];
        for sql in read_only.into_iter().chain([&*together]) {
            teller.run(sql).await.unwrap();
        }
        assert_eq!(checks.get(), 0);
        teller.run(READ_BOB).await.unwrap();
        assert_eq!(checks.get(), 1);
    });
}
