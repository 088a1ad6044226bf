//! The stream gives every committed change once and in order, and a hold keeps them for it.

use std::time::Duration;

use base::Timestamp;
use changes::{Change, Filter, Holds, Stream, StreamError};
use coordinator::Coordinator;
use futures_util::future::join_all;
use node::Settings;
use protocol::Router;
use storage::Space;

use crate::history;
use crate::stage::{
    Alice, Bank, Bob, Carol, MILLISECOND, SECOND, balance_in, tell_catching, tell_with,
};

impl Bank<'_> {
    pub fn coordinator(&self) -> Coordinator {
        let (host, node) = (self.cluster.host(), self.cluster.coordinators[0].node());
        let map = node.unwrap().map_feed().unwrap().follow(&host, &self.links);
        let router = Router::new(&host, &self.links, map);
        Coordinator::new(&host, self.oracle.clone(), router)
    }

    fn stream_after(&self, moment: Timestamp) -> Stream {
        Stream::after(self.coordinator().router(), moment, Filter::default())
    }

    /// One that is past all that has committed, so that the shards have tails.
    pub async fn live_stream(&self) -> (Timestamp, Stream) {
        let start = self.now().await;
        let mut stream = self.stream_after(start);
        assert_eq!(self.drain(&mut stream).await, []);
        (start, stream)
    }

    /// Reads as far as the present.
    pub async fn drain(&self, stream: &mut Stream) -> Vec<Change> {
        let (now, mut changes, mut resolved) = (self.now().await, Vec::new(), Timestamp::ZERO);
        while resolved < now {
            let batch = self.within(30 * SECOND, stream.next()).await.unwrap();
            assert!(batch.changes.iter().all(|it| it.commit > resolved));
            changes.extend(batch.changes);
            resolved = batch.resolved;
        }
        assert!(changes.is_sorted_by(|a, b| (a.commit, &a.key) < (b.commit, &b.key)));
        changes
    }

    /// Pays Bob and Carol 1 each, so many times at once.
    async fn pay_both(&self, times: usize) {
        let pay = async |_| {
            let additions = [(Alice, -2), (Bob, 1), (Carol, 1)];
            self.teller().await.transfer(&additions).await.unwrap()
        };
        join_all((0..times).map(pay)).await;
    }

    async fn allow_overdrafts(&self) {
        let sql = "ALTER TABLE accounts DROP CONSTRAINT accounts_balance_check";
        self.teller().await.run(sql).await.unwrap();
    }

    fn check_payments(&self, changes: &[Change], times: i64) {
        let commits = Vec::from_iter(changes.chunk_by(|a, b| a.commit == b.commit));
        assert_eq!(commits.len() as i64, times);
        for (commit, done) in commits.into_iter().zip(0..) {
            for (account, amount) in [(Alice, -2), (Bob, 1), (Carol, 1)] {
                let change = commit
                    .iter()
                    .find(|it| it.key == self.key(account))
                    .unwrap();
                let rows = [&change.before, &change.after];
                let balances = rows.map(|it| balance_in(it.as_ref().unwrap()));
                assert_eq!(balances, [done, done + 1].map(|it| 100 + amount * it));
            }
        }
    }

    fn backlog_keys(&self) -> usize {
        let mut count = 0;
        for node in &*self.cluster.data_nodes {
            for group in self.cluster.groups() {
                let mut visit = |_: &[u8], _: &[u8]| {
                    count += 1;
                    std::ops::ControlFlow::Continue(())
                };
                let store = node.drive().inspect();
                (store.scan(group, Space::Local, &[0], Some(&[1]), &mut visit)).unwrap();
            }
        }
        count
    }
}

#[test]
fn a_live_reader_and_a_late_one_get_the_same_whole_transfers() {
    tell_catching(&["read-only-the-tail"], async |bank| {
        let start = bank.now().await;
        bank.pay_both(10).await;
        let mut stream = bank.stream_after(start);
        let mut changes = bank.drain(&mut stream).await;
        bank.pay_both(10).await;
        changes.extend(bank.drain(&mut stream).await);
        bank.check_payments(&changes, 20);
        assert_eq!(bank.drain(&mut bank.stream_after(start)).await, changes);

        assert!(bank.backlog_keys() > 0);
        bank.sim.sleep(30 * SECOND).await;
        assert_eq!(bank.backlog_keys(), 0);
    });
}

