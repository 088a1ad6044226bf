//! The rows that the oracle carries for shards, as its client sees them. The story plays the shards.

use base::{GroupId, Slot, SlotRange, Timestamp};
use bytes::Bytes;
use node::Settings;
use oracle::{
    Carried, CarriedCommit, Client, Decision, NoTakeover, Outcome, Position, Tenure, Verdict,
};

use crate::oracle_log::{client, primary, stored, timestamp_in};
use crate::stage::{Bank, MILLISECOND, SECOND, tell_with};

/// Younger than any shard of the bank's.
const PARENT: GroupId = GroupId(1000);
const CHILD: GroupId = GroupId(1001);
const LOWER: SlotRange = SlotRange {
    first: Slot(0),
    last: Slot(99),
};
const UPPER: SlotRange = SlotRange {
    first: Slot(100),
    last: Slot(u32::MAX),
};

pub fn carrying() -> Settings {
    let mut settings = Settings::default();
    settings.oracle.carried_bytes_per_second = oracle::CARRIED_BYTES_PER_SECOND;
    // The bank's own shards then say nothing of these slots.
    settings.shard.resolve_every = 3600 * SECOND;
    settings
}

pub fn tenure(shard: GroupId, (term, index): (u64, u64), slots: SlotRange) -> Tenure {
    let position = Position::new(term, index);
    Tenure {
        shard,
        position,
        slots,
    }
}

pub async fn decision(oracle: &Client, parts: &[(Tenure, &[u8])]) -> Decision {
    let part = |&(tenure, rows): &(Tenure, &[u8])| Carried {
        tenure,
        rows: Bytes::copy_from_slice(rows),
    };
    Decision {
        carried: parts.iter().map(part).collect(),
        ..Decision::new(oracle.ticket().await.unwrap())
    }
}

async fn offer(oracle: &Client, tenure: Tenure, rows: &[u8]) -> Verdict {
    oracle
        .decide(decision(oracle, &[(tenure, rows)]).await)
        .await
        .unwrap()
}

async fn take_over(oracle: &Client, tenure: Tenure) -> Vec<Bytes> {
    let commits = oracle.take_over(tenure, Timestamp::ZERO).await.unwrap();
    commits.into_iter().map(|it| it.rows).collect()
}

async fn restart_oracles(bank: &Bank<'_>) {
    // Long enough for each to save its state.
    bank.sim.sleep(SECOND).await;
    for oracle in bank.cluster.oracles.iter() {
        oracle.crash();
        oracle.start();
    }
    // Replicas can agree before they have elected a primary.
    bank.now().await;
    bank.settled().await;
}

fn held_bytes(bank: &Bank) -> Vec<u64> {
    let held = |it: &sim::Member| it.node().unwrap().carried().unwrap().held_bytes;
    bank.cluster.oracles.iter().map(held).collect()
}

#[test]
fn a_takeover_gets_every_earlier_leaders_rows_and_lets_no_more_commit() {
    tell_with(carrying(), &["carry-past-a-takeover"], async |bank| {
        let oracle = &client(bank);
        let [old, new] = [(1, 5), (2, 9)].map(|it| tenure(PARENT, it, SlotRange::ALL));
        assert_eq!(offer(oracle, old, b"early").await, Verdict::Declined);
        take_over(oracle, old).await;
        let first = decision(oracle, &[(old, b"first")]).await;
        let at = timestamp_in(oracle.decide(first.clone()).await.unwrap());
        let (ticket, slots, rows) = (first.ticket, old.slots, Bytes::from("first"));
        let commit = CarriedCommit {
            ticket,
            at,
            slots,
            rows,
        };
        assert_eq!(
            oracle.take_over(new, Timestamp::ZERO).await,
            Ok(vec![commit])
        );
        assert_eq!(oracle.take_over(new, at).await, Ok(Vec::new()));

        // A late copy of a request finds its record. A declined one may ask again under its ticket.
        assert_eq!(timestamp_in(oracle.decide(first).await.unwrap()), at);
        let late = decision(oracle, &[(old, b"late")]).await;
        assert_eq!(oracle.decide(late.clone()).await, Ok(Verdict::Declined));
        timestamp_in(oracle.decide(Decision::new(late.ticket)).await.unwrap());
        assert_eq!(take_over(oracle, new).await, ["first"]);
    });
}

