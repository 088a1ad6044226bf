//! Groups whose members change.

use std::time::Duration;

use base::GroupId;
use multiraft::{Role, Settings, Wait};
use simhost::Fate;
use storage::{Durability, LogChange};

use crate::cluster::{A, A_LONG_TIME, ALL_NODES, B, C, Cluster, D, E, GROUP, id, tell, tiny};

/// Starts the spare nodes, and tells every node that is up where the group should go.
fn aim(cluster: &Cluster, members: &[usize]) {
    cluster.plans[0].borrow_mut().aim(members);
    for spare in [D, E] {
        if !cluster.machines[spare].is_up() {
            cluster.restart(spare);
        }
    }
    cluster.follow_plans();
}

/// Waits for the group to get there, and tells nobody that it has.
async fn reach(cluster: &Cluster) {
    cluster.sim.wait_until(|| cluster.is_plan_reached(0)).await;
    cluster.plans[0].borrow_mut().note_reached();
}

/// So much data that a copy of it takes some seconds.
fn slow_copies() -> Settings {
    Settings {
        copy_bytes_per_second: 4_000,
        ..tiny()
    }
}

#[test]
fn a_follower_is_replaced_from_the_log_or_a_snapshot_with_no_election() {
    for settings in [Settings::default(), tiny()] {
        tell(&settings, async |cluster| {
            cluster.commit(200).await;
            let leadership = cluster.leadership_of(A).await;
            aim(cluster, &[A, B, D]);
            while !cluster.is_plan_reached(0) {
                assert_eq!(cluster.propose(&leadership).await, Ok(()));
            }
            cluster.settle().await;
            assert!(leadership.is_current());
        });
    }
}

/// B and C left, discarded their copies, and are being sent the log again from its start when the
/// power fails. So each finds itself a voter of the first configuration, in which the two make a majority.
fn tell_of_half_caught_up_replicas(story: impl AsyncFn(&Cluster)) {
    let settings = Settings {
        max_entry_bytes: 200,
        copy_bytes_per_second: 4_000,
        ..Settings::default()
    };
    tell(&settings, async |cluster| {
        cluster.commit(200).await;
        aim(cluster, &[A, D, E]);
        cluster.settle().await;
        aim(cluster, &[A, B, C]);
        let has_begun = |node| cluster.log_length(node) > 2;
        (cluster.sim.wait_until(|| has_begun(B) && has_begun(C))).await;
        cluster.machines.iter().for_each(|it| it.cut_power());
        story(cluster).await;
    });
}

#[test]
pub fn a_true_word_for_replicas_that_are_half_caught_up_again_loses_nothing() {
    tell_of_half_caught_up_replicas(async |cluster| {
        let back = [B, C, D, E];
        back.into_iter().for_each(|node| cluster.restart(node));
        cluster.sim.sleep(A_LONG_TIME).await;
        for node in back {
            let _may_be_refused = cluster.replicas(node).vouch(GROUP);
        }
        cluster.commit_among(&back, 1).await;
        cluster.sim.sleep(A_LONG_TIME).await;
        cluster.restart(A);
        cluster.settle().await;
    });
}

#[test]
fn a_word_for_half_caught_up_replicas_is_refused_while_every_whole_copy_is_silent() {
    tell_of_half_caught_up_replicas(async |cluster| {
        [B, C].into_iter().for_each(|node| cluster.restart(node));
        cluster.sim.sleep(A_LONG_TIME).await;
        for node in [B, C] {
            let outcome = cluster.replicas(node).vouch(GROUP);
            assert_eq!(outcome, Err(multiraft::VouchError::Outdated));
        }
        cluster.assert_no_leader_among(&[B, C]).await;
        cluster.restart_all();
        cluster.settle().await;
    });
}

#[test]
fn a_learner_is_sent_chunks_of_one_byte_to_the_end_while_the_log_grows() {
    let settings = Settings {
        snapshot_chunk_bytes: 1,
        ..tiny()
    };
    tell(&settings, async |cluster| {
        cluster.commit(300).await;
        aim(cluster, &[A, B, D]);
        let deadline = cluster.sim.now() + A_LONG_TIME;
        while !cluster.is_plan_reached(0) {
            assert!(cluster.sim.now() < deadline, "{}", cluster.status(D));
            cluster.commit(1).await;
            cluster.sim.sleep(Duration::from_millis(5)).await;
        }
        cluster.settle().await;
    });
}