#[test]
fn a_late_reader_catches_up_though_the_disks_have_no_room_to_spare() {
    // A backlog in memory has one change at a time, or several.
    for max_tail_bytes in [100, 4000] {
        let mut settings = Settings::default();
        (settings.shard.max_tail_bytes, settings.shard.page_bytes) = (max_tail_bytes, 100);
        settings.shard.page_rows = 2;
        tell_with(settings, &[], async |bank| {
            let start = bank.now().await;
            bank.pay_both(20).await;
            bank.leave_free(600).await;
            bank.check_payments(&bank.drain(&mut bank.stream_after(start)).await, 20);
            assert_eq!(bank.backlog_keys(), 0);
        });
    }
}

#[test]
fn a_backlog_that_is_being_read_gives_way_when_the_disk_fills() {
    let mut settings = Settings::default();
    settings.shard.page_bytes = 10;
    tell_with(settings, &[], async |bank| {
        let start = bank.now().await;
        bank.pay_both(40).await;
        bank.settled().await;
        let mut stream = bank.stream_after(start);
        let mut changes = Vec::new();
        while changes.is_empty() {
            changes = stream.next().await.unwrap().changes;
        }
        assert!(bank.backlog_keys() > 0);
        bank.leave_free(600).await;
        bank.sim.sleep(30 * SECOND).await;
        assert_eq!(bank.backlog_keys(), 0);
        changes.extend(bank.drain(&mut stream).await);
        bank.check_payments(&changes, 40);
    });
}

#[test]
fn a_reader_that_keeps_up_has_no_shard_walked_even_after_a_failover() {
    tell_catching(&[], async |bank| {
        let (_, mut stream) = bank.live_stream().await;
        bank.pay_both(10).await;
        let drained = bank.within(600 * MILLISECOND, bank.drain(&mut stream));
        bank.check_payments(&drained.await, 10);
        bank.sim.sleep(SECOND).await;
        bank.pay_both(5).await;
        bank.kill_leader(Alice).await;
        assert_eq!(bank.drain(&mut stream).await.len(), 15);
        assert_eq!(bank.backlog_keys(), 0);
    });
}

#[test]
fn a_reader_that_falls_behind_the_tail_misses_nothing() {
    let mut settings = Settings::default();
    (settings.shard.max_tail_bytes, settings.shard.page_bytes) = (700, 10);
    tell_with(settings, &["evict-changes-unnoticed"], async |bank| {
        let (_, mut stream) = bank.live_stream().await;
        for _ in 0..10 {
            bank.pay_both(2).await;
            bank.sim.sleep(300 * MILLISECOND).await;
        }
        bank.check_payments(&bank.drain(&mut stream).await, 20);
    });
}

/// Payments never stop, and the reader takes less of them than come, until it is many tails behind.
/// Each shard's tail holds a few seconds of them, and a page holds two changes.
async fn lag_behind_payments(bank: &Bank<'_>, stream: &mut Stream, rounds: i64) -> Vec<Change> {
    let mut changes = Vec::new();
    for round in 0..rounds {
        bank.pay_both(2).await;
        bank.sim.sleep(250 * MILLISECOND).await;
        if round % 2 == 0 {
            changes.extend(stream.next().await.unwrap().changes);
        }
    }
    changes
}

