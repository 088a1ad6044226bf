//! The oracle's log of decisions, as its client sees it. No shard takes part.

use std::time::Duration;

use base::{GroupId, Timestamp};
use futures_lite::future::zip;
use node::Settings;
use oracle::{
    Answer, CatalogEpoch, Client, Decision, NoTicket, Outcome, Position, Reads, Ticket, Verdict,
};
use sim::Member;
use simhost::Conditions;

use crate::stage::{Bank, MILLISECOND, SECOND, tell, tell_catching, tell_with};

const NEVER: Timestamp = Timestamp(u64::MAX);

fn client_of<'a>(bank: &Bank, oracles: impl IntoIterator<Item = &'a Member>) -> Client {
    let addresses = oracles.into_iter().map(|it| it.address()).collect();
    Client::new(&bank.cluster.host(), &bank.links, addresses)
}

pub fn client(bank: &Bank) -> Client {
    client_of(bank, &*bank.cluster.oracles)
}

pub fn primary(bank: &Bank) -> Member {
    bank.cluster.leader(GroupId::ORACLE).unwrap()
}

fn standbys(bank: &Bank) -> [Member; 2] {
    let primary = primary(bank);
    let mut others = (bank.cluster.oracles.iter()).filter(|it| it.name() != primary.name());
    [(); 2].map(|()| others.next().unwrap().clone())
}

async fn tickets<const N: usize>(oracle: &Client) -> [Ticket; N] {
    let mut tickets = [Ticket::default(); N];
    for ticket in &mut tickets {
        *ticket = oracle.ticket().await.unwrap();
    }
    tickets
}

pub fn timestamp_in(verdict: Verdict) -> Timestamp {
    match verdict {
        Verdict::Decided(Outcome::Committed(timestamp)) => timestamp,
        other => panic!("not a commit: {other:?}"),
    }
}

async fn commit(oracle: &Client, ticket: Ticket) -> Timestamp {
    timestamp_in(oracle.decide(Decision::new(ticket)).await.unwrap())
}

async fn ask(oracle: &Client, ticket: Ticket, snapshot: Timestamp) -> Answer {
    oracle.ask(&[ticket], snapshot).await.unwrap()[0]
}

/// Commits `count` fresh tickets side by side.
async fn commit_many(oracle: &Client, count: usize) -> Vec<(Ticket, Timestamp)> {
    let mut calls = Vec::new();
    for _ in 0..count {
        let ticket = oracle.ticket().await.unwrap();
        calls.push((ticket, oracle.decide(Decision::new(ticket))));
    }
    let mut commits = Vec::new();
    for (ticket, call) in calls {
        commits.push((ticket, timestamp_in(call.await.unwrap())));
    }
    commits
}

async fn assert_remembered(oracle: &Client, commits: &[(Ticket, Timestamp)]) {
    let (tickets, answers): (Vec<_>, Vec<_>) = (commits.iter())
        .map(|&(ticket, timestamp)| (ticket, Answer::Committed(timestamp)))
        .unzip();
    assert!(oracle.ask(&tickets, Timestamp::ZERO).await.unwrap() == answers);
}

/// The number of keys and of bytes that an oracle has in its store.
pub fn stored(oracle: &Member) -> (usize, usize) {
    let (store, mut total) = (oracle.drive().inspect(), (0, 0));
    let mut count = |key: &[u8], value: &[u8]| {
        total = (total.0 + 1, total.1 + key.len() + value.len());
        std::ops::ControlFlow::Continue(())
    };
    (store.scan(
        GroupId::ORACLE,
        storage::Space::State,
        &[],
        None,
        &mut count,
    ))
    .unwrap();
    total
}

fn with_cache(bytes: usize) -> Settings {
    let mut settings = Settings::default();
    settings.oracle.decision_cache_bytes = bytes;
    settings
}