#[test]
fn a_leader_that_is_replaced_hands_over_once() {
    tell(&Settings::default(), async |cluster| {
        let before = cluster.leadership_of(A).await.term();
        aim(cluster, &[D, B, C]);
        cluster.settle().await;
        assert_eq!(cluster.leadership_of(D).await.term().0, before.0 + 1);
    });
}

#[test]
fn another_member_can_be_preferred_with_no_copy_made() {
    tell(&Settings::default(), async |cluster| {
        aim(cluster, &[C, A, B]);
        cluster.settle().await;
        assert_eq!(cluster.window(C, 0).borrow().loads, 1);
    });
}

#[test]
fn a_dead_member_is_replaced_and_holds_up_no_later_restart() {
    tell(&tiny(), async |cluster| {
        cluster.commit(100).await;
        cluster.machines[C].crash();
        aim(cluster, &[A, B, D]);
        reach(cluster).await;
        [A, B, D]
            .iter()
            .for_each(|&it| cluster.machines[it].cut_power());
        [A, B, D].iter().for_each(|&it| cluster.restart(it));
        cluster.commit_among(&[A, B, D], 1).await;
        cluster.machines[A].crash();
        cluster.commit_among(&[B, D], 1).await;
    });
}

/// For so long a hung disk syncs nothing, while its node answers every heartbeat.
const HANG: Duration = Duration::from_secs(60);

/// The newcomer takes no part until the hung node has answered it, which takes a sync.
#[test]
fn no_move_leaves_a_group_in_need_of_a_hung_disk() {
    let moves = [(C, [D, B, C]), (C, [A, D, C]), (A, [A, D, C])];
    for (hung, members) in moves {
        for commits_before in [0, 1, 15] {
            tell(&Settings::default(), async |cluster| {
                cluster.slow_disk(hung, HANG);
                let sound = Vec::from_iter(ALL_NODES.into_iter().filter(|&it| it != hung));
                let go_on = async |commits| {
                    for _ in 0..commits {
                        let commit = cluster.commit_among(&sound, 1);
                        assert!(!cluster.is_slower_than(A_LONG_TIME / 2, commit).await);
                        cluster.sim.sleep(Duration::from_millis(100)).await;
                    }
                };
                match hung {
                    // It would have resigned by the time that another had committed.
                    A => (0..commits_before).for_each(|_| {
                        drop(cluster.propose(&cluster.leadership(A, 0).unwrap()));
                    }),
                    _ => go_on(commits_before).await,
                }
                aim(cluster, &members);
                cluster.sim.sleep(Duration::from_secs(2)).await;
                go_on(50).await;
                cluster.slow_disk(hung, Duration::from_millis(1));
                cluster.sim.sleep(HANG).await;
                cluster.settle().await;
            });
        }
    }
}

#[test]
fn a_member_whose_disk_has_hung_is_replaced_even_beside_a_slow_one() {
    for (hung, members) in [(C, [A, B, D]), (C, [A, E, D]), (A, [D, B, C])] {
        for latency in [1, 300].map(Duration::from_millis) {
            tell(&Settings::default(), async |cluster| {
                cluster.slow_disk(hung, HANG);
                cluster.slow_disk(B, latency);
                cluster.commit_among(&[A, B, C], 1).await;
                aim(cluster, &members);
                assert!(!cluster.is_slower_than(A_LONG_TIME, reach(cluster)).await);
                let commit = cluster.commit_among(&members, 1);
                assert!(!cluster.is_slower_than(A_LONG_TIME / 2, commit).await);
            });
        }
    }
}

#[test]
pub fn a_voter_leaves_only_for_a_learner_that_has_the_data() {
    tell(&slow_copies(), async |cluster| {
        cluster.commit(300).await;
        aim(cluster, &[A, B, D]);
        reach(cluster).await;
        assert!(cluster.window(D, 0).borrow().length >= 300);
    });
}

#[test]
fn a_group_that_is_written_faster_than_copies_may_go_still_moves() {
    // As in production, a follower has room for all the appends that may be on their way.
    let settings = Settings {
        max_unapplied_bytes: 64 << 10,
        ..slow_copies()
    };
    tell(&settings, async |cluster| {
        cluster.commit(300).await;
        let (leadership, began) = (cluster.leadership_of(A).await, cluster.sim.now());
        aim(cluster, &[A, B, D]);
        // Some four times the rate.
        while !cluster.is_plan_reached(0) {
            assert!(cluster.sim.now() - began < 2 * A_LONG_TIME);
            assert_eq!(cluster.propose(&leadership).await, Ok(()));
            cluster.sim.sleep(Duration::from_millis(5)).await;
        }
        cluster.settle().await;
    });
}

