//! Cutting the log, and catching up without it.

use std::sync::Arc;
use std::time::Duration;

use multiraft::{Settings, Wait};
use simhost::Conditions;
use storage::{Batch, CompactionFilter, Space};

use crate::cluster::{A, A_LONG_TIME, B, C, Cluster, GROUP, NODES, tell, tiny};
use crate::toy;

async fn c_falls_behind_the_log(cluster: &Cluster) {
    cluster.isolate(C);
    cluster.commit_among(&[A], 200).await;
    cluster.sim.wait_until(|| cluster.log_length(A) < 50).await;
    cluster.sim.network().heal();
}

#[test]
fn a_dead_follower_does_not_make_the_log_grow() {
    tell(&tiny(), async |cluster| {
        cluster.machines[C].crash();
        cluster.commit(500).await;
        let are_short = || cluster.log_length(A) < 50 && cluster.log_length(B) < 50;
        cluster.sim.wait_until(are_short).await;
    });
}

#[test]
fn a_long_log_is_kept_for_a_follower_that_is_away_but_only_while_it_fits_the_room() {
    let settings = Settings {
        max_log_tail_growth: 1000,
        ..tiny()
    };
    tell(&settings, async |cluster| {
        let allow = |bytes| NODES.map(|it| cluster.replicas(it).commons().allow_log_tails(bytes));
        allow(1 << 20);
        cluster.isolate(C);
        cluster.commit_among(&[A], 200).await;
        cluster.sim.sleep(A_LONG_TIME).await;
        assert!(cluster.log_length(A) >= 200 && cluster.log_length(B) >= 200);
        cluster.settle().await;
        assert_eq!(cluster.window(C, 0).borrow().loads, 1);

        cluster.isolate(C);
        cluster.commit_among(&[A], 200).await;
        allow(5000);
        let are_short = || cluster.log_length(A) < 50 && cluster.log_length(B) < 50;
        cluster.sim.wait_until(are_short).await;
        cluster.settle().await;
        assert_eq!(cluster.window(C, 0).borrow().loads, 2);
    });
}

/// Settings under which only a want of room would cut the entries that a follower lacks.
fn with_a_long_tail() -> Settings {
    Settings {
        log_tail_bytes: 1 << 20,
        ..tiny()
    }
}

/// Leaves A and B so much free space, and has their logs count against it.
fn leave_free(cluster: &Cluster, free_bytes: u64) {
    for drive in [A, B].map(|it| cluster.machines[it].drive()) {
        drive.measure_log(100);
        drive.fill_up_to(free_bytes);
    }
}

#[test]
pub fn the_tail_for_a_follower_that_is_away_gives_way_when_the_disk_fills() {
    // The first is too little to spare, and the second too little to copy the log.
    for free_bytes in [|log_bytes| log_bytes * 3 / 2, |_| 0_u64] {
        tell(&with_a_long_tail(), async |cluster| {
            leave_free(cluster, 1 << 30);
            cluster.isolate(C);
            cluster.commit_among(&[A], 200).await;
            cluster.sim.sleep(A_LONG_TIME).await;
            assert!(cluster.log_length(A) >= 200 && cluster.log_length(B) >= 200);

            let log_bytes = cluster.machines[A].drive().logged_bytes();
            leave_free(cluster, free_bytes(log_bytes as u64));
            cluster.sim.sleep(A_LONG_TIME).await;
            assert!(cluster.log_length(A) < 50 && cluster.log_length(B) < 50);
            cluster.settle().await;
            assert_eq!(cluster.window(C, 0).borrow().loads, 2);
        });
    }
}

/// The leader's disk fills at each point of a snapshot in turn, while commits go on.
#[test]
fn a_follower_catches_up_though_a_full_disk_cuts_the_entries_after_its_snapshot() {
    for commits_before in [0, 5, 20, 60] {
        let settings = Settings {
            copy_bytes_per_second: 20_000,
            ..tiny()
        };
        tell(&settings, async |cluster| {
            c_falls_behind_the_log(cluster).await;
            cluster.commit_among(&[A], commits_before).await;
            leave_free(cluster, 0);
            cluster.commit_among(&[A], 200).await;
            cluster.settle().await;
        });
    }
}

