//! Commits in one durable round: what a shard accepts, and how a home recovers what it has.

use futures_lite::future::zip;
use rpc::{Label, Method};
use shard::protocol::{Decide, Inquire, Outcome, Refusal};
use sim::Member;
use simhost::Fate;

use crate::stage::{
    Alice, Bank, Bob, LEASE, MILLISECOND, Passage, Puppet, SECOND, divert, state, tap, tell,
    tell_catching,
};

/// Whether a snapshot taken now sees `writer`, by its home's word.
async fn is_visible(bank: &Bank<'_>, writer: &Puppet<'_>) -> bool {
    let question = bank.begin().await.ask_about(writer);
    bank.call(Alice, question).await.unwrap()[0]
}

fn divert_from_teller(bank: &Bank, passage: Passage, fate: Fate) {
    divert(&bank.cluster, &bank.cluster.coordinators[0], passage, fate);
}

#[test]
fn a_client_is_told_before_the_decision_and_every_later_reader_agrees() {
    let bugs = ["take-staged-for-undecided", "finish-before-the-decision"];
    tell_catching(&bugs, async |bank| {
        divert_from_teller(bank, Passage::Sent(Method::Decide), Fate::Hold);
        let mut teller = bank.teller().await;
        let transfer = teller.transfer(&[(Alice, -10), (Bob, 10)]);
        bank.promptly(transfer).await.unwrap();
        bank.sim.sleep(50 * MILLISECOND).await;
        assert_eq!(bank.history(Bob).len(), 1);
        assert_eq!(bank.within(SECOND / 10, bank.balances()).await, [90, 110]);
    });
}

#[test]
fn a_coordinator_that_dies_at_any_point_leaves_a_commit_only_if_all_had_accepted() {
    for accepting in [&[][..], &[Alice], &[Bob], &[Alice, Bob]] {
        for is_read in [false, true] {
            let is_committed = accepting.len() == 2;
            let bugs = ["abandon-a-staged-commit"];
            let bugs = &bugs[..usize::from(is_committed && !is_read)];
            tell_catching(bugs, async |bank| {
                let (transfer, at) = (bank.locked_transfer().await, bank.now().await);
                for account in accepting {
                    assert!(transfer.stage(*account, at).await);
                }
                transfer.fall_silent();
                let expected = if is_committed { [90, 110] } else { [100, 100] };
                if is_read {
                    assert_eq!(bank.within(SECOND / 10, bank.balances()).await, expected);
                }
                bank.settled().await;
                assert_eq!(bank.balances().await, expected);
                assert_eq!(bank.history(Bob).contains(&(at, 110)), is_committed);
            });
        }
    }
}