#[test]
fn a_copy_keeps_to_its_rate_and_slows_no_commit() {
    let whole_log_kept = Settings {
        flush_every_bytes: 1 << 20,
        ..slow_copies()
    };
    for settings in [slow_copies(), whole_log_kept] {
        tell(&settings, async |cluster| {
            cluster.commit(300).await;
            let bytes: usize = (cluster.witnesses[0].borrow().commands.iter().map(Vec::len)).sum();
            let (leadership, began) = (cluster.leadership_of(A).await, cluster.sim.now());
            aim(cluster, &[A, B, D]);
            while !cluster.is_plan_reached(0) {
                let a_few_round_trips = Duration::from_millis(20);
                let proposal = cluster.propose(&leadership);
                assert!(!cluster.is_slower_than(a_few_round_trips, proposal).await);
                cluster.sim.sleep(Duration::from_millis(200)).await;
            }
            let seconds = (cluster.sim.now() - began).as_secs_f64();
            assert!(seconds > bytes as f64 / settings.copy_bytes_per_second as f64);
        });
    }
}

#[test]
fn the_appends_of_a_move_that_is_called_off_take_no_further_turns_at_the_throttle() {
    let settings = Settings {
        max_entry_bytes: 200,
        copy_bytes_per_second: 100,
        ..Settings::default()
    };
    tell(&settings, async |cluster| {
        cluster.commit(100).await;
        aim(cluster, &[A, B, D]);
        cluster.sim.wait_until(|| cluster.log_length(D) > 2).await;
        aim(cluster, &[A, B, C]);
        cluster.settle().await;
        cluster.sim.sleep(A_LONG_TIME / 2).await;
        let turn = cluster.replicas(A).throttle(0);
        assert!(!cluster.is_slower_than(Duration::from_millis(1), turn).await);
    });
}

#[test]
fn a_move_can_be_called_off_or_sent_elsewhere_at_any_point() {
    for members in [[A, B, C], [A, B, E], [E, D, C]] {
        for ticks in 0..12 {
            tell(&tiny(), async |cluster| {
                aim(cluster, &[B, A, D]);
                cluster.sim.sleep(Duration::from_millis(100) * ticks).await;
                aim(cluster, &members);
                cluster.settle().await;
            });
        }
    }
}

#[test]
fn a_newcomer_that_dies_at_any_point_is_dropped_again() {
    for ticks in 0..12 {
        tell(&tiny(), async |cluster| {
            aim(cluster, &[A, B, D]);
            cluster.sim.sleep(Duration::from_millis(100) * ticks).await;
            cluster.machines[D].crash();
            cluster.plans[0].borrow_mut().aim(&[A, B, C]);
            cluster.follow_plans();
            reach(cluster).await;
            cluster.restart(A);
            cluster.commit_among(&[A], 1).await;
        });
    }
}

#[test]
fn a_node_can_come_back_before_it_has_finished_discarding() {
    tell(&tiny(), async |cluster| {
        cluster.commit(50).await;
        aim(cluster, &[A, B, D]);
        reach(cluster).await;
        cluster.follow_plans();
        aim(cluster, &[C, B, D]);
        cluster.settle().await;
    });
}

#[test]
pub fn a_node_that_hears_late_of_its_removal_keeps_a_replica_that_was_taken_back() {
    tell(&Settings::default(), async |cluster| {
        aim(cluster, &[A, B, D]);
        reach(cluster).await;
        let late = cluster.plans[0].borrow().clone();
        cluster.plans[0].borrow_mut().aim(&[A, B, C]);
        cluster.follow(A, 0, &cluster.plans[0].borrow());
        reach(cluster).await;
        cluster.follow(C, 0, &late);
        assert_eq!(cluster.status(C).group, GROUP);
    });
}

