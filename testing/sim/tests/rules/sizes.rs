//! Whatever a client makes large is split to fit in a frame, or refused. Frames are 64 KiB here, so
//! a row may have 16 KiB and a log command 48 KiB.

use std::cell::Cell;
use std::rc::Rc;

use base::{Limits, probe};
use futures_util::future::{join, join_all};
use node::Settings;
use rpc::{Label, Method};
use simhost::{Fate, Sim};

use crate::stage::*;

/// All of a table's rows share their first column, and so a shard, with Bob.
const TABLES: &str = "
    CREATE TABLE wide (tenant bigint, id int, body text, PRIMARY KEY (tenant, id));
    CREATE TABLE urls (tenant bigint, url text, PRIMARY KEY (tenant, url))";
const FILL: &str =
    "INSERT INTO wide SELECT bob, g, repeat('a', 10000) FROM generate_series(1, 12) g";

fn tell_small(bugs: &[&'static str], story: impl AsyncFn(&Bank, &mut Teller)) {
    tell_small_with(Settings::default(), bugs, story);
}

fn tell_small_with(
    settings: Settings,
    bugs: &[&'static str],
    story: impl AsyncFn(&Bank, &mut Teller),
) {
    prove(bugs, |bug| run_small(settings.clone(), bug, &story));
}

fn run_small(
    mut settings: Settings,
    bug: Option<&'static str>,
    story: impl AsyncFn(&Bank, &mut Teller),
) {
    settings.replica.max_entry_bytes = 1000;
    settings.replica.snapshot_chunk_bytes = 1000;
    settings.shard.spill_bytes = 2000;
    settings.shard.page_bytes = 1000;
    let sim = Sim::new(0);
    sim.network().set_limits(Limits {
        frame_bytes: 64 << 10,
        piece_bytes: 2000,
        ..Limits::default()
    });
    probe::plant(None);
    sim.run(async {
        let bank = Bank::open(&sim, settings).await;
        let mut teller = bank.teller().await;
        teller.run(TABLES).await.unwrap();
        probe::plant(bug);
        story(&bank, &mut teller).await;
    });
}

async fn count(teller: &mut Teller, rows: &str) -> i64 {
    let counted = teller.run(&format!("SELECT count(*) FROM {rows}")).await;
    counted.unwrap().integers()[0][0]
}

#[test]
fn a_rollback_of_wide_rows_takes_many_commands() {
    for changes in [
        "UPDATE wide SET body = repeat('b', 10000)",
        "UPDATE wide SET body = ''; UPDATE wide SET body = 'b'",
        "DELETE FROM wide",
    ] {
        tell_small(&[], async |_, teller| {
            let undone = format!("BEGIN; {FILL}; SAVEPOINT s; {changes}; ROLLBACK TO s; COMMIT");
            teller.run(&undone).await.unwrap();
            assert_eq!(count(teller, "wide WHERE left(body, 1) = 'a'").await, 12);
        });
    }
}

/// Their undo records are small, but each row that is put back is logged with the one that it replaces.
#[test]
fn so_does_a_rollback_of_rows_that_have_become_wide() {
    tell_small(&["rewind-without-bound"], async |_, teller| {
        let narrow = "INSERT INTO wide SELECT bob, g, 'a' FROM generate_series(1, 12) g";
        let widen = "UPDATE wide SET body = repeat('b', 10000)";
        let undone = format!("BEGIN; {narrow}; SAVEPOINT s; {widen}; ROLLBACK TO s; COMMIT");
        teller.run(&undone).await.unwrap();
        assert_eq!(count(teller, "wide WHERE body = 'a'").await, 12);
    });
}

#[test]
fn a_commit_with_locks_on_long_keys_logs_range_locks() {
    tell_small(&["log-every-row-lock"], async |_, teller| {
        let fill =
            "INSERT INTO urls SELECT bob, rpad(g::text, 1000, 'x') FROM generate_series(1, 60) g";
        teller.run(fill).await.unwrap();
        let locking =
            "BEGIN; SELECT FROM urls FOR UPDATE; INSERT INTO urls VALUES (bob, ''); COMMIT";
        teller.run(locking).await.unwrap();
        assert_eq!(count(teller, "urls").await, 61);
    });
}

#[test]
fn keys_that_differ_only_far_along_are_spilled_locked_and_undone() {
    tell_small(&[], async |bank, teller| {
        let url = |n: &str| format!("repeat('x', 1000) || {n}");
        let fill = format!(
            "INSERT INTO urls SELECT bob, {} FROM generate_series(1, 60) g",
            url("g")
        );
        teller.run(&format!("BEGIN; {fill}")).await.unwrap();
        let mut rival = bank.teller().await;
        let duplicate = format!("INSERT INTO urls VALUES (bob, {})", url("9"));
        let duplicate = bank.stalled(SECOND / 2, rival.run(&duplicate)).await;
        teller.run("ROLLBACK").await.unwrap();
        duplicate.await.unwrap();
        bank.settled().await;
        assert_eq!(count(teller, "urls").await, 1);
    });
}

#[test]
fn wide_rows_that_a_write_brings_back_come_in_many_replies() {
    tell_small(&["skip-what-a-shard-left"], async |_, teller| {
        teller.run(FILL).await.unwrap();
        let ids = Vec::from_iter((1..=12).map(|id| vec![id]));
        for write in [
            "SELECT id FROM wide ORDER BY id FOR UPDATE",
            "UPDATE wide SET body = body || 'b' RETURNING id",
            "DELETE FROM wide WHERE right(body, 2) = 'ab' RETURNING id",
        ] {
            assert_eq!(teller.run(write).await.unwrap().integers(), ids);
        }
    });
}

#[test]
fn what_cannot_be_split_is_refused_at_once() {
    tell_small(&[], async |bank, teller| {
        teller.run(FILL).await.unwrap();
        let long = "x".repeat(70_000);
        for statement in [
            "UPDATE wide SET body = body || body".to_owned(),
            "INSERT INTO wide VALUES (bob, 0, repeat('x', 70000))".to_owned(),
            format!("SELECT count(*) FROM wide WHERE body = '{long}'"),
            format!("SELECT * FROM urls WHERE tenant = bob AND url = '{long}'"),
            format!("UPDATE wide SET body = left('{long}', id)"),
        ] {
            let refusal = bank.promptly(teller.run(&statement)).await;
            assert_eq!(state(refusal), "54000", "{statement:.50}");
        }
        assert_eq!(count(teller, "wide WHERE length(body) = 10000").await, 12);
    });
}

#[test]
fn additions_that_ripen_together_are_folded_in_many_rounds() {
    // A timestamp that is resolved meanwhile lets the first ones ripen early.
    for delay_ms in [0, 80, 160] {
        tell_small(&[], async |bank, _| {
            bank.sim.sleep(delay_ms * MILLISECOND).await;
            let undecided = bank.prepared_addition(0).await.unwrap();
            let mut tellers = join_all((0..100).map(|_| bank.teller())).await;
            let transfers = tellers.iter_mut().map(|it| it.transfer(&[(Bob, 1)]));
            assert!(join_all(transfers).await.iter().all(Result::is_ok));
            undecided.finish(protocol::Outcome::Aborted).await;
            bank.settled().await;
            assert_eq!(bank.history(Bob).last().unwrap().1, 200);
        });
    }
    assert!(probe::take_rare_counts()["shard: folds fill a round"] > 0);
}

#[test]
fn a_split_waits_for_a_transaction_that_is_too_large_to_hand_over() {
    tell_small(
        &["split-without-a-large-transaction"],
        async |bank, teller| {
            let fill = "INSERT INTO urls \
                        SELECT bob, rpad(g::text, 1000, 'x') FROM generate_series(1, 60) g";
            teller.run(fill).await.unwrap();
            let large = "BEGIN; SELECT FROM urls FOR UPDATE";
            teller.run(large).await.unwrap();
            let commit = async {
                bank.sim.sleep(10 * SECOND).await;
                let mut rival = bank.teller().await;
                let locking = rival.run("SELECT FROM urls FOR SHARE NOWAIT").await;
                assert_eq!(state(locking), "55P03");
                teller.run("DELETE FROM urls; COMMIT").await.unwrap();
            };
            join(bank.split_off(bank.halves()[1]), commit).await;
            assert_eq!(count(teller, "urls").await, 0);
        },
    );
}

#[test]
fn but_not_for_one_that_has_much_to_undo_and_a_cursor_on_it() {
    let mut settings = Settings::default();
    settings.shard.lot_bytes = 2000;
    tell_small_with(settings, &[], async |bank, teller| {
        let declare = "DECLARE c CURSOR FOR SELECT sum(length(body)) FROM wide";
        let fills = [FILL.to_owned(), FILL.replace("bob", "carol")];
        let large = format!("BEGIN; {}; {declare}; SAVEPOINT s", fills.join(";"));
        teller.run(&large).await.unwrap();
        teller.run("UPDATE wide SET body = ''").await.unwrap();
        bank.split_off(bank.halves()[1]).await;
        assert_eq!(teller.run("FETCH c").await.unwrap().integers(), [[240_000]]);
        teller.run("ROLLBACK TO s; COMMIT").await.unwrap();
        assert_eq!(count(teller, "wide WHERE body <> ''").await, 24);
    });
}

#[test]
fn wide_rows_leave_the_log_to_others_for_most_of_the_time() {
    tell_small(&["never-rest-the-lane"], async |bank, _| {
        let (sync, mut writers) = (20 * MILLISECOND, Vec::new());
        for _ in 0..8 {
            writers.push(bank.holder("SELECT count(*) FROM wide").await);
        }
        bank.slow_down_disks(sync);
        let inserts = writers.iter_mut().zip(0..).map(async |(writer, id)| {
            let insert = format!("INSERT INTO wide VALUES (bob, {id}, repeat('a', 10000))");
            writer.run(&insert).await.unwrap();
        });
        // The last waits for seven syncs, and seven rests of two.
        bank.stalled(20 * sync, join_all(inserts)).await.await;
    });
}

const WIDEN: &str = "UPDATE wide SET body = repeat('b', 15000) WHERE tenant = bob AND id = 1";

/// Has a writer's [`WIDEN`] get halfway through the log, where a sync takes 20 ms.
async fn halfway<'a>(
    bank: &'a Bank<'_>,
    writer: &'a mut Teller,
) -> impl Future<Output = Result<(), String>> + use<'a> {
    writer.run(FILL).await.unwrap();
    bank.settled().await;
    bank.sim.sleep(SECOND).await;
    bank.slow_down_disks(20 * MILLISECOND);
    writer.run("BEGIN").await.unwrap();
    let widen = async {
        for sql in [WIDEN, "COMMIT"] {
            writer.run(sql).await.map_err(|it| state(Err(it)))?;
        }
        Ok(())
    };
    bank.stalled(250 * MILLISECOND, widen).await
}