#[test]
fn a_timestamp_below_a_read_of_its_row_is_declined_and_the_commit_takes_a_later_one() {
    tell_catching(&["accept-below-the-floor"], async |bank| {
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
fn a_home_that_has_called_a_writer_undecided_declines_its_timestamp() {
    tell_catching(&["accept-below-a-note"], async |bank| {
        let (transfer, at) = (bank.locked_transfer().await, bank.now().await);
        assert!(transfer.stage(Bob, at).await);
        assert!(!is_visible(bank, &transfer).await);
        assert!(!transfer.stage(Alice, at).await);
    });
}

#[test]
fn a_witness_that_has_denied_never_accepts_and_nor_does_its_successor() {
    for hands_over in [false, true] {
        let bugs = &["deny-and-then-accept"][..usize::from(!hands_over)];
        tell_catching(bugs, async |bank| {
            let (transfer, at) = (bank.locked_transfer().await, bank.now().await);
            assert!(transfer.stage(Alice, at).await);
            assert!(!is_visible(bank, &transfer).await);
            if hands_over {
                bank.hand_over(bank.group(Bob)).await;
            }
            assert!(!transfer.stage(Bob, at).await);
        });
    }
}

#[test]
fn a_successor_declines_a_timestamp_below_a_commit_that_an_earlier_leader_finished() {
    tell_catching(&["accept-below-an-earlier-leader"], async |bank| {
        let (first, second) = (bank.prepared_transfer().await, bank.begin_blind().await);
        let at = bank.now().await;
        first.finish(Outcome::Committed(first.commit().await)).await;
        bank.hand_over(bank.group(Bob)).await;
        assert!(!second.fuse(Bob, 1, at).await);
    });
}

#[test]
fn a_deposed_witness_denies_nothing_that_its_successor_could_accept() {
    tell_catching(&["deny-past-the-lease"], async |bank| {
        let deposed = bank.depose(bank.group(Bob)).await;
        bank.sim.sleep(2 * LEASE).await;
        let (transfer, at) = (bank.locked_transfer().await, bank.now().await);
        assert!(transfer.stage(Bob, at).await);
        let txn = transfer.id();
        let answer = bank.call_node(&deposed, Bob, Inquire { txn, at }).await;
        assert!(!matches!(answer, Some(Ok(false))));
    });
}

#[test]
fn a_witness_vouches_only_for_what_is_in_its_log() {
    tell_catching(&["vouch-for-an-unlogged-prepare"], async |bank| {
        let (transfer, at) = (bank.locked_transfer().await, bank.now().await);
        bank.slow_down_disks(SECOND / 5);
        let _staging = bank.stalled(SECOND / 50, transfer.stage(Bob, at)).await;
        let txn = transfer.id();
        let inquiry = bank.call(Bob, Inquire { txn, at });
        assert!(bank.stalled(SECOND / 50, inquiry).await.await.unwrap());
    });
}

#[test]
fn a_home_that_has_aborted_a_slow_writer_declines_its_timestamp() {
    tell_catching(&["accept-after-an-abort"], async |bank| {
        let (transfer, at) = (bank.locked_transfer().await, bank.now().await);
        assert!(transfer.stage(Bob, at).await);
        let outcome = bank.call(Alice, Decide::abandoned(transfer.id(), at)).await;
        assert_eq!(outcome.unwrap(), Outcome::Aborted);
        assert!(!transfer.stage(Alice, at).await);
    });
}

#[test]
fn an_accepted_commit_outlives_either_leader_with_its_timestamp() {
    for account in [Alice, Bob] {
        tell_catching(&["inherit-no-staging"], async |bank| {
            let (transfer, at) = bank.accepted_transfer().await;
            transfer.fall_silent();
            bank.kill_leader(account).await.start();
            bank.settled().await;
            assert_eq!(bank.history(Bob).last(), Some(&(at, 110)));
        });
    }
}

#[test]
fn a_new_home_logs_an_accepted_timestamp_though_it_is_within_the_earlier_lease() {
    tell_catching(&["replace-an-accepted-timestamp"], async |bank| {
        let (transfer, at) = bank.accepted_transfer().await;
        // A later snapshot has been served there.
        let reader = bank.begin().await;
        bank.call(Alice, reader.read(Alice)).await.unwrap();
        bank.hand_over(bank.group(Alice)).await;
        let outcome = bank.call(Alice, Decide::accepted(transfer.id(), at)).await;
        assert_eq!(outcome.unwrap(), Outcome::Committed(at));
    });
}

/// Like [`Bank::depose`], for the home, but it can still reach the witness.
async fn depose_uncut(bank: &Bank<'_>) -> Member {
    let (cluster, old) = (&bank.cluster, bank.leader(Alice));
    let name = old.name().to_owned();
    old.set_clock_rate(0);
    cluster.network.intercept(move |frame| {
        // Its successor's clean-up would ask it first, and leave it logging an abort for ever.
        let is_kept = |it| {
            matches!(
                it,
                Label::Message(Method::Raft | Method::Pulse) | Label::Request(Method::Decide, _)
            )
        };
        match [frame.from, frame.to].contains(&&*name) && rpc::labels(frame.bytes).any(is_kept) {
            true => Fate::Hold,
            false => Fate::Deliver,
        }
    });
    let is_replaced =
        || (cluster.leader(bank.group(Alice))).is_some_and(|it| it.name() != old.name());
    bank.sim.wait_until(is_replaced).await;
    old
}

#[test]
fn a_deposed_home_never_calls_a_commit_undecided_that_its_successor_has_finished() {
    let bugs = ["believe-a-denial-when-deposed", "finish-at-a-deposed-home"];
    tell_catching(&bugs, async |bank| {
        let (transfer, at) = (bank.begin_blind().await, bank.now().await);
        assert!(transfer.fuse(Alice, -10, at).await && transfer.fuse(Bob, 10, at).await);
        let reader = bank.begin().await;
        let deposed = depose_uncut(bank).await;
        let outcome = bank.call(Alice, Decide::accepted(transfer.id(), at)).await;
        transfer.finish(outcome.unwrap()).await;
        transfer.tell_node(&deposed, Alice, Outcome::Committed(at));
        bank.sim.sleep(20 * MILLISECOND).await;

        // Its clock must run for it to ask the witness.
        deposed.set_clock_rate(100);
        let answer = bank
            .call_node(&deposed, Alice, reader.ask_about(&transfer))
            .await;
        assert!(!matches!(answer, Some(Ok(is_visible)) if is_visible == [false]));
    });
}

#[test]
fn a_coordinator_that_gives_up_learns_from_the_home_that_a_reader_has_seen_its_commit() {
    const TRANSFER: &str = "UPDATE accounts SET balance = balance - 10 WHERE id = alice; \
        UPDATE accounts SET balance = balance + 10 WHERE id = bob RETURNING balance";
    const DELETION: &str = "UPDATE accounts SET balance = balance - 10 WHERE id = alice; \
        DELETE FROM accounts WHERE id = bob RETURNING balance";
    for (sql, echo, total) in [(TRANSFER, 110, 300), (DELETION, 100, 190)] {
        tell_catching(&["abort-a-staged-commit-alone"], async |bank| {
            let mut teller = bank.teller().await;
            teller
                .run(&format!("BEGIN; {sql}; ROLLBACK"))
                .await
                .unwrap();
            bank.settled().await;
            divert_from_teller(bank, Passage::Answered(Method::Fused), Fate::Hold);
            let committing = bank.stalled(SECOND / 10, teller.run(sql)).await;
            let mut reader = bank.reader().await;
            let mut sees_it = async || {
                let sql = "SELECT min(balance), sum(balance)::bigint FROM accounts";
                reader.run(sql).await.unwrap().integers() == [[90, total]]
            };
            assert!(sees_it().await);

            // The coordinator's patience runs out before the answers come.
            bank.sim.sleep(SECOND).await;
            bank.cluster.heal();
            assert_eq!(committing.await.unwrap().integers(), [[echo]]);
            bank.settled().await;
            assert!(sees_it().await);
            assert_eq!(bank.history(Alice).len(), 2);
        });
    }
}

#[test]
fn a_whole_transaction_that_hears_from_no_shard_ends_its_connection_and_answers_nothing() {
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
        assert!(teller.client.is_dismissed());
        assert_eq!(state(replies.last()), "40003");
        bank.settled().await;
        assert_eq!(bank.balances().await, [100, 100]);
    });
}

#[test]
fn a_commit_is_not_staged_at_a_shard_that_is_not_answering() {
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
fn a_transaction_that_has_waited_for_a_row_releases_it_before_the_decision_is_answered() {
    tell(async |bank| {
        let mut holder = bank
            .holder("SELECT FROM accounts WHERE id = bob FOR UPDATE")
            .await;
        let mut teller = bank.teller().await;
        teller.run("BEGIN").await.unwrap();
        teller.add(Alice, -10).await.unwrap();
        let waiting = bank.stalled(SECOND / 10, teller.add(Bob, 10)).await;
        holder.run("ROLLBACK").await.unwrap();
        waiting.await.unwrap();
        divert_from_teller(bank, Passage::Answered(Method::Decide), Fate::Hold);
        teller.run("COMMIT").await.unwrap();
        bank.sim.sleep(20 * MILLISECOND).await;
        assert_eq!([Alice, Bob].map(|it| bank.history(it).len()), [1, 2]);
    });
}

#[test]
fn a_coordinator_aborts_through_the_home_while_a_witness_is_out_of_reach() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        teller.run("BEGIN").await.unwrap();
        teller.add(Alice, -10).await.unwrap();
        teller.add(Bob, 10).await.unwrap();
        let (cluster, witnesses) = (&bank.cluster, bank.cluster.holders(bank.group(Bob)));
        let home = bank.leader(Alice);
        let others = witnesses.iter().filter(|it| it.name() != home.name());
        cluster
            .network
            .isolate(&cluster.coordinators[0], others.map(|it| &**it));
        cluster.forbid_detours();
        assert_eq!(state(teller.run("COMMIT").await), "40001");
        assert_eq!(bank.balances().await, [100, 100]);
    });
}