#[test]
fn a_batch_keeps_only_the_rows_of_its_commits_each_with_its_own_slots() {
    tell_with(carrying(), &[], async |bank| {
        let oracle = &client(bank);
        let [lower, upper] =
            [(PARENT, LOWER), (CHILD, UPPER)].map(|(it, slots)| tenure(it, (2, 1), slots));
        take_over(oracle, lower).await;
        take_over(oracle, upper).await;
        let deposed = tenure(CHILD, (1, 1), UPPER);
        let batch = [
            decision(oracle, &[(lower, b"a"), (upper, b"bb")]).await,
            decision(oracle, &[(lower, b"declined"), (deposed, b"too")]).await,
            decision(oracle, &[]).await,
            decision(oracle, &[(lower, b"aborted")]).await,
            decision(oracle, &[(upper, b"ccc"), (lower, b"")]).await,
        ];
        assert_eq!(oracle.abort(batch[3].ticket).await, Ok(Outcome::Aborted));
        let mut are_committed = Vec::new();
        for call in batch.map(|it| oracle.decide(it)) {
            are_committed.push(matches!(
                call.await,
                Ok(Verdict::Decided(Outcome::Committed(_)))
            ));
        }
        assert_eq!(are_committed, [true, false, true, false, true]);
        assert_eq!(take_over(oracle, lower).await, ["a"]);
        assert_eq!(take_over(oracle, upper).await, ["bb", "ccc"]);
    });
}

#[test]
fn a_takeover_waits_for_the_commits_that_were_appended_before_it() {
    tell_with(
        carrying(),
        &["answer-a-takeover-before-it-commits"],
        async |bank| {
            let oracle = &client(bank);
            let [old, new] = [(1, 5), (2, 9)].map(|it| tenure(PARENT, it, SlotRange::ALL));
            take_over(oracle, old).await;
            let (decision, sync) = (decision(oracle, &[(old, b"slow")]).await, 100 * MILLISECOND);
            (bank.cluster.oracles.iter()).for_each(|it| it.drive().set_latency(sync..=sync));
            let decided = bank.stalled(5 * MILLISECOND, oracle.decide(decision)).await;
            assert_eq!(take_over(oracle, new).await, ["slow"]);
            timestamp_in(decided.await.unwrap());
        },
    );
}

#[test]
fn a_slow_leader_is_not_told_that_rows_which_its_successor_has_logged_never_were() {
    tell_with(
        carrying(),
        &["answer-a-superseded-takeover"],
        async |bank| {
            let oracle = &client(bank);
            let [first, slow, last] = [1, 2, 3].map(|it| tenure(PARENT, (it, it), SlotRange::ALL));
            take_over(oracle, first).await;
            let at = timestamp_in(offer(oracle, first, b"row").await);
            take_over(oracle, last).await;
            oracle.report_logged(last, at).await.unwrap();
            assert_eq!(
                oracle.take_over(slow, Timestamp::ZERO).await,
                Err(NoTakeover::Superseded)
            );
            timestamp_in(offer(oracle, last, b"row").await);
        },
    );
}

#[test]
fn a_parents_rows_are_kept_until_both_halves_have_logged_them() {
    tell_with(carrying(), &["drop-rows-for-half-a-split"], async |bank| {
        let oracle = &client(bank);
        let whole = tenure(PARENT, (7, 5), SlotRange::ALL);
        let (parent, child) = (tenure(PARENT, (7, 9), LOWER), tenure(CHILD, (1, 1), UPPER));
        take_over(oracle, whole).await;
        let at = timestamp_in(offer(oracle, whole, b"both").await);
        oracle.report_logged(parent, at).await.unwrap();
        assert_eq!(take_over(oracle, child).await, ["both"]);
        assert_eq!(offer(oracle, whole, b"late").await, Verdict::Declined);
        oracle.report_logged(child, at).await.unwrap();
        bank.sim.sleep(SECOND).await;
        assert_eq!(held_bytes(bank), [0; 3]);
    });
}

#[test]
fn the_oracle_records_the_position_of_each_promise_and_of_each_report_that_drops_rows() {
    let bugs = ["carry-without-a-position", "drop-rows-without-a-position"];
    tell_with(carrying(), &bugs, async |bank| {
        let oracle = &client(bank);
        let [taken, promised, logged, idle] =
            [1, 2, 3, 4].map(|it| tenure(PARENT, (1, it), SlotRange::ALL));
        let recorded = async || oracle.recorded().await.unwrap().shards[&PARENT];
        take_over(oracle, taken).await;
        assert_eq!(recorded().await, taken.position);
        let at = timestamp_in(offer(oracle, promised, b"row").await);
        assert_eq!(recorded().await, promised.position);
        oracle.report_logged(logged, at).await.unwrap();
        oracle.report_logged(idle, bank.now().await).await.unwrap();
        assert_eq!(recorded().await, logged.position);
    });
}