#[test]
fn a_transfer_goes_between_the_pieces_of_a_very_wide_row() {
    tell_small(&["log-a-wide-command-whole"], async |bank, teller| {
        let mut writer = bank.teller().await;
        let widening = halfway(bank, &mut writer).await;
        let transfer = teller.transfer(&[(Bob, 1)]);
        bank.within(150 * MILLISECOND, transfer).await.unwrap();
        widening.await.unwrap();
        assert_eq!(count(teller, "wide WHERE length(body) = 15000").await, 1);
    });
}

#[test]
fn a_replica_that_restarts_among_the_pieces_of_a_row_still_gets_all_of_it() {
    let mut settings = Settings::default();
    settings.replica.flush_every_bytes = 1;
    tell_small_with(settings, &["save-among-pieces"], async |bank, teller| {
        let mut writer = bank.teller().await;
        let widening = halfway(bank, &mut writer).await;
        let leader = bank.leader(Bob);
        let mut nodes = bank.cluster.data_nodes.iter();
        let follower = nodes.find(|it| it.name() != leader.name()).unwrap();
        follower.crash();
        follower.start();
        widening.await.unwrap();
        bank.within(20 * SECOND, bank.cluster.caught_up()).await;
        bank.settled().await;
        assert_eq!(count(teller, "wide WHERE length(body) = 15000").await, 1);
    });
}