#[test]
fn the_first_record_stands() {
    tell_catching(&["last-decision-wins"], async |bank| {
        let oracle = &client(bank);
        let [winner, loser, racer] = tickets(oracle).await;
        let before = bank.now().await;
        let timestamp = commit(oracle, winner).await;
        assert!(before < timestamp && timestamp < bank.now().await);
        assert_eq!(commit(oracle, winner).await, timestamp);
        assert_eq!(
            oracle.abort(winner).await,
            Ok(Outcome::Committed(timestamp))
        );

        let aborted = Ok(Verdict::Decided(Outcome::Aborted));
        assert_eq!(oracle.abort(loser).await, Ok(Outcome::Aborted));
        assert_eq!(oracle.decide(Decision::new(loser)).await, aborted);
        let race = zip(oracle.abort(racer), oracle.decide(Decision::new(racer)));
        assert_eq!(race.await, (Ok(Outcome::Aborted), aborted));
    });
}

#[test]
fn tickets_and_names_come_with_the_decisions_of_a_busy_node() {
    tell(async |bank| {
        let oracle = &client(bank);
        let mut last = oracle.ticket().await.unwrap();
        for _ in 0..100 {
            commit(oracle, last).await;
            bank.sim.sleep(20 * MILLISECOND).await;
            let next = oracle.spare_ticket().unwrap();
            assert!(next > last && oracle.spare().is_some());
            last = next;
        }
        bank.sim.sleep(oracle::SPARE_LIFE).await;
        assert_eq!(oracle.spare_ticket(), None);
    });
}

#[test]
fn a_reader_waits_only_for_an_uncommitted_record_below_its_snapshot() {
    let bugs = ["seal-past-the-oracles-tail", "answer-from-the-oracles-tail"];
    tell_catching(&bugs, async |bank| {
        let oracle = &client(bank);
        let [ticket, undecided] = tickets(oracle).await;
        let before = bank.now().await;
        let sync = 100 * MILLISECOND;
        (bank.cluster.oracles.iter()).for_each(|it| it.drive().set_latency(sync..=sync));
        let decided = bank.stalled(5 * MILLISECOND, commit(oracle, ticket)).await;
        let after = bank.promptly(bank.now()).await;
        for (ticket, snapshot) in [(ticket, before), (undecided, after)] {
            let answer = bank.promptly(ask(oracle, ticket, snapshot)).await;
            assert_eq!(answer, Answer::NotBySnapshot);
        }
        let answer = bank.stalled(sync / 2, ask(oracle, ticket, after)).await;
        assert_eq!(answer.await, Answer::Committed(decided.await));
        assert!(commit(oracle, undecided).await > after);
    });
}

#[test]
fn a_deposed_primary_neither_decides_nor_speaks_for_later_snapshots() {
    tell_catching(&["answer-past-the-seal"], async |bank| {
        let oracle = &client(bank);
        let [ticket, lost] = tickets(oracle).await;
        let old = &client_of(bank, [&bank.depose(GroupId::ORACLE).await]);
        let new = &client_of(bank, [&primary(bank)]);
        let timestamp = commit(new, ticket).await;
        assert!(old.ask(&[ticket], timestamp).await.is_err());
        assert!(old.decide(Decision::new(lost)).await.is_err());
        assert_eq!(new.abort(lost).await, Ok(Outcome::Aborted));
        bank.cluster.heal();
        bank.settled().await;
        assert_eq!(ask(oracle, lost, timestamp).await, Answer::Aborted);
    });
}

#[test]
fn a_snapshot_that_was_never_issued_fails_only_its_own_question() {
    tell(async |bank| {
        let oracle = &client(bank);
        let [ticket] = tickets(oracle).await;
        let both = zip(
            oracle.ask(&[ticket], NEVER),
            oracle.ask(&[ticket], ticket.0),
        );
        let (wild, sound) = bank.promptly(both).await;
        assert!(wild.is_err());
        assert_eq!(sound, Ok(vec![Answer::NotBySnapshot]));
    });
}