#[test]
fn rows_and_takeovers_outlive_a_failover_a_restart_and_a_refill_and_come_back_in_pages() {
    // Little of the log is kept, so a restart reads the store, and a refill takes a snapshot.
    let mut settings = carrying();
    (
        settings.replica.flush_every_bytes,
        settings.replica.log_tail_bytes,
    ) = (100_000, 100_000);
    tell_with(
        settings,
        &["save-no-takeover", "save-no-carried-rows"],
        async |bank| {
            let oracle = &client(bank);
            let [old, new] = [(1, 5), (2, 9)].map(|it| tenure(PARENT, it, SlotRange::ALL));
            take_over(oracle, new).await;
            let page_bytes = bank.cluster.host().limits().piece_bytes;
            let rows =
                Vec::from_iter((0..2 * page_bytes / 30_000).map(|it| vec![it as u8; 30_000]));
            let mut last = Timestamp::ZERO;
            for row in &rows {
                last = timestamp_in(offer(oracle, new, row).await);
                bank.sim.sleep(2 * MILLISECOND).await;
            }
            restart_oracles(bank).await;
            for _ in 0..3 {
                let lost = primary(bank);
                lost.crash();
                lost.drive().wipe();
                lost.start();
                bank.sim.sleep(5 * SECOND).await;
                bank.settled().await;
            }
            assert_eq!(offer(oracle, old, b"late").await, Verdict::Declined);
            assert_eq!(
                oracle.take_over(old, last).await,
                Err(NoTakeover::Superseded)
            );
            assert!(take_over(oracle, new).await == rows);

            oracle.report_logged(new, last).await.unwrap();
            restart_oracles(bank).await;
            assert_eq!(held_bytes(bank), [0; 3]);
            assert!(bank.cluster.oracles.iter().all(|it| stored(it).1 < 10_000));
        },
    );
}

#[test]
fn a_full_oracle_declines_rows_and_nothing_else_until_they_are_logged() {
    let mut settings = carrying();
    settings.oracle.max_held_bytes = 10_000;
    tell_with(settings, &[], async |bank| {
        let (oracle, leader) = (&client(bank), tenure(PARENT, (1, 1), SlotRange::ALL));
        take_over(oracle, leader).await;
        let mut wishes = Vec::new();
        while offer(oracle, leader, &[0; 1500]).await != Verdict::Declined {
            wishes.push(oracle.wants_rows());
        }
        assert_eq!(wishes, [true, true, true, false, false, false]);
        assert!(held_bytes(bank).iter().all(|it| *it <= 10_000));
        let counts = primary(bank).node().unwrap().carried().unwrap();
        assert_eq!((counts.commits, counts.declined_for_budget), (6, 1));

        let [plain, aborted] = [decision(oracle, &[]).await, decision(oracle, &[]).await];
        let at = timestamp_in(oracle.decide(plain).await.unwrap());
        assert_eq!(oracle.abort(aborted.ticket).await, Ok(Outcome::Aborted));
        assert_eq!(take_over(oracle, leader).await.len(), 6);
        client(bank).report_logged(leader, at).await.unwrap();
        timestamp_in(oracle.decide(decision(oracle, &[]).await).await.unwrap());
        assert!(oracle.wants_rows());
    });
}

#[test]
fn no_rows_are_carried_while_the_disk_of_any_oracle_is_filling() {
    tell_with(carrying(), &[], async |bank| {
        let (oracle, leader) = (&client(bank), tenure(PARENT, (1, 1), SlotRange::ALL));
        take_over(oracle, leader).await;
        let is_carrying = async || {
            for _ in 0..8 {
                offer(oracle, leader, b"row").await;
                bank.sim.sleep(SECOND / 2).await;
            }
            let is_accepted = offer(oracle, leader, b"row").await != Verdict::Declined;
            assert_eq!(oracle.wants_rows(), is_accepted);
            is_accepted
        };
        for member in bank.cluster.oracles.iter() {
            member.drive().fill_up_to(500 << 20);
            assert!(!is_carrying().await, "{}", member.name());
            member.drive().mend();
            assert!(is_carrying().await, "{}", member.name());
        }
    });
}

#[test]
fn an_oracle_with_no_budget_wants_no_rows_and_carries_none() {
    let mut settings = carrying();
    settings.oracle.carried_bytes_per_second = 0;
    tell_with(settings, &[], async |bank| {
        let (oracle, leader) = (&client(bank), tenure(PARENT, (1, 1), SlotRange::ALL));
        assert!(!oracle.wants_rows());
        take_over(oracle, leader).await;
        assert_eq!(offer(oracle, leader, b"row").await, Verdict::Declined);
        assert!(!oracle.wants_rows());
    });
}
