//! The oracle stamps and decides a commit, once all of its shards have prepared.

use base::GroupId;
use futures_lite::future::zip;
use protocol::{Outcome, Refusal};
use rpc::Method;
use simhost::Fate;

use crate::stage::{Alice, Bank, Bob, Passage, SECOND, divert, state, tell, tell_catching};

fn divert_from_teller(bank: &Bank, passage: Passage, fate: Fate) {
    divert(&bank.cluster, &bank.cluster.coordinators[0], passage, fate);
}

#[test]
fn a_commit_is_above_a_read_that_passed_its_locked_rows_whoever_leads_by_then() {
    for hands_over in [false, true] {
        tell_catching(&["decide-beside-the-prepares"], async |bank| {
            let mut teller = bank.teller().await;
            teller.run("BEGIN").await.unwrap();
            teller.add(Alice, -10).await.unwrap();
            teller.add(Bob, 10).await.unwrap();
            divert_from_teller(bank, Passage::Sent(Method::Prepare), Fate::Hold);
            let committing = bank.stalled(SECOND / 50, teller.run("COMMIT")).await;
            let mut reader = bank.repeatable_reader().await;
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
            let mut reader = bank.repeatable_reader().await;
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
        divert_from_teller(bank, Passage::Sent(Method::LogDecisions), Fate::Hold);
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

#[test]
fn a_late_abort_of_an_old_ticket_does_not_undo_the_commit_of_a_new_one() {
    for changes_leader in [false, true] {
        tell_catching(&["finish-another-ticket"], async |bank| {
            let old = bank.locked_transfer().await;
            assert_eq!(old.abort().await, Outcome::Aborted);
            let new = old.with_new_ticket().await;
            new.prepare(Alice).await.unwrap();
            new.prepare(Bob).await.unwrap();
            if changes_leader {
                bank.hand_over(bank.group(Bob)).await;
            }
            old.finish_by(bank.route(Bob), Outcome::Aborted).await;
            new.finish(Outcome::Committed(new.commit().await)).await;
            assert_eq!(bank.balances().await, [90, 110]);
        });
    }
}

#[test]
fn a_shard_that_has_prepared_under_one_ticket_promises_nothing_under_another() {
    tell_catching(&["promise-for-another-ticket"], async |bank| {
        let old = bank.locked_transfer().await;
        old.prepare(Bob).await.unwrap();
        let new = old.with_new_ticket().await;
        assert!(matches!(new.prepare(Bob).await, Err(Refusal::LocksLost)));
    });
}

#[test]
fn a_reader_does_not_wait_for_a_shard_that_it_does_not_read() {
    for (read, lost, name) in [(Alice, Bob, "alice"), (Bob, Alice, "bob")] {
        tell(async |bank| {
            assert_ne!(bank.leader(read).name(), bank.leader(lost).name());
            let mut teller = bank.teller().await;
            divert_from_teller(bank, Passage::Sent(Method::LogDecisions), Fate::Hold);
            let transfer = teller.transfer(&[(Alice, -10), (Bob, 10)]);
            let _either_way = bank.sim.host().timeout(SECOND / 10, transfer).await;
            let mut reader = bank.repeatable_reader().await;
            bank.cluster.coordinators[0].crash();
            bank.leader(lost).crash();

            let query = format!("SELECT balance FROM accounts WHERE id = {name}");
            bank.within(SECOND / 10, reader.run(&query)).await.unwrap();
        });
    }
}

#[test]
fn the_oracle_and_the_shards_each_record_how_far_the_others_logs_must_reach() {
    let bugs = ["decide-without-positions", "finish-without-a-position"];
    tell_catching(&bugs, async |bank| {
        let applied = |group| {
            bank.cluster
                .leader(group)
                .unwrap()
                .replica(group)
                .unwrap()
                .applied
        };
        let groups = [Alice, Bob].map(|account| bank.group(account));
        let (before, oracles) = (groups.map(applied), applied(GroupId::ORACLE));
        bank.pay_bob().await;
        bank.settled().await;
        let recorded = bank.oracle.recorded().await.unwrap();
        for (group, before) in groups.into_iter().zip(before) {
            assert!((before + 1..=applied(group)).contains(&recorded.shards[&group].index));
            let store = bank.cluster.leader(group).unwrap().drive().inspect();
            let heard = shard::inspect::oracle_position(&*store, group).unwrap();
            assert!((oracles + 1..=recorded.oracle.index).contains(&heard.unwrap().index));
        }
    });
}

#[test]
fn a_commit_that_meets_another_epoch_is_checked_and_asked_for_again() {
    for (change, outcome) in [
        ("CREATE TABLE other (id int)", None),
        ("REVOKE ALL ON accounts FROM clerk", Some("42501")),
    ] {
        let bugs: &[_] = if outcome.is_some() {
            &["ignore-the-epoch"]
        } else {
            &[]
        };
        tell_catching(bugs, async |bank| {
            let (mut clerk, mut owner) = (bank.teller().await, bank.reader().await);
            owner
                .run("CREATE ROLE clerk; GRANT ALL ON accounts TO clerk; COMMIT")
                .await
                .unwrap();
            clerk.run("SET ROLE clerk; COMMIT; BEGIN").await.unwrap();
            clerk.add(Bob, 10).await.unwrap();
            divert_from_teller(bank, Passage::Sent(Method::Prepare), Fate::Hold);
            let committing = bank.stalled(SECOND / 50, clerk.run("COMMIT")).await;
            owner.run(change).await.unwrap();
            bank.cluster.heal();
            let answer = committing.await;
            assert_eq!(answer.is_err().then(|| state(answer)).as_deref(), outcome);
            assert_eq!(
                bank.balances().await[1],
                if outcome.is_some() { 100 } else { 110 }
            );
        });
    }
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
        let kept = bank.leader(Alice);
        let others = holders.iter().filter(|it| it.name() != kept.name());
        cluster
            .network
            .isolate(&cluster.coordinators[0], others.map(|it| &**it));
        cluster.forbid_detours();
        assert_eq!(state(teller.run("COMMIT").await), "40001");
        assert_eq!(bank.balances().await, [100, 100]);
    });
}