#[test]
fn a_transaction_at_one_shard_is_one_request_and_needs_no_more_of_its_coordinator() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        tap(&bank.cluster, &bank.cluster.coordinators[0], |seen| {
            assert!(!seen.contains(&Passage::Sent(Method::Decide)));
            match seen.contains(&Passage::Sent(Method::Finish)) {
                true => Fate::Hold,
                false => Fate::Deliver,
            }
        });
        teller.transfer(&[(Bob, 10)]).await.unwrap();
        bank.sim.sleep(20 * MILLISECOND).await;
        assert_eq!(bank.history(Bob).len(), 2);
    });
}

#[test]
fn a_fused_write_waits_for_an_older_commit_that_is_accepted_and_never_for_a_younger() {
    tell(async |bank| {
        let older = bank.begin_blind().await;
        let (transfer, at) = bank.accepted_transfer().await;
        let refusal = bank.promptly(bank.call(Bob, older.fused(Bob, 1))).await;
        assert!(matches!(refusal, Err(Refusal::Busy)));
        let waiting = bank.stalled(SECOND / 10, bank.prepared_addition(1)).await;
        let outcome = bank.call(Alice, Decide::accepted(transfer.id(), at)).await;
        transfer.finish(outcome.unwrap()).await;
        bank.promptly(waiting).await.unwrap();
    });
}