#[test]
fn a_crash_at_any_point_of_a_discard_leaves_nothing_that_is_not_found_again() {
    for step in 0..12 {
        tell(&tiny(), async |cluster| {
            cluster.commit(100).await;
            aim(cluster, &[A, B, D]);
            reach(cluster).await;
            cluster.slow_disk(C, Duration::from_millis(10));
            cluster.follow_plans();
            cluster.sim.sleep(Duration::from_millis(5) * step).await;
            cluster.machines[C].cut_power();
            cluster.restart(C);
            cluster.settle().await;
            assert_eq!(cluster.replicas(C).held(), [GroupId(0x11)]);
        });
    }
}

#[test]
fn a_store_that_has_outlived_its_log_is_found_and_discarded() {
    tell(&tiny(), async |cluster| {
        cluster.commit(100).await;
        aim(cluster, &[A, B, D]);
        reach(cluster).await;
        let machine = &cluster.machines[C];
        machine.restart();
        let removal = vec![(GROUP, LogChange::Remove)];
        let removal = machine.disk().log.write(removal, Durability::Synced);
        machine.run(removal).await.unwrap();
        cluster.restart(C);
        cluster.settle().await;
    });
}

/// The group leaves C, which hears nothing of it, and then B, and commits on A and D alone.
async fn the_group_moves_on_from_b_and_c(cluster: &Cluster) {
    cluster.isolate(C);
    for members in [[A, B, D], [A, E, D]] {
        cluster.plans[0].borrow_mut().aim(&members);
        [D, E].into_iter().for_each(|node| cluster.restart(node));
        cluster.follow(A, 0, &cluster.plans[0].borrow());
        reach(cluster).await;
    }
    cluster.commit_among(&[A], 5).await;
}

/// Only these can reach each other.
fn confine(cluster: &Cluster, nodes: [usize; 3]) {
    cluster.sim.network().heal();
    let others = (0..cluster.machines.len()).filter(|node| !nodes.contains(node));
    others.for_each(|node| cluster.isolate(node));
}

#[test]
fn a_disk_from_before_two_moves_waits_for_none_of_those_who_left() {
    tell(&tiny(), async |cluster| {
        let old = cluster.copy_disk(A);
        the_group_moves_on_from_b_and_c(cluster).await;
        cluster.machines[B].crash();
        cluster.machines[C].crash();
        cluster.restart_from(A, &old);
        cluster.commit_among(&[A], 1).await;
    });
}

#[test]
pub fn an_old_disk_waits_for_members_that_it_has_never_heard_of() {
    tell(&Settings::default(), async |cluster| {
        let old = cluster.copy_disk(A);
        aim(cluster, &[A, B, D]);
        reach(cluster).await;
        cluster.isolate(B);
        cluster.commit_among(&[A], 5).await;
        confine(cluster, [A, B, C]);
        cluster.restart_from(A, &old);
        cluster.assert_no_leader_among(&[A, B, C]).await;
        assert_eq!(cluster.status(A).waiting, Some(Wait::Answers(vec![id(D)])));
        cluster.settle().await;
    });
}

#[test]
pub fn an_old_disk_a_stale_member_and_one_that_has_rejoined_make_no_majority() {
    tell(&Settings::default(), async |cluster| {
        let (old, first_plan) = (cluster.copy_disk(A), cluster.plans[0].borrow().clone());
        the_group_moves_on_from_b_and_c(cluster).await;
        cluster.follow(B, 0, &cluster.plans[0].borrow());
        confine(cluster, [A, B, C]);
        cluster.machines[A].cut_power();
        cluster.plans[0].borrow_mut().aim(&[A, B, D]);
        cluster.follow(B, 0, &cluster.plans[0].borrow());

        // A is told no more than its disk knows, as an oracle is when all of them restart.
        let plan = cluster.plans[0].replace(first_plan);
        cluster.restart_from(A, &old);
        cluster.plans[0].replace(plan);
        cluster.assert_no_leader_among(&[A, B, C]).await;
        cluster.settle().await;
    });
}

#[test]
pub fn a_newcomer_is_a_witness_before_it_can_stand() {
    for ticks in 0..12 {
        tell(&Settings::default(), async |cluster| {
            aim(cluster, &[A, B, D]);
            cluster.sim.sleep(Duration::from_millis(100) * ticks).await;
            let old = cluster.copy_disk(A);
            // Only D hears what A logs next.
            let network = cluster.sim.network();
            network.intercept(|frame| match (frame.from, frame.to) {
                ("a", "b" | "c") => Fate::Lose,
                _ => Fate::Deliver,
            });
            cluster.sim.sleep(Duration::from_millis(150)).await;
            network.intercept(|_| Fate::Deliver);
            confine(cluster, [A, B, C]);
            // With no leader, nothing that A logged is overruled.
            network.cut(&cluster.machines[B], &cluster.machines[C]);
            cluster.restart_from(A, &old);
            cluster.sim.sleep(A_LONG_TIME).await;

            // If D may stand, A may have voted for it.
            let d_stands = cluster.status(D).role == Role::Candidate;
            assert!(!d_stands || cluster.status(A).waiting.is_some());
            cluster.settle().await;
        });
    }
}