#[test]
fn a_follower_within_the_tail_catches_up_from_the_log() {
    let settings = Settings {
        log_tail_bytes: 1 << 20,
        ..tiny()
    };
    tell(&settings, async |cluster| {
        cluster.isolate(C);
        cluster.commit_among(&[A], 200).await;
        cluster.settle().await;
        assert_eq!(cluster.window(C, 0).borrow().loads, 1);

        let are_all_short = || NODES.iter().all(|&node| cluster.log_length(node) < 50);
        cluster.sim.wait_until(are_all_short).await;
    });
}

#[test]
fn a_follower_behind_the_tail_gets_a_snapshot() {
    tell(&tiny(), async |cluster| {
        c_falls_behind_the_log(cluster).await;
        cluster.settle().await;
        assert_eq!(cluster.window(C, 0).borrow().loads, 2);
    });
}

#[test]
fn the_entries_after_a_slow_snapshot_are_kept_so_that_one_is_enough() {
    tell(&tiny(), async |cluster| {
        c_falls_behind_the_log(cluster).await;
        let latency = Duration::from_millis(5);
        cluster.sim.network().set_conditions(Conditions {
            latency: latency..=latency,
            ..Conditions::default()
        });
        cluster.commit_among(&[A], 400).await;
        cluster.settle().await;
        assert_eq!(cluster.window(C, 0).borrow().loads, 2);
    });
}

#[test]
pub fn a_crash_of_either_end_at_any_point_of_a_snapshot_loses_nothing() {
    for (victim, step) in [A, C].into_iter().flat_map(|v| (0..8).map(move |s| (v, s))) {
        tell(&tiny(), async |cluster| {
            c_falls_behind_the_log(cluster).await;
            cluster.wait_until_waiting(C, Wait::Snapshot).await;
            cluster.sim.sleep(Duration::from_millis(5) * step).await;
            cluster.restart(victim);
            cluster.settle().await;
        });
    }
}

#[test]
fn a_replica_keeps_its_log_and_votes_while_half_of_a_snapshot_is_installed() {
    tell(&tiny(), async |cluster| {
        c_falls_behind_the_log(cluster).await;
        let log_length_when_cut_off = cluster.log_length(C);
        cluster.wait_until_waiting(C, Wait::Snapshot).await;
        // An append that the partition held up may have arrived meanwhile.
        let log_length = cluster.log_length(C);
        assert!(log_length >= log_length_when_cut_off);
        cluster.machines[A].crash();
        cluster
            .sim
            .wait_until(|| cluster.replicas(B).statuses()[0].leader.is_none())
            .await;
        assert_eq!(cluster.log_length(C), log_length);
        cluster.commit_among(&[B], 3).await;
    });
}

/// B restarts with a store that was never flushed, and only C can tell it how much of its log is committed.
#[test]
fn a_leader_whose_store_is_older_than_its_only_followers_log_still_refills_it() {
    tell(&tiny(), async |cluster| {
        cluster.commit(100).await;
        cluster.settle().await;
        cluster.commit(3).await;
        cluster.lose_store(C).await;
        cluster.restart(C);
        cluster.settle().await;
        cluster.sim.wait_until(|| cluster.log_length(C) == 0).await;
        cluster.lose_store(C).await;
        cluster.restart(C);
        cluster.wait_until_waiting(C, Wait::Snapshot).await;
        cluster.machines[A].crash();
        cluster.restart(B);
        cluster.sim.sleep(Duration::from_secs(1)).await;
        assert_eq!(cluster.status(C).waiting, Some(Wait::Snapshot));
        cluster.replicas(B).vouch(GROUP).unwrap();
        cluster.commit_among(&[B], 3).await;
    });
}

#[test]
pub fn the_log_outlasts_whatever_the_store_has_not_flushed() {
    let settings = Settings {
        flush_every_bytes: 1 << 20,
        ..tiny()
    };
    tell(&settings, async |cluster| {
        cluster.commit(100).await;
        cluster.settle().await;
        cluster.sim.sleep(Duration::from_secs(1)).await;
        cluster.restart_all();
        assert!(
            NODES
                .iter()
                .all(|&node| cluster.window(node, 0).borrow().loads == 1)
        );
        cluster.settle().await;
    });
}

