//! A mark counts as prepared, and only the coordinator's word or the oracle's record removes it.

use oracle::Verdict;
use protocol::{Aim, Change, IfHeld, Lock, Mode, Outcome, Refusal};
use rpc::Method;
use simhost::Fate;

use super::{between_resolves, carrying, tell};
use crate::stage::{Alice, Bob, Carol, MILLISECOND, Passage, SECOND, divert};
use crate::watches::Read;

#[test]
fn readers_see_a_marked_commit_that_no_shard_has_heard_of() {
    tell(between_resolves(), &["read-past-a-mark"], async |bank| {
        let transfer = bank.marked_transfer().await;
        let mut earlier = bank.repeatable_reader().await;
        assert_eq!(bank.balances().await, [100, 100]);
        transfer.commit().await;
        assert_eq!(bank.balances().await, [90, 110]);
        assert_eq!(earlier.balances().await, [100, 100]);
    });
}

#[test]
fn a_resolved_timestamp_waits_for_a_marked_commit_that_no_shard_has_heard_of() {
    tell(carrying(), &["resolve-past-a-mark"], async |bank| {
        let (_, mut stream) = bank.live_stream().await;
        let transfer = bank.marked_transfer().await;
        let at = transfer.commit().await;
        let commits = bank
            .drain(&mut stream)
            .await
            .into_iter()
            .map(|it| it.commit);
        assert_eq!(Vec::from_iter(commits), [at, at]);
    });
}

#[test]
fn a_serializable_reader_loses_to_a_marked_writer_whichever_came_first() {
    tell(
        between_resolves(),
        &["mark-without-watchers"],
        async |bank| {
            let earlier = bank.watcher(Read::Key).await;
            let transfer = bank.marked_transfer().await;
            let later = bank.watcher(Read::Table).await;
            transfer.commit().await;
            assert!(earlier.is_invalidated().await);
            assert!(later.is_invalidated().await);
        },
    );
}

#[test]
fn a_late_copy_of_a_write_neither_lifts_a_mark_nor_makes_one() {
    let bugs = ["unmark-for-a-late-copy", "mark-a-late-copy"];
    tell(between_resolves(), &bugs, async |bank| {
        let transfer = bank.begin_on_newest().await;
        let [plain, marked] = [(); 2].map(|()| transfer.write(&[(Bob, 10)]));
        transfer.add_marked(Bob, 10).await;
        let at = transfer.commit().await;
        bank.call(Bob, plain).await.unwrap();
        assert_eq!(bank.balances().await, [100, 110]);

        transfer.finish(Outcome::Committed(at)).await;
        assert_eq!(bank.bobs_history().await, [100, 110]);
        bank.call(Bob, transfer.marked(marked)).await.unwrap();
        assert_eq!(bank.balances().await, [100, 110]);
    });
}

#[test]
fn a_silent_coordinators_mark_is_settled_by_the_oracle() {
    tell(
        between_resolves(),
        &["sweep-a-mark-without-the-oracle"],
        async |bank| {
            let committed = bank.marked_transfer().await;
            committed.commit().await;
            let abandoned = bank.begin().await;
            abandoned.add_marked(Carol, 1).await;
            committed.fall_silent();
            abandoned.fall_silent();
            bank.sim.sleep(2 * SECOND).await;
            assert!(abandoned.fails_to_commit().await);
            assert_eq!(bank.balances().await, [90, 110]);
            bank.promptly(bank.begin().await.add(Carol, 1))
                .await
                .unwrap();
        },
    );
}

#[test]
fn a_slow_transaction_loses_its_ticket_and_keeps_its_locks() {
    tell(
        between_resolves(),
        &["lift-a-mark-without-the-oracle"],
        async |bank| {
            let transfer = bank.marked_transfer().await;
            bank.sim.sleep(3 * SECOND).await;
            let reader = bank.begin().await;
            assert_eq!(
                reader.certain_balance(&bank.leader(Bob), Bob).await,
                Some(100)
            );
            assert!(transfer.fails_to_commit().await);

            let again = transfer.with_new_ticket().await;
            again.prepare(Alice).await.unwrap();
            again.prepare(Bob).await.unwrap();
            again.commit_and_finish().await;
            assert_eq!(bank.balances().await, [90, 110]);
        },
    );
}

#[test]
fn an_eviction_loses_to_a_marked_commit() {
    tell(
        between_resolves(),
        &["evict-a-mark-without-the-oracle"],
        async |bank| {
            let evict = async |account| {
                let (evictor, if_held) = (bank.begin().await, IfHeld::Evict { after_millis: 0 });
                let (mode, aim) = (Mode::Update, Aim::Key);
                let mut write = evictor.lock(account, mode);
                write.changes[0].1 = Change::Lock(Lock { mode, aim, if_held });
                bank.promptly(evictor.send(account, write)).await.unwrap();
            };
            let (committed, running) = (bank.marked_transfer().await, bank.begin().await);
            running.add_marked(Carol, 1).await;
            committed.commit().await;
            evict(Bob).await;
            evict(Carol).await;
            assert_eq!(bank.balances().await, [90, 110]);
            assert!(running.fails_to_commit().await);
        },
    );
}

