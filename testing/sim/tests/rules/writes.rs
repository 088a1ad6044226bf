//! Locks, conflicts, and writes that arrive twice or late.

use futures_lite::future::{or, zip};
use protocol::{Outcome, Refusal};
use rpc::Method;
use simhost::Fate;

use crate::stage::{
    Alice, Bob, Carol, MILLISECOND, Passage, SECOND, divert, state, tell, tell_catching,
};

#[test]
fn a_write_that_arrives_twice_is_made_once() {
    tell_catching(&["repeat-a-repeated-write"], async |bank| {
        let credit = bank.begin().await;
        let copy = credit.write(&[(Bob, 10)]);
        credit.add(Bob, 10).await.unwrap();
        credit.send(Bob, copy).await.unwrap();
        credit.prepare(Bob).await.unwrap();
        credit.commit().await;
        assert_eq!(bank.balances().await, [100, 110]);
    });
}

/// A write that waits is sent again every two seconds, and then the first copy's answer is ignored.
#[test]
fn a_write_that_is_refused_just_as_it_is_sent_again_fails_for_its_true_reason() {
    tell_catching(&["forget-why-a-request-was-refused"], async |bank| {
        let (cluster, mut teller) = (&bank.cluster, bank.teller().await);
        let _holder = bank.holder("DELETE FROM accounts WHERE id = bob").await;
        teller.run("BEGIN; SET lock_timeout = 2200").await.unwrap();
        teller.add(Carol, 1).await.unwrap();
        let write = bank.stalled(SECOND, teller.add(Bob, 1)).await;
        let copy = Passage::Sent(Method::Write);
        divert(cluster, &cluster.coordinators[0], copy, Fate::Hold);
        let write = bank.stalled(1250 * MILLISECOND, write).await;
        cluster.network.release();
        assert_eq!(state(write.await), "55P03");
    });
}

#[test]
fn a_transaction_whose_locks_died_with_a_leader_cannot_commit() {
    tell_catching(&["prepare-without-locks"], async |bank| {
        let mut teller = bank.teller().await;
        teller.run("BEGIN").await.unwrap();
        teller.add(Alice, -10).await.unwrap();
        teller.add(Bob, 10).await.unwrap();
        bank.kill_leader(Bob).await;
        assert_eq!(state(teller.run("COMMIT").await), "40001");
        assert_eq!(bank.balances().await, [100, 100]);
    });
}

#[test]
fn a_gap_in_a_transactions_writes_aborts_it() {
    tell_catching(&["prepare-without-locks"], async |bank| {
        let writer = bank.begin().await;
        let late = writer.write(&[(Bob, 10)]);
        writer.add(Bob, 10).await.unwrap();
        writer.add(Carol, -10).await.unwrap();
        writer.fall_silent();
        bank.sim.sleep(2 * SECOND).await;

        // It has been dismissed. A late copy brings back its first write, but not its second.
        bank.call(Bob, late).await.unwrap();
        assert!(matches!(writer.add(Bob, 1).await, Err(Refusal::LocksLost)));
        assert!(matches!(writer.prepare(Bob).await, Err(Refusal::LocksLost)));
    });
}

#[test]
fn half_of_a_repeated_write_is_never_prepared() {
    tell(async |bank| {
        let (writer, both) = (bank.begin().await, [(Bob, 10), (Carol, -10)]);
        let late = writer.write(&both);
        writer.send(Bob, writer.write(&both)).await.unwrap();
        writer.fall_silent();
        let rival = bank.begin().await;
        rival.add(Carol, 1).await.unwrap();

        let stuck_halfway = async { panic!("{:?}", bank.call(Bob, late).await) };
        let prepare = async {
            bank.sim.sleep(10 * MILLISECOND).await;
            writer.prepare(Bob).await
        };
        let prepared = or(stuck_halfway, prepare).await;
        assert!(matches!(prepared, Err(Refusal::LocksLost)));
    });
}

