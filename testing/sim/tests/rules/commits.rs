//! A commit takes its timestamp once all of its shards have prepared, and only its home decides it.

use futures_lite::future::zip;
use rpc::Method;
use simhost::Fate;

use crate::stage::{Alice, Bank, Bob, Passage, SECOND, divert, state, tell, tell_catching};

fn divert_from_teller(bank: &Bank, passage: Passage, fate: Fate) {
    divert(&bank.cluster, &bank.cluster.coordinators[0], passage, fate);
}

#[test]
fn a_commit_is_above_a_read_that_passed_its_locked_rows_whoever_leads_by_then() {
    for hands_over in [false, true] {
        tell_catching(&["stamp-before-the-prepares"], async |bank| {
            let mut teller = bank.teller().await;
            teller.run("BEGIN").await.unwrap();
            teller.add(Alice, -10).await.unwrap();
            teller.add(Bob, 10).await.unwrap();
            divert_from_teller(bank, Passage::Sent(Method::Prepare), Fate::Hold);
            let committing = bank.stalled(SECOND / 50, teller.run("COMMIT")).await;
            let mut reader = bank.reader().await;
            assert_eq!(reader.balances().await, [100, 100]);
            if hands_over {
                bank.hand_over(bank.group(Bob)).await;
            }
            bank.cluster.heal();
            committing.await.unwrap();
            assert_eq!(reader.balances().await, [100, 100]);
            assert_eq!(bank.balances().await, [90, 110]);
        });
    }
}

#[test]
fn a_whole_transaction_commits_above_a_read_that_came_just_before_it() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        divert_from_teller(bank, Passage::Sent(Method::Fused), Fate::Hold);
        let read = async {
            let network = &bank.cluster.network;
            bank.sim.wait_until(|| network.frames_held() > 0).await;
            let mut reader = bank.reader().await;
            assert_eq!(reader.balances().await, [100, 100]);
            bank.cluster.heal();
            reader
        };
        let (outcome, mut reader) = zip(teller.transfer(&[(Alice, -10), (Bob, 10)]), read).await;
        outcome.unwrap();
        assert_eq!(reader.balances().await, [100, 100]);
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn a_client_is_told_only_once_the_decision_is_logged() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        divert_from_teller(bank, Passage::Sent(Method::Decide), Fate::Hold);
        let transfer = teller.transfer(&[(Alice, -10), (Bob, 10)]);
        let transfer = bank.stalled(SECOND / 10, transfer).await;
        assert_eq!(bank.within(SECOND / 10, bank.balances()).await, [100, 100]);
        bank.cluster.heal();
        transfer.await.unwrap();
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn a_coordinator_that_dies_before_the_decision_leaves_no_commit() {
    for prepared in [&[][..], &[Alice], &[Bob], &[Alice, Bob]] {
        tell(async |bank| {
            let transfer = bank.locked_transfer().await;
            for account in prepared {
                transfer.prepare(*account).await.unwrap();
            }
            transfer.fall_silent();
            assert_eq!(bank.within(SECOND / 10, bank.balances()).await, [100, 100]);
            bank.settled().await;
            assert_eq!(bank.balances().await, [100, 100]);
        });
    }
}

/// The reader's own shard is sound, and is also the writer's home.
#[test]
fn a_reader_does_not_wait_for_a_shard_that_it_does_not_read() {
    tell(async |bank| {
        assert_ne!(bank.leader(Alice).name(), bank.leader(Bob).name());
        let mut teller = bank.teller().await;
        divert_from_teller(bank, Passage::Sent(Method::Decide), Fate::Hold);
        let transfer = teller.transfer(&[(Alice, -10), (Bob, 10)]);
        let _either_way = bank.sim.host().timeout(SECOND / 10, transfer).await;
        let mut reader = bank.reader().await;
        bank.cluster.coordinators[0].crash();
        bank.leader(Bob).crash();

        let began = bank.sim.now();
        let read = reader.run("SELECT balance FROM accounts WHERE id = alice");
        read.await.unwrap();
        let wait = bank.sim.now() - began;
        assert!(wait < SECOND / 10, "the reader waited for {wait:?}");
    });
}

#[test]
fn a_whole_transaction_that_hears_from_no_shard_is_aborted_and_keeps_its_connection() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        teller.transfer(&[(Alice, 0), (Bob, 0)]).await.unwrap();
        bank.settled().await;
        for node in &*bank.cluster.data_nodes {
            (bank.cluster.network).cut_one_way(node, &bank.cluster.coordinators[0]);
        }
        bank.cluster.forbid_detours();
        let replies = teller.pipeline(&[(Alice, -10), (Bob, 10)], "COMMIT").await;
        assert!(replies.succeeded.iter().all(|it| it.tag == "BEGIN"));
        assert_eq!(state(replies.last()), "40001");
        teller.run("ROLLBACK").await.unwrap();
        bank.settled().await;
        assert_eq!(bank.balances().await, [100, 100]);
    });
}

#[test]
fn a_commit_at_a_shard_that_is_not_answering_is_aborted() {
    tell(async |bank| {
        let (cluster, mut teller) = (&bank.cluster, bank.teller().await);
        let data_nodes = cluster.data_nodes.iter().map(|it| &**it);
        cluster
            .network
            .isolate(&cluster.coordinators[0], data_nodes);
        cluster.forbid_detours();
        let _unanswered = bank
            .stalled(5 * SECOND, teller.run("SELECT * FROM accounts"))
            .await;
        let mut other = bank.teller().await;
        assert_eq!(
            state(other.transfer(&[(Alice, -10), (Bob, 10)]).await),
            "40001"
        );
    });
}

#[test]
fn a_coordinator_aborts_while_a_participant_is_out_of_reach() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        teller.run("BEGIN").await.unwrap();
        teller.add(Alice, -10).await.unwrap();
        teller.add(Bob, 10).await.unwrap();
        let (cluster, holders) = (&bank.cluster, bank.cluster.holders(bank.group(Bob)));
        let home = bank.leader(Alice);
        let others = holders.iter().filter(|it| it.name() != home.name());
        cluster
            .network
            .isolate(&cluster.coordinators[0], others.map(|it| &**it));
        cluster.forbid_detours();
        assert_eq!(state(teller.run("COMMIT").await), "40001");
        assert_eq!(bank.balances().await, [100, 100]);
    });
}