#[test]
fn the_heartbeats_of_groups_that_share_two_nodes_share_a_frame() {
    tell(&Settings::default(), async |cluster| {
        cluster.plans[1].borrow_mut().aim(&[A, B, C]);
        cluster.settle().await;
        cluster.sim.sleep(Duration::from_secs(10)).await;
        let (frames, ticks) = (cluster.sim.network().frames_sent(), 100);
        cluster.sim.sleep(Duration::from_millis(100) * ticks).await;
        let per_tick = (cluster.sim.network().frames_sent() - frames) as f64 / ticks as f64;
        // To each of two followers and back, and now and then a ping. Apart, they would take 8.
        assert!(per_tick < 6.0, "{per_tick} frames a tick");
    });
}

/// A dies with its last configuration on its own disk alone. B and C call the move off, in an entry
/// that may bear the same number, and D discards its copy.
async fn a_move_is_called_off_behind_the_back_of_its_leader(cluster: &Cluster, ticks: u32) {
    aim(cluster, &[A, B, D]);
    cluster.sim.sleep(Duration::from_millis(100) * ticks).await;
    let network = cluster.sim.network();
    network.intercept(|frame| match frame.from {
        "a" => Fate::Lose,
        _ => Fate::Deliver,
    });
    cluster.sim.sleep(Duration::from_millis(150)).await;
    cluster.machines[A].crash();
    network.intercept(|_| Fate::Deliver);

    cluster.plans[0].borrow_mut().aim(&[A, B, C]);
    cluster.follow_plans();
    reach(cluster).await;
    cluster.follow_plans();
    cluster.commit_among(&[B, C], 3).await;
}

#[test]
fn a_configuration_that_lost_to_a_rival_holds_up_no_restart_of_its_author() {
    for ticks in 0..12 {
        tell(&Settings::default(), async |cluster| {
            a_move_is_called_off_behind_the_back_of_its_leader(cluster, ticks).await;
            cluster.restart(A);
            cluster.sim.sleep(A_LONG_TIME).await;
            assert_eq!(cluster.status(A).waiting, None, "after {ticks} ticks");
            cluster.settle().await;
        });
    }
}

#[test]
pub fn a_configuration_that_lost_to_a_rival_holds_up_no_restart_of_everything() {
    for ticks in 0..12 {
        tell(&Settings::default(), async |cluster| {
            a_move_is_called_off_behind_the_back_of_its_leader(cluster, ticks).await;
            cluster.restart_all();
            let is_down = cluster.is_slower_than(A_LONG_TIME, cluster.commit(1)).await;
            let waits = [A, B, C].map(|node| cluster.status(node).waiting);
            assert!(!is_down, "after {ticks} ticks, no leader: {waits:?}");
            cluster.settle().await;
        });
    }
}

/// The learner has the only whole log, and cannot lead.
#[test]
pub fn voters_that_have_lost_commits_do_not_go_on_because_a_learner_has_them() {
    for (wiped, is_noted) in [(&[A, B, C][..], false), (&[A, B, C], true), (&[A, B], true)] {
        tell(&Settings::default(), async |cluster| {
            cluster.commit(20).await;
            cluster.settle().await;
            cluster.machines[C].cut_power();
            cluster.commit_among(&[A, B], 20).await;
            let status = cluster.status(A);
            (cluster.committed).set(is_noted.then_some((status.term, status.applied)));
            aim(cluster, &[A, B, D]);
            (cluster
                .sim
                .wait_until(|| cluster.log_length(D) >= status.applied))
            .await;
            [A, B]
                .iter()
                .for_each(|&it| cluster.machines[it].cut_power());
            for node in [A, B, C] {
                match wiped.contains(&node) {
                    true => cluster.restart_empty(node),
                    false => cluster.restart(node),
                }
            }
            cluster.assert_no_leader_among(&[A, B, C]).await;
        });
    }
}