#[test]
fn a_late_write_and_prepare_cannot_commit_a_transaction_twice() {
    tell_catching(&["ignore-write-conflict"], async |bank| {
        let credit = bank.begin().await;
        let late = credit.write(&[(Bob, 10)]);
        credit.add(Bob, 10).await.unwrap();
        credit.prepare(Bob).await.unwrap();
        credit
            .finish(Outcome::Committed(credit.commit().await))
            .await;

        let again = credit.send(Bob, late).await;
        assert!(matches!(again, Err(Refusal::Conflict(_))));
        assert!(matches!(credit.prepare(Bob).await, Err(Refusal::LocksLost)));
        assert_eq!(bank.history(Bob).len(), 2);
    });
}

#[test]
fn a_late_write_and_prepare_cannot_commit_twice_where_no_conflict_stops_them() {
    tell_catching(&["reuse-a-stay"], async |bank| {
        let credit = bank.begin_on_newest().await;
        let late = credit.write(&[(Bob, 10)]);
        credit.add(Bob, 10).await.unwrap();
        credit.prepare(Bob).await.unwrap();
        let committed = Outcome::Committed(credit.commit().await);
        credit.finish(committed).await;

        bank.call(Bob, late).await.unwrap();
        assert!(matches!(credit.prepare(Bob).await, Err(Refusal::LocksLost)));
        assert_eq!(bank.balances().await, [100, 110]);
    });
}

#[test]
fn a_late_write_and_prepare_cannot_revive_an_aborted_transaction() {
    tell_catching(&["last-decision-wins"], async |bank| {
        let credit = bank.begin().await;
        let late = credit.write(&[(Bob, 10)]);
        credit.add(Bob, 10).await.unwrap();
        credit.prepare(Bob).await.unwrap();
        credit.fall_silent();
        bank.settled().await;

        credit.send(Bob, late).await.unwrap();
        credit.prepare(Bob).await.unwrap();
        assert!(credit.fails_to_commit().await);
        bank.settled().await;
        assert_eq!(bank.balances().await, [100, 100]);
    });
}

#[test]
fn a_writer_whose_client_has_seen_its_snapshot_fails_on_a_newer_version() {
    tell_catching(&["ignore-write-conflict"], async |bank| {
        let mut slow = bank.reader().await;
        assert_eq!(slow.balances().await, [100, 100]);
        bank.teller().await.add(Bob, 10).await.unwrap();
        let update = "UPDATE accounts SET balance = 101 WHERE id = bob";
        assert_eq!(state(slow.run(update).await), "40001");
    });
}

#[test]
fn a_retry_runs_the_statements_again_and_replays_no_write() {
    tell_catching(&["ignore-write-conflict"], async |bank| {
        let transfer = bank.prepared_transfer().await;
        let mut teller = bank.teller().await;
        let double = "UPDATE accounts SET balance = balance * 2 WHERE id = bob RETURNING balance";
        let meanwhile = async {
            bank.sim.sleep(50 * MILLISECOND).await;
            let at = transfer.commit().await;
            transfer.finish(Outcome::Committed(at)).await;
        };
        let (doubled, ()) = zip(teller.run(double), meanwhile).await;
        assert_eq!(doubled.unwrap().integers(), [[220]]);
    });
}

#[test]
fn a_key_is_checked_against_its_newest_version_and_not_the_snapshot() {
    tell(async |bank| {
        let (mut slow, insert) = (bank.reader().await, "INSERT INTO accounts VALUES (99, 1)");
        bank.teller().await.run(insert).await.unwrap();
        assert_eq!(state(slow.run(insert).await), "23505");
    });
}

#[test]
fn a_deadlock_across_shards_fails_only_the_younger_transaction() {
    tell(async |bank| {
        let (mut older, mut younger) = (bank.reader().await, bank.reader().await);
        older.add(Alice, -10).await.unwrap();
        younger.add(Bob, -1).await.unwrap();
        let (won, lost) = zip(older.add(Bob, 10), younger.add(Alice, 1)).await;
        assert_eq!((won.unwrap().count(), state(lost).as_str()), (1, "40P01"));
        older.run("COMMIT").await.unwrap();
        assert_eq!(bank.balances().await, [90, 110]);
    });
}