#[test]
fn a_leader_among_the_pieces_of_a_row_sends_a_snapshot_to_the_one_follower_that_it_has_left() {
    let mut settings = Settings::default();
    settings.replica.flush_every_bytes = 1;
    settings.replica.log_tail_bytes = 100;
    let bugs = ["ship-nothing-among-pieces", "save-among-pieces"];
    // Any one crash may by chance leave no piece to the snapshot.
    prove(&bugs, |bug| {
        // A follower that has been demoted takes an election to return, and the new leader is among no pieces.
        // So may one whose link was cut, and is slow to reconnect. One that only lost frames is heard at once.
        let ways = [
            (60 * SECOND, false),
            (60 * SECOND, true),
            (settings.replica.demote_after, true),
        ];
        let crashes = (50..=250).rev().step_by(4);
        for (crash_ms, (demote_after, is_cut)) in crashes.flat_map(|ms| ways.map(|it| (ms, it))) {
            let mut settings = settings.clone();
            settings.replica.demote_after = demote_after;
            run_small(settings, bug, async |bank, teller| {
                let (mut writer, leader) = (bank.teller().await, bank.leader(Bob));
                let mut followers = bank.cluster.holders(bank.group(Bob));
                followers.retain(|it| it.name() != leader.name());
                // A snapshot that had begun would be resumed, and none made among the pieces.
                bank.sim.sleep(SECOND).await;
                bank.cluster.caught_up().await;
                let (network, away) = (&bank.cluster.network, followers[0].name().to_owned());
                match is_cut {
                    true => network.isolate(&followers[0], [&*leader, &*followers[1]]),
                    false => network.intercept(move |frame| lose_among_data_nodes(&away, frame)),
                }
                bank.sim.sleep(3 * SECOND).await;
                writer.run(FILL).await.unwrap();
                bank.sim.sleep(3 * SECOND).await;
                bank.slow_down_disks(20 * MILLISECOND);
                writer.run("BEGIN").await.unwrap();
                let widening = bank
                    .stalled(crash_ms * MILLISECOND, writer.run(WIDEN))
                    .await;
                followers[1].crash();
                network.heal();
                network.release();
                let _either_way = bank.within(20 * SECOND, widening).await;
                writer.run("COMMIT").await.unwrap();
                let again = WIDEN.replace("'b'", "'c'");
                bank.within(20 * SECOND, teller.run(&again)).await.unwrap();
                followers[1].start();
                bank.within(20 * SECOND, bank.cluster.caught_up()).await;
                assert_eq!(count(teller, "wide WHERE left(body, 1) = 'c'").await, 1);
            });
        }
    });
}