#[test]
fn a_commit_needs_its_epoch_and_a_schema_change_starts_one() {
    tell_catching(
        &["ignore-the-epoch", "schema-change-keeps-epoch"],
        async |bank| {
            let oracle = &client(bank);
            let [change, writer] = tickets(oracle).await;
            let plan = |ticket, epoch: CatalogEpoch| Decision {
                planned: Some(epoch),
                changes_catalog: ticket == change,
                ..Decision::new(ticket)
            };
            let old = oracle.now().await.unwrap().catalog;
            let both = zip(
                oracle.decide(plan(change, old)),
                oracle.decide(plan(writer, old)),
            );
            let (Ok(changed), Ok(Verdict::OtherEpoch(fresh))) = both.await else {
                panic!("the writer was not refused");
            };
            assert!(fresh.catalog > old && fresh.timestamp > timestamp_in(changed));
            assert_eq!(oracle.likely_catalog(), fresh.catalog);
            assert_eq!(oracle.decide(plan(change, old)).await, Ok(changed));
            timestamp_in(oracle.decide(plan(writer, fresh.catalog)).await.unwrap());
            primary(bank).crash();
            assert!(oracle.now().await.unwrap().catalog >= fresh.catalog);
        },
    );
}

#[test]
fn of_a_serializable_reader_and_a_writer_the_writer_cannot_commit_first() {
    let bugs = ["ignore-rivals", "ignore-watchers", "ignore-the-deadline"];
    tell_catching(&bugs, async |bank| {
        let oracle = &client(bank);
        let [seen, rival, writer, early, late, watcher, slow] = tickets(oracle).await;
        commit(oracle, seen).await;
        let snapshot = bank.now().await;
        let read = async |ticket, deadline| {
            let rivals = vec![seen, rival];
            let reads = Some(Reads {
                snapshot,
                rivals,
                deadline,
            });
            oracle
                .decide(Decision {
                    reads,
                    ..Decision::new(ticket)
                })
                .await
                .unwrap()
        };
        assert_eq!(read(slow, snapshot).await, Verdict::PastDeadline);
        timestamp_in(read(slow, NEVER).await);
        let first = read(early, NEVER).await;
        timestamp_in(first);

        let watchers = vec![early, watcher, writer];
        let decision = Decision {
            watchers,
            ..Decision::new(writer)
        };
        timestamp_in(oracle.decide(decision).await.unwrap());
        assert_eq!(read(early, NEVER).await, first);
        assert_eq!(
            read(watcher, NEVER).await,
            Verdict::Decided(Outcome::Invalidated)
        );
        commit(oracle, rival).await;
        assert_eq!(
            read(late, NEVER).await,
            Verdict::Decided(Outcome::Invalidated)
        );
    });
}

#[test]
fn nothing_commits_below_what_its_shards_have_seen() {
    tell_catching(&["commit-below-a-later-version"], async |bank| {
        let oracle = &client(bank);
        let [sound, behind] = tickets(oracle).await;
        let decide = |ticket, above| {
            oracle.decide(Decision {
                above,
                ..Decision::new(ticket)
            })
        };
        let now = bank.now().await;
        timestamp_in(decide(sound, now).await.unwrap());
        let verdict = decide(behind, now + SECOND).await;
        assert_eq!(verdict, Ok(Verdict::Decided(Outcome::Aborted)));
    });
}

#[test]
fn a_forgotten_ticket_never_commits_and_defeats_its_readers() {
    tell_catching(
        &["commit-a-forgotten-ticket", "forgotten-is-undecided"],
        async |bank| {
            let oracle = &client(bank);
            let [committed, undecided, kept, reader] = tickets(oracle).await;
            commit(oracle, committed).await;
            let snapshot = commit(oracle, kept).await;
            oracle.forget(kept).await.unwrap();
            oracle.forget(committed).await.unwrap();
            primary(bank).crash();
            for ticket in [committed, undecided] {
                let verdict = oracle.decide(Decision::new(ticket)).await;
                assert_eq!(verdict, Ok(Verdict::Decided(Outcome::Forgotten)));
                assert_eq!(ask(oracle, ticket, snapshot).await, Answer::Forgotten);
            }
            assert_eq!(
                ask(oracle, kept, snapshot).await,
                Answer::Committed(snapshot)
            );
            let reads = Some(Reads {
                snapshot,
                rivals: vec![undecided],
                deadline: NEVER,
            });
            let verdict = oracle
                .decide(Decision {
                    reads,
                    ..Decision::new(reader)
                })
                .await;
            assert_eq!(verdict, Ok(Verdict::Decided(Outcome::Invalidated)));
        },
    );
}

