//! A new leader takes over at the oracle, and brings in the commits that its log lacks, before it serves.

use oracle::Verdict;
use protocol::Outcome;
use rpc::{Label, Method};
use simhost::Fate;

use super::{between_resolves, tell};
use crate::stage::{Alice, Bank, Bob, Carol, LEASE, MILLISECOND, SECOND};

impl Bank<'_> {
    /// No takeover reaches the oracle until the network is released.
    fn hold_takeovers(&self) {
        let is_takeover = |label| matches!(label, Label::Request(Method::ReadCarried, _));
        self.cluster.network.intercept(move |frame| {
            match rpc::labels(frame.bytes).any(is_takeover) {
                true => Fate::Hold,
                false => Fate::Deliver,
            }
        });
    }
}

#[test]
fn a_commit_that_was_finished_and_not_yet_logged_outlives_its_leader() {
    let bugs = ["serve-without-taking-over"];
    tell(between_resolves(), &bugs, async |bank| {
        bank.marked_transfer().await.commit_and_finish().await;
        assert_eq!(bank.history(Bob).len(), 1);
        bank.kill_leader(Bob).await;
        assert_eq!(bank.balances().await, [90, 110]);
        assert_eq!(bank.bobs_history().await, [100, 110]);
    });
}

#[test]
fn a_successor_serves_nothing_until_it_has_caught_up_and_may_die_meanwhile() {
    tell(
        between_resolves(),
        &["serve-before-catching-up"],
        async |bank| {
            bank.marked_transfer().await.commit_and_finish().await;
            let reader = bank.begin().await;
            bank.hold_takeovers();
            bank.kill_leader(Bob).await.start();
            let answer = bank
                .call_node(&bank.leader(Bob), Bob, reader.read(Bob))
                .await;
            assert!(!matches!(answer, Some(Ok(_))));
            bank.cluster.caught_up().await;
            bank.kill_leader(Bob).await;
            bank.cluster.network.release();
            assert_eq!(bank.balances().await, [90, 110]);
            assert_eq!(bank.bobs_history().await, [100, 110]);
        },
    );
}

#[test]
fn a_deposed_leaders_mark_cannot_commit() {
    tell(
        between_resolves(),
        &["serve-without-taking-over"],
        async |bank| {
            let old = bank.depose(bank.group(Bob)).await;
            assert_eq!(bank.balances().await, [100, 100]);
            let credit = bank.begin().await;
            let request = credit.marked(credit.write(&[(Bob, 10)]));
            let (wrote, mark) = bank.call_node(&old, Bob, request).await.unwrap().unwrap();
            assert!(credit.note_mark(Bob, wrote.progress, mark));
            assert_eq!(credit.decide().await, Verdict::Declined);
        },
    );
}

#[test]
fn a_successor_marks_nothing_while_the_old_leader_may_answer() {
    tell(
        between_resolves(),
        &["mark-within-an-earlier-lease"],
        async |bank| {
            bank.depose(bank.group(Bob)).await;
            // Its ticket is above the old lease, as if the oracle's clock had been ahead.
            let credit = bank.begin().await;
            let mut request = credit.marked(credit.write(&[(Bob, 10)]));
            request.ticket.0 = request.ticket.0 + LEASE;
            assert!(bank.call(Bob, request).await.unwrap().1.is_none());
        },
    );
}

#[test]
fn a_commit_that_the_log_has_is_not_replayed() {
    tell(
        between_resolves(),
        &["replay-what-is-logged"],
        async |bank| {
            for amount in [1, 2] {
                let credit = bank.begin().await;
                credit.add_marked(Bob, amount).await;
                credit.commit_and_finish().await;
            }
            assert_eq!(bank.bobs_history().await, [100, 101, 103]);
            bank.kill_leader(Bob).await;
            assert_eq!(bank.bobs_history().await, [100, 101, 103]);
        },
    );
}