fn lose_among_data_nodes(away: &str, frame: &simhost::Frame<'_>) -> simhost::Fate {
    let ends = [frame.from, frame.to];
    match ends.contains(&away) && ends.iter().all(|it| it.starts_with("data")) {
        true => simhost::Fate::Lose,
        false => simhost::Fate::Deliver,
    }
}

#[test]
fn the_pieces_of_a_row_whose_leader_died_are_no_part_of_the_next() {
    tell_small(&["keep-an-earlier-leaders-pieces"], async |bank, teller| {
        let mut writer = bank.teller().await;
        let widening = halfway(bank, &mut writer).await;
        bank.kill_leader(Bob).await;
        let _either_way = widening.await;
        let again = WIDEN.replace("'b'", "'c'");
        bank.within(20 * SECOND, teller.run(&again)).await.unwrap();
        assert_eq!(count(teller, "wide WHERE left(body, 1) = 'c'").await, 1);
    });
}

#[test]
fn a_wide_row_outlasts_a_handover_among_its_pieces() {
    tell_small(&[], async |bank, teller| {
        let mut writer = bank.teller().await;
        let widening = halfway(bank, &mut writer).await;
        let (widened, _) = join(widening, bank.hand_over(bank.group(Bob))).await;
        widened.unwrap();
        assert_eq!(count(teller, "wide WHERE length(body) = 15000").await, 1);
    });
}