#[test]
fn decisions_and_positions_outlast_failovers_snapshots_and_a_power_cut() {
    let mut settings = with_cache(16 << 10);
    settings.replica.flush_every_bytes = 4 << 10;
    settings.replica.log_tail_bytes = 1 << 10;
    tell_with(settings, &[], async |bank| {
        let (oracle, shard) = (&client(bank), GroupId(4000));
        let [late] = tickets(oracle).await;
        let mut commits = commit_many(oracle, 3000).await;
        for position in [Position::new(2, 7), Position::new(1, 9)] {
            oracle.report(&[(shard, position)]).await.unwrap();
        }
        for wiped in &*bank.cluster.oracles {
            wiped.cut_power();
            wiped.drive().wipe();
            commits.extend(commit_many(oracle, 3000).await);
            wiped.start();
            bank.settled().await;
        }
        let positions = [(GroupId(4001), Position::new(3, 1))].into_iter().collect();
        let decision = Decision {
            positions,
            ..Decision::new(late)
        };
        commits.push((late, timestamp_in(oracle.decide(decision).await.unwrap())));
        let acknowledged = oracle.position();

        bank.cluster.oracles.iter().for_each(|it| it.cut_power());
        bank.cluster.oracles.iter().for_each(Member::start);
        bank.settled().await;
        assert_remembered(oracle, &commits).await;
        let recorded = oracle.recorded().await.unwrap();
        assert_eq!(recorded.shards[&shard], Position::new(2, 7));
        assert_eq!(recorded.shards[&GroupId(4001)], Position::new(3, 1));
        assert!(Position::ORIGIN < acknowledged && acknowledged < recorded.oracle);
    });
}

#[test]
fn a_slow_disk_at_any_one_oracle_delays_no_decision() {
    tell(async |bank| {
        let oracle = &client(bank);
        let [first, second] = standbys(bank);
        for slow in [primary(bank), first, second] {
            slow.drive().set_latency(SECOND / 4..=SECOND / 4);
            for _ in 0..4 {
                let [ticket] = tickets(oracle).await;
                bank.within(10 * MILLISECOND, commit(oracle, ticket)).await;
            }
            slow.drive().set_latency(MILLISECOND..=MILLISECOND);
            bank.sim.sleep(2 * SECOND).await;
        }
    });
}

#[test]
fn a_decision_takes_three_hops_or_four_without_a_standby() {
    const HOP: Duration = Duration::from_millis(4);
    tell(async |bank| {
        let (oracle, alone) = (&client(bank), &client_of(bank, [&primary(bank)]));
        let sync = HOP / 40;
        (bank.cluster.oracles.iter()).for_each(|it| it.drive().set_latency(sync..=sync));
        bank.cluster.network.set_conditions(Conditions {
            latency: HOP..=HOP,
            ..Conditions::default()
        });
        for (oracle, expected) in [(oracle, 3), (alone, 4)] {
            let [first, second] = tickets(oracle).await;
            commit(oracle, first).await;
            let began = bank.sim.now();
            commit(oracle, second).await;
            let hops = (bank.sim.now() - began).div_duration_f64(HOP);
            assert_eq!(hops as u32, expected);
        }
    });
}