fn slow_copies() -> Settings {
    Settings {
        copy_bytes_per_second: 2000,
        ..tiny()
    }
}

fn commands_stored(cluster: &Cluster, node: usize) -> usize {
    let store = cluster.machines[node].drive().inspect();
    toy::contents(&*store, GROUP).unwrap().0.len()
}

async fn c_has_most_of_a_snapshot(cluster: &Cluster) {
    cluster.commit_among(&[A], 400).await;
    cluster.sim.wait_until(|| cluster.log_length(A) < 50).await;
    cluster.restart_empty(C);
    cluster
        .sim
        .wait_until(|| commands_stored(cluster, C) > 250)
        .await;
    assert_eq!(cluster.status(C).waiting, Some(Wait::Snapshot));
}

#[test]
pub fn a_snapshot_goes_on_from_where_it_was_after_a_partition_or_its_receivers_restart() {
    for restarts in [false, true] {
        tell(&slow_copies(), async |cluster| {
            c_has_most_of_a_snapshot(cluster).await;
            cluster.isolate(C);
            let machine = &cluster.machines[C];
            machine.run(machine.disk().store.flush()).await.unwrap();
            cluster.commit_among(&[A], 100).await;
            cluster.sim.sleep(Duration::from_secs(5)).await;
            if restarts {
                cluster.restart(C);
            }
            cluster.sim.network().heal();
            let is_refilled = || {
                assert!(commands_stored(cluster, C) > 250, "it began again");
                cluster.is_recovered(C)
            };
            cluster.sim.wait_until(is_refilled).await;
            cluster.settle().await;
        });
    }
}

#[test]
pub fn a_snapshot_does_not_go_on_from_where_another_was() {
    tell(&slow_copies(), async |cluster| {
        c_has_most_of_a_snapshot(cluster).await;
        cluster.isolate(C);
        cluster.commit_among(&[A], 100).await;
        cluster.restart(A);
        cluster.settle().await;
    });
}

#[test]
fn a_follower_that_dies_during_a_snapshot_holds_the_log_only_for_a_while() {
    tell(&slow_copies(), async |cluster| {
        c_has_most_of_a_snapshot(cluster).await;
        cluster.machines[C].crash();
        cluster.commit_among(&[A], 200).await;
        cluster.sim.sleep(Duration::from_mins(1)).await;
        cluster.sim.wait_until(|| cluster.log_length(A) < 50).await;
    });
}

struct EmptyValues;

impl CompactionFilter for EmptyValues {
    fn drops(&self, _: Space, _: &[u8], value: &[u8]) -> bool {
        value.is_empty()
    }

    fn has_moved(&self, _: Space, _: &[u8]) -> bool {
        false
    }
}

/// A's store begins with garbage. Once that has reached an empty C, it is cut off, so that some
/// of the snapshot must be read again. Meanwhile A compacts them away, and logs nothing.
async fn a_compaction_comes_between_two_shipments(cluster: &Cluster, garbage: u16) {
    cluster.commit_among(&[A], 200).await;
    cluster.sim.sleep(A_LONG_TIME).await;
    let (store, mut batch) = (cluster.machines[A].disk().store, Batch::default());
    let key = |number: u16| [&[0; 8][..], &number.to_be_bytes()].concat();
    (1..=garbage).for_each(|number| batch.put(GROUP, Space::Latest, &[&key(number)], &[]));
    store.write(&batch).unwrap();

    cluster.restart_empty(C);
    let copy = || cluster.machines[C].drive().inspect();
    let last = || copy().get(GROUP, Space::Latest, &key(garbage)).unwrap();
    cluster.sim.wait_for(last).await;
    cluster.isolate(C);
    cluster.sim.sleep(Duration::from_secs(2)).await;
    store.sift(GROUP, Arc::new(EmptyValues));
    cluster.machines[A].drive().compact();
    cluster.sim.network().heal();
}

#[test]
fn a_snapshot_that_is_sent_again_after_a_compaction_skips_no_key() {
    tell(&tiny(), async |cluster| {
        a_compaction_comes_between_two_shipments(cluster, 100).await;
        let held =
            |node: usize| toy::contents(&*cluster.machines[node].drive().inspect(), GROUP).unwrap();
        let has_ended = || held(C).1 == held(A).1;
        cluster.sim.wait_until(has_ended).await;
        assert_eq!(held(C).0.len(), held(A).0.len(), "the copy lacks commands");
        cluster.settle().await;
    });
}