#[test]
fn no_decision_is_forgotten_while_a_leader_has_only_its_mark() {
    let mut settings = carrying();
    settings.history.retention = std::time::Duration::ZERO;
    tell(settings, &["cut-off-past-a-mark"], async |bank| {
        bank.lose_questions_of(Bob);
        let transfer = bank.marked_transfer().await;
        let at = transfer.commit().await;
        // Another commit gives the cutoffs somewhere to go.
        let other = bank.begin().await;
        other.add(Carol, 1).await.unwrap();
        other.prepare(Carol).await.unwrap();
        other.commit_and_finish().await;
        bank.sim.sleep(2 * SECOND).await;
        assert_eq!(transfer.abort().await, Outcome::Committed(at));
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn a_transaction_that_has_spilled_is_never_marked() {
    let mut settings = between_resolves();
    settings.shard.spill_bytes = 500;
    tell(settings, &["mark-a-spill"], async |bank| {
        let large = bank.begin().await;
        let write = large.write(&[(Bob, 1), (Carol, 1)]);
        assert!(!large.send_marked(Bob, write).await);
    });
}

#[test]
fn a_lock_that_does_not_wait_gets_the_row_of_a_commit_that_has_been_acknowledged() {
    tell(
        between_resolves(),
        &["take-a-mark-for-running"],
        async |bank| {
            let try_lock = async || {
                let (locker, mode) = (bank.begin_on_newest().await, Mode::Update);
                let (mut write, aim, if_held) = (locker.lock(Bob, mode), Aim::Row, IfHeld::Fail);
                write.changes[0].1 = Change::Lock(Lock { mode, aim, if_held });
                bank.promptly(locker.send(Bob, write)).await
            };
            let transfer = bank.marked_transfer().await;
            assert!(matches!(try_lock().await, Err(Refusal::Held(_))));
            transfer.commit().await;
            try_lock().await.unwrap();
        },
    );
}

#[test]
fn a_declined_commit_is_prepared_under_the_same_ticket_and_logged_once() {
    tell(between_resolves(), &[], async |bank| {
        let transfer = bank.marked_transfer().await;
        let first_request = transfer.withdraw_marks();
        transfer.prepare(Alice).await.unwrap();
        transfer.prepare(Bob).await.unwrap();
        // A late copy of the first request wins, so the rows are both in the logs and at the oracle.
        let verdict = bank.oracle.decide(first_request).await.unwrap();
        assert!(matches!(
            verdict,
            Verdict::Decided(oracle::Outcome::Committed(_))
        ));
        let at = transfer.commit().await;
        transfer.tell_node(&bank.leader(Alice), Alice, Outcome::Committed(at));
        bank.sim.sleep(20 * MILLISECOND).await;
        for account in [Alice, Bob] {
            bank.kill_leader(account).await.start();
            bank.cluster.caught_up().await;
        }
        assert_eq!(bank.bobs_history().await, [100, 110]);
        assert_eq!(bank.history(Alice).len(), 2);
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn a_new_leader_needs_the_oracle_only_if_the_shard_has_lately_been_asked_for_marks() {
    tell(carrying(), &["carry-off-the-record"], async |bank| {
        bank.marked_transfer().await.commit_and_finish().await;
        for _ in 0..12 {
            let plain = bank.begin().await;
            plain.add(Carol, 1).await.unwrap();
            plain.prepare(Carol).await.unwrap();
            plain.commit_and_finish().await;
            bank.sim.sleep(SECOND).await;
        }
        let reader = bank.begin().await;
        for node in &*bank.cluster.data_nodes {
            divert(
                &bank.cluster,
                node,
                Passage::Sent(Method::ReadCarried),
                Fate::Lose,
            );
        }
        bank.kill_leader(Bob).await.start();
        let read = bank.call(Bob, reader.read(Bob));
        bank.within(SECOND, read).await.unwrap();
        assert_eq!(bank.balances().await, [90, 110]);

        bank.cluster.network.release();
        bank.cluster.caught_up().await;
        bank.await_marks().await;
        bank.marked_transfer().await.commit().await;
        bank.kill_leader(Bob).await;
        assert_eq!(bank.balances().await, [80, 120]);
    });
}

#[test]
fn a_shard_that_carries_comes_to_rest_soon_after_its_last_commit() {
    // The bank's long lease would hide any that is renewed for nothing.
    let mut layout = sim::Layout {
        settings: carrying(),
        ..sim::Layout::default()
    };
    layout.settings.history.retention = std::time::Duration::ZERO;
    let sim = simhost::Sim::new(0);
    sim.run(async {
        let cluster = sim::Cluster::start(&sim, &layout).await;
        let mut client = cluster.connect(0).await.unwrap();
        client
            .execute("CREATE TABLE t (id int PRIMARY KEY)")
            .await
            .unwrap();
        for id in 0..30 {
            client
                .execute(&format!("INSERT INTO t VALUES ({id})"))
                .await
                .unwrap();
            sim.sleep(10 * MILLISECOND).await;
        }
        let oracles = || cluster.oracles.iter().filter_map(|it| it.node()?.carried());
        assert!(oracles().any(|it| it.commits > 0));
        let data_logged = || {
            (cluster.data_nodes.iter())
                .map(|it| it.drive().logged_bytes())
                .sum::<usize>()
        };
        sim.sleep(6 * SECOND).await;
        let before = data_logged();
        sim.sleep(2 * SECOND).await;
        assert_eq!(data_logged(), before);
        assert!(oracles().all(|it| it.held_bytes == 0));
    });
}