#[test]
fn a_decision_that_only_the_primary_has_synced_is_not_acknowledged() {
    tell_catching(&["trust-the-primarys-sync-alone"], async |bank| {
        let oracle = &client(bank);
        let [ticket] = tickets(oracle).await;
        let old = bank.depose(GroupId::ORACLE).await;
        let new = &client_of(bank, [&primary(bank)]);
        let verdict = oracle.decide(Decision::new(ticket)).await;
        old.crash();
        assert_eq!(verdict, new.abort(ticket).await.map(Verdict::Decided));
    });
}

#[test]
fn a_decision_waits_for_two_disks() {
    for fast in 0..3 {
        tell(async |bank| {
            let oracle = &client(bank);
            for _ in 0..2 {
                let [ticket] = tickets(oracle).await;
                let sync = 100 * MILLISECOND;
                let slow = bank
                    .cluster
                    .oracles
                    .iter()
                    .enumerate()
                    .filter(|it| it.0 != fast);
                slow.for_each(|(_, it)| it.drive().set_latency(sync..=sync));
                bank.stalled(sync - MILLISECOND, commit(oracle, ticket))
                    .await
                    .await;
            }
        });
    }
}

#[test]
fn the_store_stays_level_while_the_watermark_moves() {
    tell(async |bank| {
        let oracle = &client(bank);
        let (mut sizes, mut previous) = (Vec::new(), Vec::new());
        for _ in 0..12 {
            let commits = commit_many(oracle, 5000).await;
            oracle.forget(commits[0].0).await.unwrap();
            bank.sim.sleep(SECOND / 2).await;
            sizes.extend(bank.cluster.oracles.iter().map(stored));
            previous = commits;
        }
        assert_remembered(oracle, &previous).await;
        let is_level = |&(keys, bytes): &(usize, usize)| keys < 40 && bytes < 3 * 5000;
        assert!(sizes.iter().all(is_level), "{sizes:?}");
        oracle.forget(Ticket(bank.now().await)).await.unwrap();
        bank.sim.sleep(SECOND / 2).await;
        assert_eq!(oracle.recorded().await.unwrap().bytes, 0);
    });
}

#[test]
fn a_lookup_reads_at_most_one_key_however_much_is_kept() {
    tell_with(with_cache(64 << 10), &[], async |bank| {
        let oracle = &client(bank);
        let reads_for = async |commit: (Ticket, Timestamp)| {
            let before = primary(bank).drive().store_reads();
            assert_remembered(oracle, &[commit]).await;
            primary(bank).drive().store_reads() - before
        };
        let oldest = commit_many(oracle, 1).await[0];
        for _ in 0..4 {
            let newest = commit_many(oracle, 10_000).await[9999];
            bank.sim.sleep(SECOND / 2).await;
            assert_eq!((reads_for(oldest).await, reads_for(newest).await), (1, 0));
        }
    });
}

#[test]
fn a_full_oracle_gives_no_tickets_until_the_watermark_moves() {
    const LIMIT: u64 = 20_000;
    const SAVE: Duration = Duration::from_millis(150);
    let mut settings = with_cache(16 << 10);
    settings.oracle.max_decision_bytes = LIMIT;
    tell_with(settings, &[], async |bank| {
        let oracle = &client(bank);
        let [prepared] = tickets(oracle).await;
        let mut commits = Vec::new();
        while oracle.now().await.is_ok() && oracle.ticket().await.is_ok() {
            assert!(commits.len() < LIMIT as usize, "there is no limit");
            commits.extend(commit_many(oracle, 1000).await);
            bank.sim.sleep(SAVE).await;
        }
        assert_eq!(oracle.ticket().await, Err(NoTicket::Full));
        let bytes = oracle.recorded().await.unwrap().bytes;
        assert!((LIMIT..LIMIT + 3000).contains(&bytes), "{bytes}");
        commit(oracle, prepared).await;
        assert_remembered(oracle, &commits).await;

        oracle.forget(commits[commits.len() / 2].0).await.unwrap();
        bank.sim.sleep(SAVE).await;
        commit_many(oracle, 1000).await;
    });
}