#[test]
fn a_snapshot_that_is_sent_again_in_fewer_chunks_than_had_arrived_ends() {
    tell(&tiny(), async |cluster| {
        a_compaction_comes_between_two_shipments(cluster, 2000).await;
        cluster.sim.sleep(A_LONG_TIME).await;
        assert_eq!(cluster.status(C).waiting, None);
    });
}

/// The keys that have empty values have gone to another group.
struct SplitOff;

impl CompactionFilter for SplitOff {
    fn drops(&self, _: Space, _: &[u8], value: &[u8]) -> bool {
        value.is_empty()
    }

    fn has_moved(&self, _: Space, key: &[u8]) -> bool {
        key.starts_with(&[0; 8])
    }
}

#[test]
fn a_snapshot_leaves_out_the_keys_that_have_moved_to_another_group() {
    tell(&tiny(), async |cluster| {
        cluster.commit(200).await;
        cluster.settle().await;
        let key = |number: u16| [&[0; 8][..], &number.to_be_bytes()].concat();
        for machine in [A, B].map(|it| &cluster.machines[it]) {
            let (store, mut batch) = (machine.disk().store, Batch::default());
            (1..=2000).for_each(|number| batch.put(GROUP, Space::Latest, &[&key(number)], &[]));
            machine.drive().put_off_compaction();
            store.write(&batch).unwrap();
            store.sift(GROUP, Arc::new(SplitOff));
        }
        cluster.restart_empty(C);
        cluster.sim.sleep(A_LONG_TIME).await;
        assert_eq!(cluster.status(C).waiting, None);
        let has_any = |node: usize| {
            let store = cluster.machines[node].drive().inspect();
            (1..=2000).any(|it| store.get(GROUP, Space::Latest, &key(it)).unwrap().is_some())
        };
        assert_eq!(NODES.map(has_any), [true, true, false]);
        [A, B]
            .into_iter()
            .for_each(|it| cluster.machines[it].drive().compact());
        cluster.settle().await;
    });
}

struct Everything;

impl CompactionFilter for Everything {
    fn drops(&self, _: Space, _: &[u8], _: &[u8]) -> bool {
        true
    }
}

/// After a forced recovery, a replica's own history may have let go of what the group still holds.
#[test]
pub fn a_snapshot_does_not_meet_the_compaction_filter_of_what_it_replaces() {
    tell(&tiny(), async |cluster| {
        c_falls_behind_the_log(cluster).await;
        cluster.restart_empty(C);
        let machine = &cluster.machines[C];
        machine.disk().store.sift(GROUP, Arc::new(Everything));
        cluster.sim.sleep(A_LONG_TIME).await;
        machine.drive().compact();
        cluster.restart(C);
        cluster.settle().await;
    });
}

#[test]
fn a_node_is_given_no_lead_back_until_it_has_all_its_snapshots() {
    tell(&slow_copies(), async |cluster| {
        cluster.commit(60).await;
        for _ in 0..1200 {
            cluster.commit_in(1, &NODES).await;
        }
        cluster.sim.sleep(Duration::from_secs(1)).await;
        cluster.restart_empty(A);
        cluster.leadership_of(A).await;
        assert_eq!(cluster.replicas(A).statuses()[1].waiting, None);
        cluster.settle().await;
    });
}

#[test]
fn old_entries_are_read_off_the_leaders_thread_and_it_commits_meanwhile() {
    let settings = Settings {
        log_tail_bytes: 1 << 20,
        ..tiny()
    };
    tell(&settings, async |cluster| {
        cluster.machines[C].crash();
        cluster.commit_among(&[A], 200).await;
        cluster.machines[A].delay_offloaded_work(A_LONG_TIME);
        cluster.restart(C);
        cluster.sim.sleep(A_LONG_TIME / 4).await;
        cluster.commit_among(&[A], 20).await;
        assert!(cluster.window(C, 0).borrow().length < 50);
        cluster.machines[A].delay_offloaded_work(Duration::ZERO);
        cluster.settle().await;
        assert_eq!(cluster.window(C, 0).borrow().loads, 1);
    });
}
