//! Old versions, tombstones, decisions and dropped tables go, and nobody is told a lie for it.

use std::time::Duration;

use base::{GroupId, Timestamp};
use futures_util::future::join;
use node::Settings;
use protocol::{Outcome, Refusal};
use rpc::Method;
use simhost::Fate;
use storage::Space;

use crate::stage::{
    Alice, Bank, Bob, Carol, MILLISECOND, Passage, SECOND, Teller, divert, state, tap, tell_with,
};

const RETENTION: Duration = SECOND;
const LONGEST_SNAPSHOT: Duration = Duration::from_secs(60);
/// Time enough for whatever is not held to go.
const AGES: Duration = Duration::from_secs(10);

const READ: &str = "SELECT balance FROM accounts WHERE id = alice";
const SCAN: &str = "SELECT sum(balance) FROM accounts";
const WRITE: &str = "UPDATE accounts SET balance = 0 WHERE id = alice";

pub fn tell(bugs: &[&'static str], story: impl AsyncFn(&Bank)) {
    tell_with(short_history(), bugs, story);
}

/// What is prepared stays so, until its shard is told or gives its coordinator up.
pub fn tell_unresolved(bugs: &[&'static str], story: impl AsyncFn(&Bank)) {
    tell(bugs, async |bank| {
        bank.cluster.network.intercept(|frame| {
            let is_question = |it| matches!(it, rpc::Label::Request(Method::AskDecisions, _));
            match frame.from.starts_with("data") && rpc::labels(frame.bytes).any(is_question) {
                true => Fate::Lose,
                false => Fate::Deliver,
            }
        });
        story(bank).await;
    });
}

fn short_history() -> Settings {
    let mut settings = Settings::default();
    settings.history.retention = RETENTION;
    settings.history.longest_snapshot = LONGEST_SNAPSHOT;
    settings
}

impl Bank<'_> {
    pub async fn pay_bob(&self) {
        let mut teller = self.teller().await;
        teller.transfer(&[(Alice, -10), (Bob, 10)]).await.unwrap();
    }

    /// Lets ages pass, and all garbage goes.
    pub async fn pass_ages(&self) {
        let mut teller = self.teller().await;
        let end = self.sim.now() + AGES;
        while self.sim.now() < end {
            // Reads renew leases, so the bounds go on rising.
            teller
                .run("SELECT count(*) FROM missing")
                .await
                .unwrap_err();
            self.sim.sleep(200 * MILLISECOND).await;
        }
        self.compact();
    }

    fn compact(&self) {
        let nodes = self.cluster.data_nodes.iter();
        nodes.for_each(|node| node.drive().compact());
    }

    fn has_sifted(&self, space: Space) -> bool {
        let mut nodes = self.cluster.data_nodes.iter();
        nodes.any(|node| node.drive().sifted().iter().any(|it| it.0 == space))
    }

    pub async fn reader_at(&self, snapshot: Timestamp) -> Teller {
        let mut reader = self.teller().await;
        let import = format!("BEGIN; SET TRANSACTION SNAPSHOT '{snapshot}'");
        reader.run(&import).await.unwrap();
        reader
    }
}

#[test]
fn a_quiet_cluster_lets_go_of_all_its_history_and_then_logs_nothing() {
    tell(&[], async |bank| {
        bank.pay_bob().await;
        let delete = "DELETE FROM accounts WHERE id = carol";
        bank.teller().await.run(delete).await.unwrap();
        bank.settled().await;
        bank.sim.sleep(AGES).await;
        bank.cluster.check_reclaimed().unwrap();

        let applied = || {
            bank.leader(Alice)
                .replica(bank.group(Alice))
                .unwrap()
                .applied
        };
        let before = applied();
        bank.sim.sleep(AGES).await;
        assert_eq!(applied(), before);
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn a_snapshot_in_use_keeps_its_versions_far_beyond_the_retention() {
    tell(&["drop-a-version-by-its-own-age"], async |bank| {
        bank.pass_ages().await;
        let mut auditor = bank.repeatable_reader().await;
        bank.pay_bob().await;
        bank.pass_ages().await;
        for oracle in &*bank.cluster.oracles {
            oracle.crash();
            oracle.revive();
        }
        bank.cluster.caught_up().await;
        bank.pass_ages().await;
        assert_eq!(auditor.balances().await, [100, 100]);

        auditor.run("COMMIT").await.unwrap();
        bank.sim.sleep(AGES).await;
        bank.cluster.check_reclaimed().unwrap();
    });
}

#[test]
fn a_frozen_coordinator_holds_nothing_and_wakes_to_find_its_snapshots_too_old() {
    for statement in [READ, SCAN, WRITE] {
        tell(&["read-below-the-horizon"], async |bank| {
            let mut sleeper = bank.repeatable_reader().await;
            sleeper.balances().await;
            bank.sim.sleep(RETENTION).await;
            bank.cluster.coordinators[1].pause();
            bank.pay_bob().await;
            bank.pass_ages().await;
            assert!(bank.has_sifted(Space::History));
            bank.cluster.coordinators[1].resume();
            assert_eq!(state(sleeper.run(statement).await), "72000");
        });
    }
}

#[test]
fn a_snapshot_that_is_too_old_is_not_told_that_a_dropped_sequence_was_never_drawn_from() {
    tell(&[], async |bank| {
        let mut teller = bank.teller().await;
        teller.run("CREATE SEQUENCE s").await.unwrap();
        teller.run("SELECT setval('s', 500)").await.unwrap();
        let (mut forgotten, position) = (bank.reader().await, "SELECT last_value FROM s");
        forgotten.run(position).await.unwrap();
        teller.run("DROP SEQUENCE s").await.unwrap();
        bank.sim.sleep(LONGEST_SNAPSHOT).await;
        bank.pass_ages().await;
        assert_eq!(state(forgotten.run(position).await), "72000");
    });
}

#[test]
fn a_forgotten_transaction_loses_its_snapshot_and_its_locks_and_a_younger_one_does_not() {
    tell(&[], async |bank| {
        let mut forgotten = bank.reader().await;
        forgotten.run(WRITE).await.unwrap();
        bank.sim.sleep(LONGEST_SNAPSHOT / 2).await;
        let mut younger = bank.repeatable_reader().await;
        bank.sim.sleep(LONGEST_SNAPSHOT / 2).await;
        bank.pass_ages().await;

        bank.pay_bob().await;
        bank.pass_ages().await;
        assert_eq!(state(forgotten.run("COMMIT").await), "72000");
        assert_eq!(younger.balances().await, [100, 100]);
    });
}

#[test]
fn a_page_that_the_horizon_overtakes_while_it_is_being_read_is_refused() {
    tell(&[], async |bank| {
        // A short page is read at once, and nothing can overtake it.
        let more = "INSERT INTO accounts (id, balance) SELECT generate_series(100000, 102000), 0";
        bank.teller().await.run(more).await.unwrap();
        let (reader, leader) = (bank.begin().await, bank.leader(Alice));
        bank.pay_bob().await;
        leader.delay_offloaded_work(AGES / 2);
        let page = bank.call(Alice, reader.scan(Alice));
        let (page, ()) = join(page, bank.pass_ages()).await;
        assert!(matches!(page, Err(Refusal::TooOld)));
    });
}

#[test]
fn a_page_whose_rows_must_be_looked_up_in_history_has_fewer_of_them() {
    let mut settings = Settings::default();
    settings.shard.page_rows = 10;
    tell_with(settings, &[], async |bank| {
        let reader = bank.begin().await;
        let is_cut = async || {
            bank.call(Bob, reader.scan(Bob)).await.unwrap().end != protocol::PageEnd::Finished
        };
        assert!(!is_cut().await);
        let update = "UPDATE accounts SET balance = 0";
        bank.teller().await.run(update).await.unwrap();
        bank.settled().await;
        assert!(is_cut().await);
    });
}

#[test]
fn a_prepare_that_arrives_below_the_cutoff_is_refused() {
    tell_with(Settings::default(), &[], async |bank| {
        let writer = bank.begin_blind().await;
        // Not blind, or the memory of its arrival would refuse the writer before the cutoff could.
        let mut payer = bank.reader().await;
        payer.transfer(&[(Alice, -10), (Bob, 10)]).await.unwrap();
        bank.sim
            .sleep(Settings::default().history.retention / 3)
            .await;
        // It is still above the horizon.
        assert!(bank.call(Bob, writer.read(Bob)).await.is_ok());
        let late = bank.call(Bob, writer.fused(Bob, 10)).await;
        assert!(matches!(late, Err(Refusal::TooOld)), "{late:?}");
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn an_old_snapshot_keeps_no_decisions_and_no_forgotten_ticket_prepares() {
    let bugs = ["keep-decisions-for-old-snapshots", "prepare-an-old-ticket"];
    tell(&bugs, async |bank| {
        let mut dump = bank.repeatable_reader().await;
        let slow = bank.begin().await;
        slow.add(Carol, 10).await.unwrap();
        bank.pay_bob().await;
        let paid = bank.now().await;
        bank.pay_bob().await;
        bank.pass_ages().await;
        assert!(bank.oracle.recorded().await.unwrap().watermark.0 > paid);
        assert!(matches!(slow.prepare(Carol).await, Err(Refusal::LocksLost)));

        // A transaction of any age commits, since it takes its ticket only then.
        assert_eq!(dump.balances().await, [100, 100]);
        dump.run("INSERT INTO accounts VALUES (999, 1); COMMIT")
            .await
            .unwrap();
    });
}

#[test]
fn a_deposed_leader_does_not_take_a_forgotten_commit_for_an_abort() {
    tell_unresolved(&["abort-the-forgotten-unconfirmed"], async |bank| {
        let transfer = bank.prepared_transfer().await;
        transfer.commit().await;
        transfer.fall_silent();
        // It is about to give the coordinator up.
        bank.sim.sleep(1100 * MILLISECOND).await;
        let reader = bank.begin().await;
        let old = bank.depose(bank.group(Bob)).await;
        // It hears of no horizon.
        divert(
            &bank.cluster,
            &old,
            Passage::Sent(Method::GetSafePoint),
            Fate::Lose,
        );
        bank.pass_ages().await;
        assert!(bank.oracle.recorded().await.unwrap().watermark > transfer.ticket());
        old.set_clock_rate(100);
        bank.sim.sleep(250 * MILLISECOND).await;
        assert_eq!(reader.certain_balance(&old, Bob).await, None);
    });
}

#[test]
fn a_decision_is_kept_for_as_long_as_any_shard_has_yet_to_finish() {
    tell_unresolved(&["forget-what-is-still-prepared"], async |bank| {
        let transfer = bank.prepared_transfer().await;
        let committed = Outcome::Committed(transfer.commit().await);
        transfer.tell_node(&bank.leader(Alice), Alice, committed);
        bank.pass_ages().await;
        bank.kill_leader(Alice).await.revive();
        bank.pass_ages().await;
        assert_eq!(bank.balances().await, [90, 110]);

        transfer.fall_silent();
        bank.pass_ages().await;
        bank.sim.sleep(AGES).await;
        bank.cluster.check_reclaimed().unwrap();
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn a_coordinator_that_asks_again_for_a_forgotten_decision_reports_an_unknown_outcome() {
    tell(&["commit-a-forgotten-ticket"], async |bank| {
        let (cluster, mut payer) = (&bank.cluster, bank.reader().await);
        payer.add(Alice, -10).await.unwrap();
        payer.add(Bob, 10).await.unwrap();
        let coordinator = &cluster.coordinators[1];
        let answer = Passage::Answered(Method::LogDecisions);
        divert(cluster, coordinator, answer, Fate::Hold);
        let freeze = async {
            let is_decided = || cluster.network.frames_held() > 0;
            bank.sim.wait_until(is_decided).await;
            coordinator.pause();
            cluster.network.intercept(|_| Fate::Deliver);
            bank.pass_ages().await;
            coordinator.resume();
        };
        let (outcome, ()) = join(payer.run("COMMIT"), freeze).await;
        assert_eq!(state(outcome), "40003");
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn a_reader_whose_question_comes_after_the_oracle_has_forgotten_reads_again() {
    for query in [READ, "SELECT balance FROM accounts WHERE id + 0 = alice"] {
        tell_unresolved(
            &["forgotten-is-undecided", "take-forgotten-for-aborted"],
            async |bank| {
                let transfer = bank.prepared_transfer().await;
                let committed = Outcome::Committed(transfer.commit().await);
                bank.pass_ages().await;
                let (cluster, mut reader) = (&bank.cluster, bank.repeatable_reader().await);
                let question = Passage::Sent(Method::AskDecisions);
                divert(cluster, &cluster.coordinators[1], question, Fate::Hold);
                let forget = async {
                    let has_asked = || cluster.network.frames_held() > 0;
                    bank.sim.wait_until(has_asked).await;
                    transfer.finish(committed).await;
                    bank.sim.sleep(RETENTION / 2).await;
                    bank.compact();
                    cluster.network.intercept(|_| Fate::Deliver);
                    cluster.network.release();
                };
                let (balance, ()) = join(reader.run(query), forget).await;
                assert_eq!(balance.unwrap().integers(), [[90]]);
            },
        );
    }
}

#[test]
fn the_horizon_outlives_a_power_cut_and_travels_with_a_shipped_store() {
    tell(&["read-below-the-horizon"], async |bank| {
        let past = bank.now().await;
        bank.pay_bob().await;
        bank.pass_ages().await;
        let nodes = &bank.cluster.data_nodes;
        nodes.iter().for_each(|node| node.cut_power());
        nodes.iter().for_each(|node| node.revive());
        for node in &**nodes {
            bank.cluster.caught_up().await;
            assert_eq!(state(bank.reader_at(past).await.run(READ).await), "72000");
            assert_eq!(bank.balances().await, [90, 110]);
            node.crash();
            node.drive().wipe();
            node.revive();
        }
    });
}

#[test]
fn a_dropped_tables_rows_go_once_no_snapshot_has_the_table() {
    tell(&[], async |bank| {
        let mut owner = bank.teller().await;
        let undone = "BEGIN; DROP TABLE accounts; ROLLBACK";
        owner.run(undone).await.unwrap();
        bank.pass_ages().await;
        let mut auditor = bank.repeatable_reader().await;
        owner.run("DROP TABLE accounts").await.unwrap();
        bank.pass_ages().await;
        assert_eq!(auditor.balances().await, [100, 100]);

        auditor.run("COMMIT").await.unwrap();
        bank.pass_ages().await;
        assert_eq!([bank.history(Alice), bank.history(Bob)], [[], []]);
    });
}

#[test]
fn a_dropped_table_stops_counting_towards_the_size_of_its_shards() {
    tell(&[], async |bank| {
        let size = async || {
            bank.pass_ages().await;
            let status = bank.cluster.admin().status().await.unwrap();
            status.shards.iter().map(|shard| shard.bytes).sum::<u64>()
        };
        let (before, mut owner) = (size().await, bank.teller().await);
        let create = "CREATE TABLE notes (id int PRIMARY KEY, note text)";
        owner.run(create).await.unwrap();
        let insert = format!("INSERT INTO notes VALUES (1, '{}')", "x".repeat(5000));
        owner.run(&insert).await.unwrap();
        assert!(size().await > before + 5000);
        owner.run("DROP TABLE notes").await.unwrap();
        assert!(size().await < before + 200);
    });
}

#[test]
fn a_new_leader_inherits_an_addition_whose_row_has_gone_with_its_table() {
    tell(&[], async |bank| {
        let addition = bank.prepared_addition(10).await.unwrap();
        bank.teller()
            .await
            .run("DROP TABLE accounts")
            .await
            .unwrap();
        bank.pass_ages().await;
        addition.fall_silent();
        bank.kill_leader(Bob).await.revive();
        assert_eq!(bank.history(Bob), []);
        bank.settled().await;
    });
}

#[test]
fn an_importer_sees_the_rows_and_the_tables_of_its_snapshot() {
    tell(&["import-under-todays-schema"], async |bank| {
        let mut exporter = bank.reader().await;
        let name = exporter.run("SELECT pg_export_snapshot()").await.unwrap();
        bank.pay_bob().await;
        let replace =
            "DROP TABLE accounts; CREATE TABLE accounts (id int PRIMARY KEY, balance int)";
        let mut owner = bank.teller().await;
        owner.run(replace).await.unwrap();
        owner.run(READ).await.unwrap();

        let mut importer = bank
            .reader_at(Timestamp(name.integers()[0][0] as u64))
            .await;
        exporter.run("COMMIT").await.unwrap();
        bank.pass_ages().await;
        assert_eq!(importer.balances().await, [100, 100]);
    });
}

#[test]
fn an_importer_cannot_write_to_a_table_that_was_dropped_before_it_began() {
    tell(&[], async |bank| {
        let past = bank.now().await;
        let replace =
            "DROP TABLE accounts; CREATE TABLE accounts (id int PRIMARY KEY, balance int)";
        bank.teller().await.run(replace).await.unwrap();
        for write in [WRITE, "INSERT INTO accounts VALUES (999, 1)"] {
            let mut importer = bank.reader_at(past).await;
            assert_eq!(importer.balances().await, [100, 100]);
            assert_eq!(state(importer.run(write).await), "40001");
        }
    });
}

#[test]
fn importers_of_one_snapshot_write_apart_and_fail_at_once_on_a_newer_version() {
    tell(&[], async |bank| {
        let past = bank.now().await;
        let (mut one, mut other) = (bank.reader_at(past).await, bank.reader_at(past).await);
        one.add(Alice, -10).await.unwrap();
        other.add(Bob, 10).await.unwrap();
        assert_eq!(one.balances().await, [90, 100]);
        one.run("COMMIT").await.unwrap();
        other.run("ROLLBACK").await.unwrap();
        assert_eq!(bank.balances().await, [90, 100]);

        let (began, whole) = (
            bank.sim.now(),
            format!("SET TRANSACTION SNAPSHOT '{past}'; {WRITE}"),
        );
        assert_eq!(state(one.run(&whole).await), "40001");
        assert!(bank.sim.now() - began < 100 * MILLISECOND);
    });
}

#[test]
fn a_table_tombstone_outlasts_a_shard_that_has_not_heard_of_it_and_then_goes_with_every_replicas_rows()
 {
    tell(&["delete-a-table-tombstone-at-the-horizon"], async |bank| {
        let (cluster, table) = (&bank.cluster, bank.key(Bob).table());
        let (group, absent) = (bank.group(Bob), bank.leader(Bob));
        // Bob's leader goes on leading, but hears of no horizon.
        tap(cluster, &absent, |passages| {
            match passages.contains(&Passage::Sent(Method::GetSafePoint)) {
                true => Fate::Lose,
                false => Fate::Deliver,
            }
        });
        bank.teller()
            .await
            .run("DROP TABLE accounts")
            .await
            .unwrap();
        // History waits for a shard that is not heard from, but not for ever.
        bank.sim.sleep(LONGEST_SNAPSHOT + AGES).await;
        assert!(cluster.has_table_tombstone(table));

        absent.crash();
        cluster.network.release();
        bank.sim.sleep(2 * AGES).await;
        assert!(!cluster.has_table_tombstone(table));
        absent.revive();
        bank.sim.sleep(AGES).await;
        cluster.check_reclaimed().unwrap();
        for holder in cluster.holders(group) {
            let rows = shard::inspect::versions(&*holder.drive().inspect(), group).unwrap();
            assert!(rows.iter().all(|(key, _)| key.table() != table));
        }
    });
}

#[test]
fn a_transaction_that_begins_with_a_spare_timestamp_is_not_too_old() {
    let mut settings = Settings::default();
    settings.history.retention = Duration::ZERO;
    tell_with(settings, &["forget-the-age-of-spares"], async |bank| {
        let (mut teller, mut other) = (bank.teller().await, bank.holder("COMMIT").await);
        // Only a blind transaction begins so. One that is refused is run in order instead.
        tap(&bank.cluster, &bank.cluster.coordinators[0], |seen| {
            assert!(!seen.contains(&Passage::Sent(Method::Write)));
            Fate::Deliver
        });
        for idle_ms in (100..200).step_by(2) {
            teller.transfer(&[(Bob, 0)]).await.unwrap();
            // Another coordinator's commits keep the bounds rising while the spares grow old.
            let end = bank.sim.now() + idle_ms * MILLISECOND;
            while bank.sim.now() < end {
                other.transfer(&[(Alice, 0), (Bob, 0)]).await.unwrap();
            }
        }
    });
}

#[test]
fn a_leap_in_timestamps_ages_no_snapshot() {
    let mut settings = Settings::default();
    settings.history.retention = RETENTION;
    settings.history.longest_snapshot = AGES;
    settings.oracle.window = 4 * AGES;
    tell_with(settings, &["take-a-leap-for-time-gone-by"], async |bank| {
        bank.sim.sleep(SECOND).await;
        let mut reader = bank.fixed_reader().await;
        bank.cluster.leader(GroupId::ORACLE).unwrap().crash();
        bank.pay_bob().await;
        bank.sim.sleep(3 * SECOND).await;
        assert_eq!(reader.balances().await, [100, 100]);
        bank.pass_ages().await;
        assert_eq!(state(reader.run(READ).await), "72000");
    });
}

#[test]
fn a_dropped_tables_rows_are_searched_for_off_the_thread() {
    tell(&["purge-on-the-serving-thread"], async |bank| {
        let mut auditor = bank.repeatable_reader().await;
        bank.teller()
            .await
            .run("DROP TABLE accounts")
            .await
            .unwrap();
        bank.pass_ages().await;
        let nodes = &bank.cluster.data_nodes;
        (nodes.iter()).for_each(|it| it.delay_offloaded_work(2 * AGES));
        auditor.run("COMMIT").await.unwrap();
        bank.pass_ages().await;
        assert_ne!(bank.history(Bob), []);

        (nodes.iter()).for_each(|it| it.delay_offloaded_work(Duration::ZERO));
        bank.pass_ages().await;
        bank.pass_ages().await;
        assert_eq!(bank.history(Bob), []);
    });
}

/// The bounds are the first key after the history. So they are what a snapshot skips, if it is sent
/// again once a compaction has taken the last of that. A replica without them serves any snapshot.
#[test]
fn a_snapshot_that_is_sent_again_after_a_compaction_brings_the_bounds() {
    let mut settings = Settings::default();
    let replica = &mut settings.replica;
    (replica.flush_every_bytes, replica.log_tail_bytes) = (1, 1);
    (replica.snapshot_chunk_bytes, replica.copy_bytes_per_second) = (1, 2000);
    // History waits this long for the successor.
    settings.history.longest_snapshot = 60 * AGES;
    tell_with(settings, &[], async |bank| {
        let (group, leader) = (bank.group(Alice), bank.leader(Alice));
        let (mut nodes, network) = (bank.cluster.data_nodes.iter(), &bank.cluster.network);
        let successor = nodes.find(|it| it.name() == bank.shard(Alice).group.replicas[1]);
        let successor = successor.unwrap();
        let mut sleeper = bank.repeatable_reader().await;
        sleeper.balances().await;
        bank.cluster.coordinators[1].pause();
        network.isolate(successor, [&*leader]);
        bank.pay_bob().await;
        bank.sim.sleep(AGES).await;
        let snapshots = Passage::Sent(Method::Snapshot);
        divert(&bank.cluster, &leader, snapshots, Fate::Lose);
        network.heal();
        bank.sim.sleep(100 * AGES).await;
        network.isolate(successor, [&*leader]);
        bank.sim.sleep(2 * SECOND).await;
        bank.compact();

        // A compaction of the drive's own could take the garbage before it is sent.
        leader.drive().put_off_compaction();
        let leftover = [bank.key(Alice).as_bytes(), &[0; 8]].concat();
        let mut batch = storage::Batch::default();
        batch.put(group, Space::History, &[&leftover], &[&[0; 8]]);
        leader.disk().store.write(&batch).unwrap();
        network.intercept(|_| Fate::Deliver);
        network.heal();
        let copy = || successor.drive().inspect();
        let copied = || copy().get(group, Space::History, &leftover).unwrap();
        bank.sim.wait_for(copied).await;
        network.isolate(successor, [&*leader]);
        bank.sim.sleep(2 * SECOND).await;
        bank.compact();
        network.heal();
        let is_installed = || successor.replica(group).unwrap().waiting.is_none();
        bank.sim.wait_until(is_installed).await;
        let differences = bank.cluster.check_settled();

        // The lead goes to the successor only if its links have all come back from the cuts.
        bank.sim.sleep(3 * SECOND).await;
        bank.cluster.coordinators[1].resume();
        bank.sim.sleep(SECOND / 2).await;
        bank.hand_over(group).await;
        assert_eq!(bank.leader(Alice).name(), successor.name());
        let outcome = sleeper.run(READ).await;
        assert!(outcome.is_err(), "{differences:?}, and so {outcome:?}");
        assert_eq!(state(outcome), "72000");
        differences.unwrap();
    });
}
