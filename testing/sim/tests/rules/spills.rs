//! Large transactions, whose rows are in the store before they commit. Here every write is large.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_lite::future::zip;
use node::Settings;
use protocol::{KeepAlive, Mode, Refusal};
use rpc::Method;
use simhost::Fate;

use crate::stage::*;

fn settings() -> Settings {
    let mut settings = Settings::default();
    settings.shard.spill_bytes = 1;
    settings.shard.page_rows = 1;
    settings
}

fn tell_large(bugs: &[&'static str], story: impl AsyncFn(&Bank)) {
    tell_with(settings(), bugs, story);
}

/// A client that has moved 10 from Alice to Bob, in rows that their shards' stores now have.
async fn spilled_transfer(bank: &Bank<'_>) -> Teller {
    let mut writer = bank.fixed_reader().await;
    writer.add(Alice, -10).await.unwrap();
    writer.add(Bob, 10).await.unwrap();
    let is_stored = |account| bank.history(account).last().unwrap().1 != 100;
    (bank.sim.wait_until(|| is_stored(Alice) && is_stored(Bob))).await;
    writer
}

#[test]
fn spilled_rows_are_seen_by_their_writer_and_by_others_only_from_its_commit() {
    tell_large(&["date-a-spill-by-its-start"], async |bank| {
        let mut writer = spilled_transfer(bank).await;
        writer.add(Bob, 5).await.unwrap();
        assert_eq!(writer.balances().await, [90, 115]);
        let mut meanwhile = bank.repeatable_reader().await;
        assert_eq!(meanwhile.balances().await, [100, 100]);

        writer.run("COMMIT").await.unwrap();
        assert_eq!(bank.balances().await, [90, 115]);
        bank.teller().await.add(Bob, 1).await.unwrap();
        bank.settled().await;
        assert_eq!(meanwhile.balances().await, [100, 100]);
        assert_eq!(state(meanwhile.add(Alice, 1).await), "40001");
    });
}

#[test]
fn a_writer_whose_snapshot_moves_keeps_its_spilled_rows_and_commits_them_whole() {
    tell_large(&[], async |bank| {
        let mut writer = bank.reader().await;
        writer.add(Alice, -10).await.unwrap();
        let is_stored = || bank.history(Alice).last().unwrap().1 != 100;
        bank.sim.wait_until(is_stored).await;
        bank.teller().await.add(Bob, 1).await.unwrap();
        writer.add(Bob, 10).await.unwrap();
        assert_eq!(writer.balances().await, [90, 111]);
        let mut meanwhile = bank.repeatable_reader().await;
        writer.run("COMMIT").await.unwrap();
        bank.settled().await;
        assert_eq!(meanwhile.balances().await, [100, 101]);
        assert_eq!(bank.balances().await, [90, 111]);
    });
}

#[test]
fn a_reader_sees_a_commit_whose_spilled_rows_are_still_prepared() {
    tell_large(&["skip-a-prepared-spill"], async |bank| {
        let transfer = bank.prepared_transfer().await;
        let mut before = bank.repeatable_reader().await;
        transfer.commit().await;
        assert_eq!(bank.balances().await, [90, 110]);
        assert_eq!(before.balances().await, [100, 100]);
    });
}

#[test]
fn a_writer_waits_for_a_spilled_row_and_its_spiller_goes_ahead() {
    tell_large(&["write-over-a-spilled-row"], async |bank| {
        let (mut writer, mut other) = (spilled_transfer(bank).await, bank.teller().await);
        let go_on = async {
            bank.sim.sleep(SECOND).await;
            writer.add(Bob, 10).await.unwrap();
            writer.run("COMMIT").await.unwrap();
        };
        zip(other.add(Bob, 1), go_on).await.0.unwrap();
        assert_eq!(bank.balances().await, [90, 121]);
    });
}

#[test]
fn a_spilled_key_is_a_duplicate_to_its_writer_and_to_others_once_it_commits() {
    tell_large(&[], async |bank| {
        let (mut writer, mut other) = (bank.reader().await, bank.teller().await);
        let insert = "INSERT INTO accounts VALUES (999, 0)";
        writer.run(insert).await.unwrap();
        bank.sim.sleep(SECOND).await;
        assert_eq!(state(writer.run(insert).await), "23505");

        writer
            .run(&format!("ROLLBACK; BEGIN; {insert}"))
            .await
            .unwrap();
        let commit = async {
            bank.sim.sleep(SECOND).await;
            writer.run("COMMIT").await.unwrap();
        };
        assert_eq!(state(zip(other.run(insert), commit).await.0), "23505");
    });
}

#[test]
fn a_deadlock_over_spilled_rows_fails_only_the_younger_transaction() {
    tell_large(&[], async |bank| {
        let (mut older, mut younger) = (bank.reader().await, bank.reader().await);
        older.add(Alice, -10).await.unwrap();
        younger.add(Bob, -1).await.unwrap();
        bank.sim.sleep(SECOND).await;
        let (won, lost) = zip(older.add(Bob, 10), younger.add(Alice, 1)).await;
        assert_eq!((won.unwrap().count(), state(lost).as_str()), (1, "40P01"));
        older.run("COMMIT").await.unwrap();
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn a_rollback_leaves_the_store_as_it_was() {
    tell_large(&["undo-by-deleting"], async |bank| {
        let before = bank.cluster.versions();
        let mut writer = spilled_transfer(bank).await;
        let more = "DELETE FROM accounts; INSERT INTO accounts VALUES (999, 0), (bob, 1); ROLLBACK";
        writer.run(more).await.unwrap();
        bank.settled().await;
        assert_eq!(bank.cluster.versions(), before);
        assert_eq!(bank.balances().await, [100, 100]);
    });
}

#[test]
fn a_writer_does_not_wait_for_all_of_a_long_rollback() {
    tell_large(&[], async |bank| {
        let rows = Vec::from_iter((1001..=1400).map(|id| format!("({id}, 1)")));
        let many = format!("INSERT INTO accounts VALUES {}", rows.join(", "));
        let mut writer = bank.reader().await;
        writer.run(&many).await.unwrap();
        bank.slow_down_disks(10 * MILLISECOND);
        writer.run("ROLLBACK").await.unwrap();
        let last = "INSERT INTO accounts VALUES (1390, 0)";
        let began = bank.sim.now();
        writer.run(last).await.unwrap();
        assert!(bank.sim.now() - began < SECOND / 4);
        bank.sim.sleep(SECOND / 2).await;
        let store = bank.leader(Bob).drive().inspect();
        assert!(shard::inspect::has_prepared(&*store, bank.group(Bob)).unwrap());
    });
}

#[test]
fn a_node_short_of_memory_has_middling_transactions_spill_but_not_small_ones() {
    for (max_locked_bytes, is_short) in [(10_000, true), (1 << 30, false)] {
        let mut settings = Settings::default();
        settings.shard.max_locked_bytes = max_locked_bytes;
        tell_with(settings, &[], async |bank| {
            let rows = Vec::from_iter((1001..=2200).map(|id| format!("({id}, 1)")));
            let many = format!("INSERT INTO accounts VALUES {}", rows.join(", "));
            let (mut middling, mut small) = (bank.reader().await, bank.reader().await);
            middling.run(&many).await.unwrap();
            small.add(Bob, 1).await.unwrap();
            bank.sim.sleep(SECOND).await;
            let store = bank.leader(Bob).drive().inspect();
            let has_spilled = shard::inspect::has_prepared(&*store, bank.group(Bob)).unwrap();
            assert_eq!((has_spilled, bank.history(Bob).len()), (is_short, 1));
        });
    }
}

#[test]
fn many_middling_transactions_leave_little_for_a_handover_to_log() {
    for (max_unspilled_bytes, is_little) in [(300_000, true), (1 << 30, false)] {
        let mut settings = Settings::default();
        settings.shard.max_unspilled_bytes = max_unspilled_bytes;
        tell_with(settings, &[], async |bank| {
            let table =
                "CREATE TABLE t (tenant bigint, id int, body text, PRIMARY KEY (tenant, id))";
            bank.teller().await.run(table).await.unwrap();
            let mut writers = Vec::new();
            for id in 0..20 {
                let insert = format!("INSERT INTO t VALUES (bob, {id}, repeat('a', 200000))");
                writers.push(bank.holder(&insert).await);
            }
            bank.sim.sleep(SECOND).await;
            let sent_bytes = Rc::new(Cell::new(0));
            let counter = sent_bytes.clone();
            bank.cluster.network.intercept(move |frame| {
                counter.update(|bytes| bytes + frame.bytes.len());
                Fate::Deliver
            });
            bank.hand_over(bank.group(Bob)).await;
            assert_eq!(sent_bytes.get() < 1_000_000, is_little, "{sent_bytes:?}");
            for writer in &mut writers {
                writer.run("COMMIT").await.unwrap();
            }
            let rows = writers[0].run("SELECT count(*) FROM t").await.unwrap();
            assert_eq!(rows.integers(), [[20]]);
        });
    }
}

/// How much is sent while Bob's shard is handed over.
async fn bytes_to_hand_over(bank: &Bank<'_>) -> usize {
    bank.sim.sleep(SECOND).await;
    let sent_bytes = Rc::new(Cell::new(0));
    let counter = sent_bytes.clone();
    bank.cluster.network.intercept(move |frame| {
        counter.update(|bytes| bytes + frame.bytes.len());
        Fate::Deliver
    });
    bank.hand_over(bank.group(Bob)).await;
    sent_bytes.get()
}

#[test]
fn very_many_small_transactions_leave_little_for_a_handover_to_log() {
    let mut settings = Settings::default();
    settings.shard.max_unspilled_bytes = 100_000;
    tell_with(settings, &["spill-nothing-small"], async |bank| {
        let table = "CREATE TABLE t (tenant bigint, id int, body text, PRIMARY KEY (tenant, id))";
        bank.teller().await.run(table).await.unwrap();
        let mut writers = Vec::new();
        for id in 0..40 {
            let mut work = format!("INSERT INTO t VALUES (bob, {id}, repeat('a', 50000))");
            if id % 2 == 0 {
                work += &format!("; SAVEPOINT s; UPDATE t SET body = '' WHERE id = {id}");
            }
            writers.push(bank.holder(&work).await);
        }
        for some in writers.chunks_mut(20) {
            for writer in some.iter_mut().step_by(4) {
                writer.run("ROLLBACK TO s").await.unwrap();
            }
            let sent_bytes = bytes_to_hand_over(bank).await;
            assert!(sent_bytes < 700_000, "{sent_bytes}");
        }
        for writer in &mut writers {
            writer.run("COMMIT").await.unwrap();
        }
        let counts = "SELECT count(*), count(*) FILTER (WHERE body = '') FROM t";
        assert_eq!(writers[0].run(counts).await.unwrap().integers(), [[40, 10]]);
    });
}

#[test]
fn a_node_with_too_much_to_hand_over_has_spilled_its_journals_and_every_savepoint_is_kept() {
    let mut settings = Settings::default();
    settings.shard.max_unspilled_bytes = 100_000;
    settings.shard.max_note_bytes = 500_000;
    tell_with(
        settings,
        &["keep-every-undo-record-in-memory"],
        async |bank| {
            let table =
                "CREATE TABLE t (tenant bigint, id int, body text, PRIMARY KEY (tenant, id))";
            bank.teller().await.run(table).await.unwrap();
            let mut writers = Vec::new();
            for first in [100, 200, 300, 400] {
                let ids = format!("generate_series({first}, {first} + 19)");
                let own = format!("WHERE id / 100 * 100 = {first}");
                let thrice = format!(
                    "INSERT INTO t SELECT bob, {ids}, repeat('a', 11000); \
                 SAVEPOINT outer_one; UPDATE t SET body = repeat('b', 11000) {own}; \
                 SAVEPOINT inner_one; UPDATE t SET body = 'c' {own}"
                );
                writers.push(bank.holder(&thrice).await);
            }
            let sent_bytes = bytes_to_hand_over(bank).await;
            assert!(sent_bytes < 1_500_000, "{sent_bytes}");
            let ends = [
                "ROLLBACK TO outer_one",
                "ROLLBACK TO inner_one; ROLLBACK TO outer_one",
                "ROLLBACK TO inner_one",
                "RELEASE outer_one; SAVEPOINT s; DELETE FROM t WHERE id >= 400; ROLLBACK TO s",
            ];
            for (writer, end) in writers.iter_mut().zip(ends) {
                writer.run(&format!("{end}; COMMIT")).await.unwrap();
            }
            let counts = "SELECT id / 100, ascii(body), count(*) FROM t GROUP BY 1, 2 ORDER BY 1";
            assert_eq!(
                writers[0].run(counts).await.unwrap().integers(),
                [[1, 97, 20], [2, 97, 20], [3, 98, 20], [4, 99, 20]]
            );
        },
    );
}

#[test]
fn a_spilled_note_on_an_addition_follows_it_when_it_becomes_a_write() {
    let mut settings = Settings::default();
    settings.shard.max_unspilled_bytes = 1;
    tell_with(settings, &["rewind-past-an-addition"], async |bank| {
        let schema = "ALTER TABLE accounts ALTER balance SET (reservable = true); \
                      CREATE TABLE t (tenant bigint, id int, PRIMARY KEY (tenant, id)); \
                      INSERT INTO t SELECT bob, generate_series(1, 100)";
        bank.teller().await.run(schema).await.unwrap();
        let add = "UPDATE accounts SET balance = balance + 1 WHERE id = bob";
        let work = format!(
            "{add}; SAVEPOINT s; {add}; SELECT FROM t FOR SHARE; \
             UPDATE accounts SET balance = 0 WHERE id = bob; ROLLBACK TO s; COMMIT"
        );
        bank.holder(&work).await;
        assert_eq!(bank.balances().await, [100, 101]);
    });
}

#[test]
fn notes_that_were_read_back_for_a_write_that_failed_spill_again() {
    let mut settings = Settings::default();
    settings.shard.max_unspilled_bytes = 100_000;
    tell_with(settings, &[], async |bank| {
        let schema = "ALTER TABLE accounts ALTER balance SET (reservable = true); \
                      CREATE TABLE t (tenant bigint, id int, body text, PRIMARY KEY (tenant, id))";
        bank.teller().await.run(schema).await.unwrap();
        let work = "UPDATE accounts SET balance = balance + 1 WHERE id = bob; \
                    INSERT INTO t SELECT bob, generate_series(1, 100), repeat('a', 11000); \
                    SAVEPOINT outer_one; UPDATE t SET body = ''; SAVEPOINT inner_one";
        let mut writer = bank.holder(work).await;
        let failing = "UPDATE accounts SET balance = 1 / (balance - 101) WHERE id = bob";
        assert_eq!(state(writer.run(failing).await), "22012");
        writer.run("ROLLBACK TO inner_one").await.unwrap();
        let sent_bytes = bytes_to_hand_over(bank).await;
        assert!(sent_bytes < 700_000, "{sent_bytes}");
        writer.run("ROLLBACK TO outer_one; COMMIT").await.unwrap();
        let sum = writer.run("SELECT sum(length(body)) FROM t").await;
        assert_eq!(sum.unwrap().integers(), [[1_100_000]]);
        assert_eq!(bank.balances().await, [100, 101]);
    });
}

#[test]
fn a_rollback_undoes_any_amount_and_memory_holds_little_of_it() {
    tell_catching(&["keep-every-undo-record-in-memory"], async |bank| {
        let table =
            "CREATE TABLE t (tenant bigint, id int, n int, body text, PRIMARY KEY (tenant, id))";
        bank.teller().await.run(table).await.unwrap();
        let fill = "INSERT INTO t SELECT bob, generate_series(1, 200), 0, repeat('x', 20000)";
        let mut writer = bank.holder(fill).await;
        for _ in 0..10 {
            writer
                .run("SAVEPOINT s; UPDATE t SET n = n + 1")
                .await
                .unwrap();
        }
        let sent_bytes = bytes_to_hand_over(bank).await;
        assert!(sent_bytes < 5_000_000, "{sent_bytes}");
        writer.run(&"RELEASE s;".repeat(9)).await.unwrap();
        writer.run("ROLLBACK TO s; COMMIT").await.unwrap();
        let totals = writer.run("SELECT count(*), sum(n) FROM t").await;
        assert_eq!(totals.unwrap().integers(), [[200, 0]]);
    });
}

#[test]
fn a_new_leader_undoes_a_spill_that_was_not_prepared() {
    tell_large(&[], async |bank| {
        let mut writer = spilled_transfer(bank).await;
        bank.kill_leader(Bob).await.start();
        assert_eq!(state(writer.run("COMMIT").await), "40001");
        bank.settled().await;
        assert_eq!(bank.history(Bob).len(), 1);
        assert_eq!(bank.balances().await, [100, 100]);
    });
}

#[test]
fn a_prepared_spill_outlives_every_data_node() {
    tell_large(&[], async |bank| {
        let transfer = bank.prepared_transfer().await;
        let committed = transfer.commit().await;
        transfer.fall_silent();
        bank.cluster.data_nodes.iter().for_each(|node| node.crash());
        bank.cluster.data_nodes.iter().for_each(|node| node.start());
        bank.settled().await;
        assert_eq!(bank.history(Bob).pop(), Some((committed, 110)));
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn a_spill_survives_a_handover() {
    tell_large(&[], async |bank| {
        let mut writer = spilled_transfer(bank).await;
        bank.hand_over(bank.group(Bob)).await;
        writer.add(Bob, 5).await.unwrap();
        writer.run("COMMIT").await.unwrap();
        assert_eq!(bank.balances().await, [90, 115]);
    });
}

#[test]
fn a_late_copy_takes_up_neither_rows_that_are_being_undone_nor_those_committed() {
    tell_large(&["spill-again-after-a-commit"], async |bank| {
        let writer = bank.begin().await;
        let late = writer.write(&[(Bob, 10)]);
        writer.add(Bob, 10).await.unwrap();
        bank.slow_down_disks(100 * MILLISECOND);
        writer.finish(protocol::Outcome::Aborted).await;
        assert!(matches!(
            bank.call(Bob, late).await,
            Err(Refusal::LocksLost)
        ));

        let writer = bank.begin().await;
        let late = writer.write(&[(Alice, 10)]);
        writer.add(Alice, 10).await.unwrap();
        writer.prepare(Alice).await.unwrap();
        let committed = protocol::Outcome::Committed(writer.commit().await);
        writer.finish(committed).await;
        bank.settled().await;
        let refusal = bank.call(Alice, late).await.unwrap_err();
        assert!(matches!(refusal, Refusal::LocksLost | Refusal::TooOld));
    });
}

#[test]
fn what_a_spill_replaced_is_kept_until_the_horizon_passes_its_commit() {
    let mut settings = settings();
    settings.history.retention = Duration::ZERO;
    tell_with(settings, &["sift-under-a-spill"], async |bank| {
        let mut writer = spilled_transfer(bank).await;
        let mut readers = Vec::new();
        for _ in 0..5 {
            bank.sim.sleep(SECOND).await;
            readers.push(bank.repeatable_reader().await);
        }
        writer.run("COMMIT").await.unwrap();
        // As each leaves, the horizon moves up to the next.
        for mut reader in readers {
            bank.sim.sleep(5 * SECOND).await;
            assert_eq!(reader.balances().await, [100, 100]);
        }
        let is_reclaimed = || bank.cluster.check_reclaimed().is_ok();
        bank.sim.wait_until(is_reclaimed).await;
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

/// Has `work` begin on a view in which Bob's row is a spilled deletion. Before the view is read, that
/// is undone, the horizon passes its stamp, and the store is compacted.
fn tell_of_a_view_that_outlives_a_spill(work: impl AsyncFn(&Bank)) {
    let mut settings = settings();
    settings.shard.page_rows = 1000;
    settings.shard.preview_rows = 1;
    settings.history.retention = Duration::ZERO;
    tell_with(settings, &[], async |bank| {
        let (mut writer, leader) = (bank.reader().await, bank.leader(Bob));
        let delete = "DELETE FROM accounts WHERE id = bob";
        writer.run(delete).await.unwrap();
        bank.sim.sleep(SECOND).await;
        let _holds_the_horizon = bank.reader().await;
        leader.delay_offloaded_work(3 * SECOND);
        let undo = async {
            bank.sim.sleep(100 * MILLISECOND).await;
            leader.delay_offloaded_work(Duration::ZERO);
            writer.run("ROLLBACK").await.unwrap();
            bank.sim.sleep(2 * SECOND).await;
            leader.drive().compact();
        };
        zip(work(bank), undo).await;
    });
}

#[test]
fn a_page_that_is_read_while_a_spill_is_undone_and_sifted_misses_no_row() {
    tell_of_a_view_that_outlives_a_spill(async |bank| {
        let count = bank
            .teller()
            .await
            .run("SELECT count(*) FROM accounts")
            .await;
        assert_eq!(count.unwrap().integers(), [[3]]);
    });
}

#[test]
fn a_write_that_previews_a_spill_as_it_is_undone_and_sifted_misses_no_row() {
    tell_of_a_view_that_outlives_a_spill(async |bank| {
        let insert = "INSERT INTO accounts VALUES (bob, 0)";
        assert_eq!(state(bank.reader().await.run(insert).await), "23505");
    });
}

#[test]
fn a_spill_over_versions_newer_than_its_start_hides_none_of_them_from_its_readers() {
    tell_large(&["trust-stamp-order"], async |bank| {
        let mut readers = vec![(bank.repeatable_reader().await, 100)];
        let (mut first, mut second) =
            (bank.holder("SELECT 1").await, bank.holder("SELECT 1").await);
        for balance in [100, 101, 102] {
            readers.push((bank.repeatable_reader().await, balance));
            bank.teller().await.add(Bob, 1).await.unwrap();
        }
        for (writer, balance) in [(&mut second, 103), (&mut first, 113)] {
            writer.add(Bob, 10).await.unwrap();
            readers.push((bank.repeatable_reader().await, balance));
            writer.run("COMMIT").await.unwrap();
        }
        bank.settled().await;
        for (mut reader, balance) in readers {
            assert_eq!(reader.balances().await, [100, balance]);
        }
        assert_eq!(bank.balances().await, [100, 123]);
    });
}

const REPLACE: &str = "DELETE FROM accounts WHERE id = bob; INSERT INTO accounts VALUES (bob, 7)";
const KEY_SHARE: &str = "SELECT balance FROM accounts WHERE id = bob FOR KEY SHARE";

#[test]
fn a_row_that_is_being_replaced_keeps_out_those_who_would_share_its_key() {
    tell_large(&["let-a-write-lose-its-mode"], async |bank| {
        let _replacer = bank.holder(REPLACE).await;
        bank.sim.sleep(SECOND).await;
        let mut sharer = bank.teller().await;
        let at_once = format!("{KEY_SHARE} NOWAIT");
        assert_eq!(state(sharer.run(&at_once).await), "55P03");
    });
}

#[test]
fn but_not_once_its_deletion_has_been_rolled_back() {
    for undone in [REPLACE, "DELETE FROM accounts WHERE id = bob"] {
        tell_large(&[], async |bank| {
            let update = "UPDATE accounts SET balance = 1 WHERE id = bob";
            let work = format!("{update}; SAVEPOINT s; {undone}; ROLLBACK TO s; {update}");
            let _updater = bank.holder(&work).await;
            bank.sim.sleep(SECOND).await;
            let at_once = format!("{KEY_SHARE} NOWAIT");
            bank.teller().await.run(&at_once).await.unwrap();
        });
    }
}

#[test]
fn a_row_that_a_new_leader_finds_prepared_to_be_replaced_keeps_them_out_too() {
    tell_catching(&["let-a-write-lose-its-mode"], async |bank| {
        let (cluster, mut replacer) = (&bank.cluster, bank.holder(REPLACE).await);
        let decide = Passage::Sent(rpc::Method::LogDecisions);
        divert(cluster, &cluster.coordinators[1], decide, Fate::Hold);
        let commit = bank.stalled(50 * MILLISECOND, replacer.run("COMMIT")).await;
        bank.hand_over(bank.group(Bob)).await;
        let mut sharer = bank.teller().await;
        drop(bank.stalled(SECOND / 2, sharer.run(KEY_SHARE)).await);
        cluster.network.release();
        commit.await.unwrap();
    });
}

#[test]
fn a_spilled_update_does_not_hide_that_a_parent_is_newer_than_a_childs_snapshot() {
    tell_large(&[], async |bank| {
        let mut teller = bank.teller().await;
        let table = "CREATE TABLE cards (id int PRIMARY KEY, account bigint REFERENCES accounts)";
        teller.run(table).await.unwrap();
        let mut updater = bank.holder("SELECT").await;
        let mut child = bank.fixed_reader().await;
        teller
            .run("INSERT INTO accounts VALUES (1000, 1)")
            .await
            .unwrap();
        updater
            .run("UPDATE accounts SET balance = 2 WHERE id = 1000")
            .await
            .unwrap();
        bank.sim.sleep(SECOND).await;
        let orphan = child.run("INSERT INTO cards VALUES (1, 1000)").await;
        assert_eq!(state(orphan), "40001");
    });
}

#[test]
fn a_deadlock_through_either_of_two_range_locks_is_broken_in_time() {
    let mut settings = settings();
    settings.shard.max_note_bytes = 1;
    tell_with(settings, &["name-only-one-keeper"], async |bank| {
        let update = |whose| format!("UPDATE accounts SET balance = 0 WHERE id = {whose}");
        let share = "SELECT FROM accounts WHERE id = bob FOR SHARE";
        for place in 0..2 {
            let mut writer = bank.holder(&update("alice")).await;
            let mut sharers = [bank.holder(share).await, bank.holder(share).await];
            let (of_alice, of_bob) = (update("alice"), update("bob"));
            let write = bank.stalled(SECOND, writer.run(&of_bob)).await;
            let closing = bank.within(200 * MILLISECOND, sharers[place].run(&of_alice));
            assert_eq!(state(closing.await), "40P01");
            sharers[1 - place].run("ROLLBACK").await.unwrap();
            write.await.unwrap();
            writer.run("ROLLBACK").await.unwrap();
        }
    });
}

#[test]
fn a_rollback_that_must_spill_first_minds_the_row_at_which_its_statement_failed() {
    let mut settings = Settings::default();
    settings.shard.max_unspilled_bytes = 120_000;
    tell_with(settings, &[], async |bank| {
        let table = "CREATE TABLE t (tenant bigint, id int, body text, PRIMARY KEY (tenant, id))";
        let insert = |id, width| format!("INSERT INTO t VALUES (bob, {id}, repeat('a', {width}))");
        let mut teller = bank.teller().await;
        teller.run(table).await.unwrap();
        teller.run(&insert(1, 0)).await.unwrap();
        let mut writer = bank.holder(&insert(2, 100_000)).await;
        let _crowd = bank.holder(&insert(3, 50_000)).await;
        writer.run("SAVEPOINT s").await.unwrap();
        assert_eq!(state(writer.run(&insert(1, 0)).await), "23505");
        writer.run("ROLLBACK TO s; COMMIT").await.unwrap();
        let ids = teller.run("SELECT id FROM t ORDER BY id").await.unwrap();
        assert_eq!(ids.integers(), [[1], [2]]);
    });
}

#[test]
fn those_who_wait_for_a_spilled_row_do_not_have_it_read_for_each_report() {
    tell_large(&[], async |bank| {
        let mut writer = spilled_transfer(bank).await;
        let mut waiter = bank.holder("SELECT").await;
        let addition = bank.stalled(SECOND / 2, waiter.add(Bob, 1)).await;
        let leader = bank.leader(Bob);
        let before = leader.drive().store_reads();
        bank.sim.sleep(SECOND).await;
        let reads = leader.drive().store_reads() - before;
        assert!(reads < 20, "{reads} reads");
        writer.run("COMMIT").await.unwrap();
        addition.await.unwrap();
    });
}

#[test]
fn a_spilled_row_does_not_hide_that_the_one_beneath_it_is_stale() {
    tell_large(&[], async |bank| {
        let replace = async {
            bank.sim.sleep(SECOND).await;
            bank.holder(REPLACE).await.run("COMMIT").await.unwrap();
            let mut next_replacer = bank.holder(REPLACE).await;
            bank.sim.sleep(3 * SECOND).await;
            next_replacer.run("ROLLBACK").await.unwrap();
        };
        let slow = "SELECT id FROM accounts WHERE id = bob AND (SELECT pg_sleep(2)) IS NOT NULL \
                    AND (SELECT count(*) FROM accounts) > 0 FOR UPDATE";
        let mut locker = bank.holder("SELECT 1").await;
        let (rows, ()) = futures_lite::future::zip(locker.run(slow), replace).await;
        assert_eq!(rows.unwrap().rows.len(), 1);
        assert!(base::probe::has_reached(
            "sql: a statement is run again at a later snapshot"
        ));
    });
}

#[test]
fn a_handover_leaves_out_large_answers_that_have_arrived() {
    tell(async |bank| {
        let table = "CREATE TABLE t (tenant bigint, id int, body text, PRIMARY KEY (tenant, id)); \
                     INSERT INTO t VALUES (bob, 0, repeat('a', 200000))";
        bank.teller().await.run(table).await.unwrap();
        let share = "SELECT id FROM t WHERE tenant = bob AND id = 0 FOR SHARE";
        let mut sharers = Vec::new();
        for _ in 0..20 {
            sharers.push(bank.holder(share).await);
        }
        bank.sim.sleep(2 * SECOND).await;
        let sent_bytes = Rc::new(Cell::new(0));
        let counter = sent_bytes.clone();
        bank.cluster.network.intercept(move |frame| {
            counter.update(|bytes| bytes + frame.bytes.len());
            Fate::Deliver
        });
        bank.hand_over(bank.group(Bob)).await;
        assert!(sent_bytes.get() < 1_000_000, "{sent_bytes:?}");
        for (id, sharer) in (1..).zip(&mut sharers) {
            let insert = format!("INSERT INTO t VALUES (bob, {id}, ''); COMMIT");
            sharer.run(&insert).await.unwrap();
        }
    });
}

#[test]
fn but_not_one_that_was_lost_however_long_ago() {
    let mut settings = Settings::default();
    settings.shard.max_note_bytes = 1;
    tell_with(settings, &[], async |bank| {
        let locker = bank.begin().await;
        let lock = || locker.lock(Bob, Mode::Update);
        let (first, copy) = (lock(), lock());
        let _lost = locker.send(Bob, first).await;
        bank.sim.sleep(2 * SECOND).await;
        bank.hand_over(bank.group(Bob)).await;
        let answer = locker.send(Bob, copy).await;
        assert!(answer.is_ok(), "the repeated write got {answer:?}");
    });
}

const WIDE_BOB: &str = "CREATE TABLE t (tenant bigint PRIMARY KEY, body text); \
                        INSERT INTO t VALUES (bob, repeat('a', 5000))";
const LOCK_WIDE_BOB: &str = "SELECT length(body) FROM t WHERE tenant = bob FOR UPDATE";

#[test]
fn nor_one_that_was_lost_after_an_earlier_one_had_arrived() {
    tell_catching(&["drop-a-later-answer"], async |bank| {
        let (cluster, mut teller) = (&bank.cluster, bank.teller().await);
        teller.run(WIDE_BOB).await.unwrap();
        teller
            .run(&format!("BEGIN; {LOCK_WIDE_BOB}"))
            .await
            .unwrap();
        let answer = Passage::Answered(Method::Write);
        divert(cluster, &cluster.coordinators[0], answer, Fate::Lose);
        let again =
            teller.run("UPDATE t SET body = body || 'b' WHERE tenant = bob RETURNING length(body)");
        let again = bank.stalled(SECOND, again).await;
        cluster.network.release();
        assert_eq!(again.await.unwrap().integers(), [[5001]]);
    });
}

/// The answer for Bob has been dropped by the time that the shard at which the write waits splits.
#[test]
fn a_write_that_is_dealt_again_asks_for_no_answer_that_has_arrived() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        let alice = "INSERT INTO t VALUES (alice, '')";
        teller.run(&format!("{WIDE_BOB}; {alice}")).await.unwrap();
        let lock = "SELECT FROM t WHERE tenant = alice FOR UPDATE";
        let mut holder = bank.holder(lock).await;
        teller.run("BEGIN; SELECT FROM t").await.unwrap();
        let both =
            "UPDATE t SET body = body || 'b' WHERE tenant IN (alice, bob) RETURNING length(body)";
        let both = bank.stalled(SECOND, teller.run(both)).await;
        let (both, ()) = zip(both, async {
            bank.split_off(Alice).await;
            holder.run("COMMIT").await.unwrap();
        })
        .await;
        let mut lengths = both.unwrap().integers();
        lengths.sort();
        assert_eq!(lengths, [[1], [5001]]);
    });
}

#[test]
fn a_late_copy_of_a_write_whose_answer_was_dropped_is_not_made_again() {
    tell(async |bank| {
        let locker = bank.begin().await;
        let lock = || locker.lock(Bob, Mode::Update);
        let (first, copy) = (lock(), lock());
        let wrote = bank.call(Bob, first.clone()).await.unwrap();
        locker.send(Bob, first).await.unwrap();
        let (txns, acks) = (Vec::new(), vec![(copy.caller.txn, wrote.progress)]);
        bank.call(Bob, KeepAlive { txns, acks }).await.unwrap();
        bank.hand_over(bank.group(Bob)).await;
        let answer = locker.send(Bob, copy).await;
        assert!(matches!(answer, Err(Refusal::LocksLost)), "{answer:?}");
        locker.prepare(Bob).await.unwrap();
    });
}