#[test]
fn commits_are_replayed_in_the_order_of_their_timestamps() {
    tell(
        between_resolves(),
        &["replay-in-order-of-tickets"],
        async |bank| {
            let (last, first) = (bank.begin_on_newest().await, bank.begin().await);
            first.add_marked(Bob, 1).await;
            first.commit_and_finish().await;
            last.add_marked(Bob, 2).await;
            last.commit_and_finish().await;
            bank.kill_leader(Bob).await;
            assert_eq!(bank.bobs_history().await, [100, 101, 103]);
        },
    );
}

#[test]
fn a_prepare_whose_finish_was_lost_comes_before_a_later_carried_commit() {
    tell(
        between_resolves(),
        &["replay-ahead-of-a-prepare"],
        async |bank| {
            let (logged, leader) = (bank.prepared_transfer().await, bank.leader(Bob));
            let at = logged.commit().await;
            let followers = bank.cluster.data_nodes.iter().map(|it| &**it);
            bank.cluster.network.isolate(&leader, followers);
            logged.finish(Outcome::Committed(at)).await;
            let carried = bank.begin().await;
            carried.add_marked(Bob, 1).await;
            carried.commit().await;
            bank.kill_leader(Bob).await;
            assert_eq!(bank.bobs_history().await, [100, 110, 111]);
        },
    );
}

#[test]
fn carried_additions_are_folded_among_inherited_ones_and_after_the_write_beneath_them() {
    tell(between_resolves(), &[], async |bank| {
        let logged = bank.prepared_addition(1).await.unwrap();
        let (first, last) = (bank.begin_blind().await, bank.begin_blind().await);
        last.add_carried(Bob, 20).await;
        first.add_carried(Bob, 300).await;
        first.commit_and_finish().await;
        logged.commit().await;
        last.commit_and_finish().await;

        let (write, addition) = (bank.begin().await, bank.begin_blind().await);
        write.add_marked(Carol, 5).await;
        write.commit_and_finish().await;
        addition.add_carried(Carol, 60).await;
        addition.commit().await;

        bank.kill_leader(Bob).await;
        bank.sim.sleep(SECOND).await;
        assert_eq!(bank.bobs_history().await, [100, 400, 401, 421]);
        let carols = bank.history(Carol).into_iter().map(|it| it.1);
        assert_eq!(Vec::from_iter(carols), [100, 105, 165]);
    });
}

#[test]
fn a_handover_finishes_the_marks_that_have_committed_and_lets_the_others_prepare() {
    tell(between_resolves(), &[], async |bank| {
        let (committed, running) = (bank.marked_transfer().await, bank.begin().await);
        running.add_marked(Carol, 1).await;
        committed.commit().await;
        bank.hand_over(bank.group(Bob)).await;
        assert_eq!(bank.balances().await, [90, 110]);
        assert_eq!(running.decide().await, Verdict::Declined);
        running.withdraw_marks();
        running.prepare(Carol).await.unwrap();
        running.commit_and_finish().await;
        assert_eq!(bank.bobs_history().await, [100, 110]);
        assert_eq!(bank.history(Carol).len(), 2);
    });
}

#[test]
fn each_half_of_a_split_brings_in_its_own_rows_once() {
    tell(
        between_resolves(),
        &["split-without-carried-commits"],
        async |bank| {
            let [kept, given] = bank.halves();
            let add_to_both = async |amount| {
                let credit = bank.begin().await;
                let write = credit.write(&[(kept, amount), (given, amount)]);
                assert!(credit.send_marked(kept, write).await);
                credit
            };
            add_to_both(1).await.commit_and_finish().await;
            // No shard hears of this one, and the child loses the locks that it was handed with its first leader.
            let unheard = add_to_both(10).await;
            unheard.commit().await;
            bank.split_off(given).await;
            for account in [given, kept] {
                bank.kill_leader(account).await.start();
                bank.cluster.caught_up().await;
            }
            bank.sim.sleep(LEASE + 100 * MILLISECOND).await;
            assert_eq!(bank.balances().await, [100, 111]);
            for account in [kept, given] {
                let balances = bank.history(account).into_iter().map(|it| it.1);
                assert_eq!(Vec::from_iter(balances), [100, 101, 111]);
            }
            assert_eq!(bank.history(Alice).len(), 1);
        },
    );
}
