//! What a reader makes of rows that others are changing.

use std::cell::Cell;
use std::rc::Rc;

use futures_lite::future::{or, zip};
use node::Settings;
use rpc::Method;
use simhost::Fate;

use crate::stage::{Bob, Carol, MILLISECOND, Passage, tap, tell, tell_catching, tell_with};

#[test]
fn a_reader_ignores_a_row_that_is_only_locked() {
    tell(async |bank| {
        let _transfer = bank.locked_transfer().await;
        let (reader, leader) = (bank.begin().await, bank.leader(Bob));
        assert_eq!(reader.certain_balance(&leader, Bob).await, Some(100));
        assert_eq!(bank.balances().await, [100, 100]);
    });
}

#[test]
fn a_reader_passes_a_prepared_row_unasked_only_if_its_ticket_is_later() {
    tell_catching(&["skip-prepared-row"], async |bank| {
        let earlier = bank.begin().await;
        let _transfer = bank.prepared_transfer().await;
        let (later, leader) = (bank.begin().await, bank.leader(Bob));
        assert_eq!(earlier.certain_balance(&leader, Bob).await, Some(100));
        assert_eq!(later.certain_balance(&leader, Bob).await, None);
    });
}

#[test]
fn a_reader_sees_a_commit_whose_rows_are_still_prepared() {
    tell_catching(&["skip-prepared-row"], async |bank| {
        let transfer = bank.prepared_transfer().await;
        let mut before = bank.repeatable_reader().await;
        transfer.commit().await;
        assert_eq!(bank.balances().await, [90, 110]);
        assert_eq!(before.balances().await, [100, 100]);
    });
}

#[test]
fn a_reader_passes_a_transfer_whose_coordinator_has_died_without_waiting() {
    tell_catching(&["wait-for-the-coordinator"], async |bank| {
        bank.prepared_transfer().await.fall_silent();
        let began = bank.sim.now();
        assert_eq!(bank.balances().await, [100, 100]);
        assert!(bank.sim.now() - began < 100 * MILLISECOND);
    });
}

#[test]
fn a_writer_that_a_reader_has_passed_commits_above_that_snapshot() {
    tell(async |bank| {
        let transfer = bank.prepared_transfer().await;
        let mut reader = bank.repeatable_reader().await;
        assert_eq!(reader.balances().await, [100, 100]);
        transfer.commit().await;
        assert_eq!(reader.balances().await, [100, 100]);
    });
}

#[test]
fn the_answer_undecided_holds_for_no_later_snapshot() {
    tell(async |bank| {
        let transfer = bank.prepared_transfer().await;
        assert_eq!(bank.balances().await, [100, 100]);
        transfer.commit().await;
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn a_question_waits_for_a_decision_that_is_being_logged() {
    tell_catching(&["seal-past-the-oracles-tail"], async |bank| {
        let transfer = bank.prepared_transfer().await;
        bank.slow_down_oracles(50 * MILLISECOND);
        let meanwhile = async {
            bank.sim.sleep(10 * MILLISECOND).await;
            bank.balances().await
        };
        assert_eq!(zip(transfer.commit(), meanwhile).await.1, [90, 110]);
    });
}

#[test]
fn a_stream_of_readers_cannot_starve_a_writer() {
    tell_catching(&["seal-past-the-oracles-tail"], async |bank| {
        let transfer = bank.prepared_transfer().await;
        bank.slow_down_oracles(50 * MILLISECOND);
        let mut answers = Vec::new();
        let readers = async {
            loop {
                let reader = bank.begin().await;
                answers.push((reader.snapshot(), reader.sees(&transfer).await));
            }
        };
        let writer = async {
            bank.sim.sleep(10 * MILLISECOND).await;
            bank.within(200 * MILLISECOND, transfer.commit()).await
        };
        let at = or(writer, readers).await;
        let is_right = |&(snapshot, sees): &(_, bool)| sees == (at <= snapshot);
        assert!(!answers.is_empty() && answers.iter().all(is_right));
    });
}

#[test]
fn a_scan_of_many_pages_misses_no_row_that_is_locked_or_prepared() {
    let mut settings = Settings::default();
    (settings.shard.page_rows, settings.shard.page_locks) = (1, 1);
    tell_with(settings, &["skip-prepared-row"], async |bank| {
        let mut inserter = bank.teller().await;
        let rows: Vec<_> = (100..120).map(|id| format!("({id}, 1)")).collect();
        let insert = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO accounts VALUES {}",
            rows.join(", ")
        );
        inserter.run(&insert).await.unwrap();
        let (committed, undecided) = (bank.begin().await, bank.begin().await);
        committed.add(Carol, 7).await.unwrap();
        committed.prepare(Carol).await.unwrap();
        committed.commit().await;
        undecided.add(Bob, 1000).await.unwrap();
        undecided.prepare(Bob).await.unwrap();

        let audit = "SELECT count(*), sum(balance) FROM accounts";
        let mut auditor = bank.repeatable_reader().await;
        assert_eq!(auditor.run(audit).await.unwrap().integers(), [[3, 307]]);
        assert_eq!(inserter.run(audit).await.unwrap().integers(), [[23, 320]]);
    });
}

#[test]
fn a_scan_asks_once_about_a_writer_whose_rows_fill_many_pages() {
    let mut settings = Settings::default();
    settings.shard.page_rows = 1;
    tell_with(settings, &[], async |bank| {
        let writer = bank.begin().await;
        let write = writer.write(&[(Bob, 1), (Carol, 2)]);
        writer.send(Bob, write).await.unwrap();
        writer.prepare(Bob).await.unwrap();
        let before = bank.repeatable_reader().await;
        writer.commit().await;
        for (mut reader, total) in [(before, 300), (bank.repeatable_reader().await, 303)] {
            let (cluster, questions) = (&bank.cluster, Rc::new(Cell::new(0)));
            let count = questions.clone();
            tap(cluster, &cluster.coordinators[1], move |passages| {
                let is_question = passages.contains(&Passage::Sent(Method::AskDecisions));
                count.update(|count| count + usize::from(is_question));
                Fate::Deliver
            });
            let sum = reader
                .run("SELECT sum(balance)::bigint FROM accounts")
                .await;
            assert_eq!(sum.unwrap().integers(), [[total]]);
            assert_eq!(questions.get(), 1);
        }
    });
}