fn tell_of_a_short_tail(bugs: &[&'static str], story: impl AsyncFn(&Bank)) {
    let mut settings = Settings::default();
    (settings.shard.max_tail_bytes, settings.shard.page_bytes) = (3000, 100);
    tell_with(settings, bugs, async |bank| {
        bank.allow_overdrafts().await;
        story(bank).await;
    });
}

#[test]
fn a_reader_that_slowly_falls_many_tails_behind_has_no_shard_walked() {
    tell_of_a_short_tail(&["drop-a-tails-overflow"], async |bank| {
        let (_, mut stream) = bank.live_stream().await;
        take_reading_costs();
        let mut changes = lag_behind_payments(bank, &mut stream, 200).await;
        changes.extend(bank.drain(&mut stream).await);
        bank.check_payments(&changes, 400);
        assert!(bank.backlog_keys() > 0);
        assert_eq!(take_reading_costs().1, 0);

        bank.sim.sleep(30 * SECOND).await;
        assert_eq!(bank.backlog_keys(), 0);
    });
}

#[test]
fn a_late_reader_has_each_shard_walked_once_though_the_tails_move_on() {
    tell_of_a_short_tail(&["drop-a-tails-overflow"], async |bank| {
        let start = bank.now().await;
        bank.pay_both(40).await;
        take_reading_costs();
        let mut stream = bank.stream_after(start);
        let mut changes = lag_behind_payments(bank, &mut stream, 200).await;
        changes.extend(bank.drain(&mut stream).await);
        bank.check_payments(&changes, 440);
        assert_eq!(
            take_reading_costs().1,
            2,
            "one for each shard that has changed"
        );
    });
}

#[test]
fn a_reader_that_is_behind_the_tail_needs_one_walk_after_a_failover() {
    tell_of_a_short_tail(&["drop-a-tails-overflow"], async |bank| {
        let (_, mut stream) = bank.live_stream().await;
        let mut changes = lag_behind_payments(bank, &mut stream, 60).await;
        take_reading_costs();
        let old = bank.kill_leader(Alice).await;
        changes.extend(lag_behind_payments(bank, &mut stream, 140).await);
        changes.extend(bank.drain(&mut stream).await);
        bank.check_payments(&changes, 400);
        assert_eq!(
            take_reading_costs().1,
            1,
            "after the death of {}",
            old.name()
        );
    });
}

/// A second reader starts at each commit in turn, and so within the blocks that the first has had stored.
#[test]
fn what_a_tail_has_overflowed_is_read_from_any_commit_and_across_a_spill() {
    let mut settings = Settings::default();
    (settings.shard.max_tail_bytes, settings.shard.spill_bytes) = (6000, 700);
    tell_with(settings, &["read-a-block-from-its-start"], async |bank| {
        bank.allow_overdrafts().await;
        let (_, mut stream) = bank.live_stream().await;
        take_reading_costs();
        for round in 0..60 {
            bank.pay_both(2).await;
            if round == 10 {
                let spill = "INSERT INTO accounts SELECT 1000 + n, 0 FROM generate_series(1, 30) n";
                bank.teller().await.run(spill).await.unwrap();
            }
            bank.sim.sleep(250 * MILLISECOND).await;
        }
        let changes = bank.drain(&mut stream).await;
        assert_eq!(changes.len(), 3 * 120 + 30);
        for commit in changes[30..150].iter().step_by(24).map(|it| it.commit) {
            let later = Vec::from_iter(changes.iter().filter(|it| it.commit > commit).cloned());
            assert_eq!(bank.drain(&mut bank.stream_after(commit)).await, later);
        }
        assert_eq!(take_reading_costs().1, 0);
    });
}

#[test]
fn a_stream_goes_on_across_a_split_and_a_failover() {
    tell_catching(&["merge-past-the-slowest-shard"], async |bank| {
        let (_, mut stream) = bank.live_stream().await;
        bank.pay_both(3).await;
        let mut changes = bank.drain(&mut stream).await;
        bank.pay_both(3).await;
        bank.split_off(bank.halves()[1]).await;
        bank.pay_both(3).await;
        bank.kill_leader(Alice).await;
        changes.extend(bank.drain(&mut stream).await);
        bank.check_payments(&changes, 9);
    });
}

#[test]
fn a_spill_comes_at_its_commit_with_its_additions_and_one_that_is_undone_never() {
    let mut settings = Settings::default();
    (settings.shard.spill_bytes, settings.shard.page_rows) = (700, 7);
    tell_with(settings, &["leave-a-spill-out-of-the-tail"], async |bank| {
        let (mut large, mut undone) = (bank.teller().await, bank.teller().await);
        let reservable = "ALTER TABLE accounts ALTER balance SET (reservable = true)";
        large.run(reservable).await.unwrap();
        let (start, mut stream) = bank.live_stream().await;
        let insert = |first| {
            format!(
                "BEGIN; INSERT INTO accounts SELECT {first} + n, 0 FROM generate_series(1, 50) n"
            )
        };
        large.run("BEGIN").await.unwrap();
        large.add(Alice, 1).await.unwrap();
        large.run(&insert(1000)).await.unwrap();
        undone.run(&insert(2000)).await.unwrap();
        bank.teller()
            .await
            .transfer(&[(Bob, -1), (Carol, 1)])
            .await
            .unwrap();
        large.run("COMMIT").await.unwrap();
        large
            .run("DELETE FROM accounts WHERE id = 1001")
            .await
            .unwrap();

        let changes = bank.drain(&mut stream).await;
        let sizes = changes
            .chunk_by(|a, b| a.commit == b.commit)
            .map(<[_]>::len);
        assert_eq!(Vec::from_iter(sizes), [2, 51, 1]);
        bank.kill_leader(Alice).await;
        assert_eq!(bank.drain(&mut bank.stream_after(start)).await, changes);
    });
}

/// Spills are small, and a walk of the table `wide` takes a hundred pages.
fn tell_of_batches(max_tail_bytes: usize, bugs: &[&'static str], story: impl AsyncFn(&Bank)) {
    let mut settings = Settings::default();
    (settings.shard.spill_bytes, settings.shard.page_rows) = (4000, 50);
    settings.shard.max_tail_bytes = max_tail_bytes;
    tell_with(settings, bugs, async |bank| {
        let sql = "CREATE TABLE wide (id bigint, n int, body text, PRIMARY KEY (id, n)); \
                   INSERT INTO wide SELECT alice, generate_series(0, 500000, 100)";
        bank.teller().await.run(sql).await.unwrap();
        story(bank).await;
    });
}

/// Inserts ten rows, from one end of `wide` to the other.
fn batch(number: usize) -> String {
    format!(
        "INSERT INTO wide SELECT alice, generate_series({number}, 500000, 50000), repeat('x', 500)"
    )
}

/// The pages that have been read of spills, and the backlogs that have been sorted, since the last call.
fn take_reading_costs() -> (u64, u64) {
    let reached = base::probe::take_rare_counts();
    (
        reached["shard: a spilled commit is read as changes"],
        reached["shard: changes are sorted into a backlog"],
    )
}

#[test]
fn a_batch_with_scattered_keys_is_read_without_a_walk_of_its_table() {
    tell_of_batches(1 << 20, &[], async |bank| {
        let (mut teller, (_, mut stream)) = (bank.teller().await, bank.live_stream().await);
        take_reading_costs();
        for number in 1..=5 {
            teller.run(&batch(number)).await.unwrap();
        }
        assert_eq!(bank.drain(&mut stream).await.len(), 50);
        let (pages, backlogs) = take_reading_costs();
        assert!(
            (5..=15).contains(&pages) && backlogs == 0,
            "{pages} pages, {backlogs} backlogs"
        );
    });
}

#[test]
fn a_reader_that_is_many_batches_behind_has_the_table_walked_once() {
    tell_of_batches(12_000, &[], async |bank| {
        let (mut teller, (start, _)) = (bank.teller().await, bank.live_stream().await);
        for number in 1..=30 {
            teller.run(&batch(number)).await.unwrap();
            bank.sim.sleep(SECOND).await;
        }
        take_reading_costs();
        assert_eq!(bank.drain(&mut bank.stream_after(start)).await.len(), 300);
        let (pages, backlogs) = take_reading_costs();
        assert!(
            pages < 100 && backlogs == 1,
            "{pages} pages, {backlogs} backlogs"
        );
    });
}

#[test]
fn a_spill_is_whole_though_its_first_keys_came_before_the_tail_or_are_too_many() {
    tell_of_batches(12_000, &["list-the-keys-of-half-a-spill"], async |bank| {
        let mut teller = bank.teller().await;
        teller
            .run(&format!("BEGIN; {}; {}", batch(1), batch(2)))
            .await
            .unwrap();
        let (_, mut stream) = bank.live_stream().await;
        teller.run(&format!("{}; COMMIT", batch(3))).await.unwrap();
        assert_eq!(bank.drain(&mut stream).await.len(), 30);
        teller
            .run(&Vec::from_iter((4..24).map(batch)).join("; "))
            .await
            .unwrap();
        assert_eq!(bank.drain(&mut stream).await.len(), 200);
    });
}

#[test]
#[should_panic(expected = "the shard was walked again and again")]
fn a_late_reader_has_the_shard_walked_once_though_the_disks_have_no_room_to_spare() {
    tell_of_batches(80_000, &[], async |bank| {
        let (mut teller, start) = (bank.teller().await, bank.now().await);
        for number in 1..=90 {
            teller.run(&batch(number)).await.unwrap();
        }
        bank.leave_free(600).await;
        take_reading_costs();
        assert_eq!(bank.drain(&mut bank.stream_after(start)).await.len(), 900);
        let (_, backlogs) = take_reading_costs();
        assert!(
            backlogs <= 3,
            "the shard was walked again and again: {backlogs} times"
        );
    });
}

async fn is_too_old(bank: &Bank<'_>, moment: Timestamp) -> bool {
    bank.pay_both(1).await;
    bank.pass_ages().await;
    bank.stream_after(moment).next().await.err() == Some(StreamError::TooOld)
}

#[test]
fn a_hold_keeps_changes_through_restarts_until_it_advances_or_is_released() {
    history::tell(&["ignore-named-holds"], async |bank| {
        let holds = Holds::new(&bank.coordinator());
        let start = holds.create("a", Vec::new()).await.unwrap().unwrap();
        assert_eq!(holds.create("a", Vec::new()).await.unwrap(), None);
        bank.pay_both(5).await;
        for node in bank.cluster.oracles.iter().chain(&*bank.cluster.data_nodes) {
            node.crash();
            node.start();
        }
        bank.sim.sleep(12 * SECOND).await;
        assert!(!is_too_old(bank, start).await);
        bank.check_payments(&bank.drain(&mut bank.stream_after(start)).await, 6);

        let later = bank.now().await;
        assert!(holds.advance("a", later).await.unwrap());
        assert!(is_too_old(bank, start).await && !is_too_old(bank, later).await);
        assert!(holds.release("a").await.unwrap());
        assert!(is_too_old(bank, later).await);
        assert_eq!(holds.list().await.unwrap(), []);
    });
}

#[test]
fn an_abandoned_hold_lapses_with_age_or_as_a_disk_fills() {
    history::tell(&[], async |bank| {
        let holds = Holds::new(&bank.coordinator());
        let old = holds.create("old", Vec::new()).await.unwrap().unwrap();
        bank.sim.sleep(Duration::from_secs(60)).await;
        assert!(is_too_old(bank, old).await);
        let nodes = bank.cluster.admin().status().await.unwrap().nodes;
        let warnings = Vec::from_iter(nodes.iter().flat_map(|it| &it.warnings));
        assert!(matches!(&warnings[..], [only] if only.text.contains("\"old\"")));

        let expiring = |hold: &mut changes::Hold| hold.expires = Some(hold.position + 15 * SECOND);
        let brief = holds.create_with("brief", expiring).await.unwrap().unwrap();
        assert!(!is_too_old(bank, brief).await && is_too_old(bank, brief).await);
        assert_eq!(holds.list().await.unwrap().len(), 1);

        let young = holds.create("young", Vec::new()).await.unwrap().unwrap();
        assert!(!is_too_old(bank, young).await);
        bank.cluster.data_nodes[0].drive().fill_up_to(1 << 30);
        assert!(is_too_old(bank, young).await);
    });
}