#[test]
fn a_wide_row_that_is_cancelled_among_its_pieces_leaves_none() {
    tell_small(&[], async |bank, teller| {
        teller.run(FILL).await.unwrap();
        bank.sim.sleep(SECOND).await;
        bank.slow_down_disks(20 * MILLISECOND);
        let begin = "BEGIN; SAVEPOINT s; SET statement_timeout = 250";
        teller.run(begin).await.unwrap();
        assert_eq!(state(teller.run(WIDEN).await), "57014");
        teller.run("ROLLBACK TO s").await.unwrap();
        teller.run(&WIDEN.replace("'b'", "'c'")).await.unwrap();
        teller.run("COMMIT").await.unwrap();
        assert_eq!(count(teller, "wide WHERE left(body, 1) = 'c'").await, 1);
        let given_up = "shard: a wide command is given up among its pieces";
        assert_eq!(probe::take_rare_counts()[given_up], 1);
    });
}

#[test]
fn a_transfer_does_not_wait_for_a_crowd_of_large_transactions_to_prepare() {
    let mut settings = Settings::default();
    settings.replica.max_entry_bytes = 1000;
    settings.replica.max_unapplied_bytes = 50_000;
    prove(&["prepare-large-transactions-at-once"], |bug| {
        let sim = Sim::new(0);
        sim.network().set_limits(Limits {
            frame_bytes: 1 << 20,
            ..Limits::default()
        });
        sim.run(async {
            let (bank, mut writers) = (Bank::open(&sim, settings.clone()).await, Vec::new());
            let mut teller = bank.teller().await;
            teller.run(TABLES).await.unwrap();
            probe::plant(bug);
            for id in 0..30 {
                let insert = format!("INSERT INTO wide VALUES (bob, {id}, repeat('a', 70000))");
                writers.push(bank.holder(&insert).await);
            }
            let sync = 20 * MILLISECOND;
            bank.slow_down_disks(sync);
            let commits = join_all(writers.iter_mut().map(|it| it.run("COMMIT")));
            let commits = bank.stalled(sync, commits).await;
            let transfer = teller.transfer(&[(Bob, 1)]);
            bank.within(10 * sync, transfer).await.unwrap();
            assert!(commits.await.iter().all(Result::is_ok));
        });
    });
}

#[test]
fn a_large_selection_goes_to_one_shard_at_a_time() {
    tell_small(&["send-large-scans-at-once"], async |bank, teller| {
        assert_eq!(count(teller, "wide").await, 0);
        let sent = Rc::new(Cell::new(0));
        let counter = sent.clone();
        bank.cluster.network.intercept(move |frame| {
            let is_scan = |it: &Label| matches!(it, Label::Request(Method::Scan, _));
            if frame.bytes.len() < 5000 {
                return Fate::Deliver;
            }
            counter.update(|count| count + rpc::labels(frame.bytes).filter(is_scan).count());
            Fate::Lose
        });
        let scan = format!("SELECT id FROM wide WHERE body = '{}'", "x".repeat(5000));
        let _unanswered = bank.stalled(50 * MILLISECOND, teller.run(&scan)).await;
        assert_eq!(sent.get(), 1);
    });
}

#[test]
fn a_handover_passes_on_more_than_fits_in_a_frame() {
    tell_small(&[], async |bank, teller| {
        teller.run(FILL).await.unwrap();
        let twice = "UPDATE wide SET body = repeat('b', 10000); SAVEPOINT s; DELETE FROM wide";
        let mut writer = bank.holder(twice).await;
        bank.sim.sleep(SECOND / 2).await;
        bank.hand_over(bank.group(Bob)).await;
        writer.run("ROLLBACK TO s; COMMIT").await.unwrap();
        assert_eq!(count(teller, "wide WHERE left(body, 1) = 'b'").await, 12);
    });
}
