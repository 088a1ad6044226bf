//! A voter that stays silent is demoted, so that the others can restart without it.

use std::time::Duration;

use multiraft::{Settings, Wait};

use crate::cluster::{A, A_LONG_TIME, B, C, Cluster, D, GROUP, NODES, id, tell, tiny};

async fn lose_c(cluster: &Cluster) {
    cluster.machines[C].cut_power();
    cluster.sim.sleep(A_LONG_TIME).await;
    assert_eq!(cluster.status(A).demoted, [id(C)]);
    cluster.commit(5).await;
}

async fn freeze_c(cluster: &Cluster) {
    cluster.machines[C].pause();
    cluster.sim.sleep(Duration::from_secs(7)).await;
    assert_eq!(cluster.status(A).demoted, [id(C)]);
    cluster.commit(5).await;
}

#[test]
fn with_one_down_another_restarts_on_any_disk_and_so_do_both() {
    tell(&Settings::default(), async |cluster| {
        let old = cluster.copy_disk(B);
        lose_c(cluster).await;
        for node in [A, B] {
            cluster.restart(node);
            cluster.commit(5).await;
        }
        cluster.restart_from(B, &old);
        cluster.commit(5).await;
        cluster.sim.wait_until(|| cluster.is_recovered(B)).await;
        cluster.restart_empty(A);
        cluster.commit(5).await;
        cluster.restart(A);
        cluster.restart(B);
        cluster.commit(5).await;
        cluster.restart(C);
        cluster.settle().await;
    });
}

#[test]
fn one_that_returns_is_promoted_and_then_the_leader_may_die() {
    tell(&tiny(), async |cluster| {
        lose_c(cluster).await;
        cluster.commit(100).await;
        cluster.restart(C);
        cluster
            .sim
            .wait_until(|| cluster.status(A).demoted.is_empty())
            .await;
        cluster.machines[A].crash();
        cluster.commit(5).await;
        cluster.restart(A);
        cluster.settle().await;
    });
}

#[test]
pub fn one_that_returns_has_its_vote_at_once_however_far_behind_it_is() {
    let settings = Settings {
        copy_bytes_per_second: 20_000,
        ..tiny()
    };
    for (is_frozen, second) in [(false, A), (false, B), (true, A), (true, B)] {
        tell(&settings, async |cluster| {
            cluster.register.borrow_mut().is_read_only = true;
            match is_frozen {
                true => cluster.machines[C].pause(),
                false => cluster.machines[C].crash(),
            }
            cluster.sim.sleep(A_LONG_TIME).await;
            assert_eq!(cluster.status(A).demoted, [id(C)]);
            cluster.commit(300).await;
            match is_frozen {
                true => cluster.machines[C].resume(),
                false => cluster.restart(C),
            }
            cluster.sim.sleep(Duration::from_millis(40)).await;
            cluster.machines[second].crash();
            cluster.commit(5).await;
            cluster.restart(second);
            cluster.settle().await;
        });
    }
}

#[test]
fn one_that_returns_too_late_to_be_promoted_votes_with_no_operator() {
    let returns: [fn(&Cluster); 3] = [
        |it| it.machines[C].resume(),
        |it| it.restart(C),
        |it| it.restart_empty(C),
    ];
    for (second, bring_back) in [A, B]
        .into_iter()
        .flat_map(|node| returns.map(|it| (node, it)))
    {
        tell(&tiny(), async |cluster| {
            freeze_c(cluster).await;
            cluster.commit(100).await;
            cluster.machines[second].cut_power();
            bring_back(cluster);
            cluster.commit(5).await;
            cluster.restart(second);
            cluster.settle().await;
        });
    }
}

#[test]
fn two_serve_at_whatever_step_of_a_demotion_the_fault_moves_to_another() {
    for (second, away_ms) in (0..8).flat_map(|it| [(A, 4900 + 80 * it), (B, 4900 + 80 * it)]) {
        tell(&Settings::default(), async |cluster| {
            cluster.isolate(C);
            cluster.sim.sleep(Duration::from_millis(away_ms)).await;
            cluster.sim.network().heal();
            cluster.isolate(second);
            cluster.commit_among(&[A + B - second, C], 5).await;
            cluster.settle().await;
        });
    }
}

#[test]
fn after_a_reinstatement_either_may_restart_without_the_voter_that_was_lost() {
    tell(&Settings::default(), async |cluster| {
        freeze_c(cluster).await;
        cluster.machines[A].cut_power();
        cluster.machines[C].resume();
        cluster.sim.sleep(A_LONG_TIME).await;
        for node in [C, B] {
            cluster.restart(node);
            cluster.commit(5).await;
        }
    });
}

#[test]
pub fn an_old_disk_does_not_go_on_with_a_voter_that_missed_a_reinstatement() {
    tell(&Settings::default(), async |cluster| {
        freeze_c(cluster).await;
        let old = cluster.copy_disk(B);
        cluster.isolate(A);
        cluster.machines[C].resume();
        cluster.commit_among(&[B, C], 5).await;
        cluster.machines[C].pause();
        cluster.machines[B].cut_power();
        cluster.machines[A].cut_power();
        cluster.sim.network().heal();
        cluster.restart(A);
        cluster.restart_from(B, &old);
        cluster.assert_no_leader_among(&[A, B]).await;
        assert_eq!(cluster.status(B).waiting, Some(Wait::Answers(vec![id(C)])));
        cluster.machines[C].resume();
        cluster.settle().await;
    });
}

#[test]
pub fn off_the_register_a_demoted_member_votes_only_on_an_operators_word() {
    tell(&Settings::default(), async |cluster| {
        cluster.register.borrow_mut().is_read_only = true;
        lose_c(cluster).await;
        cluster.machines[A].crash();
        cluster.restart(C);
        cluster.assert_no_leader_among(&[B, C]).await;
        assert_eq!(cluster.status(B).waiting, Some(Wait::Voters(vec![id(A)])));
        assert!(cluster.status(B).is_doubted());
        cluster.replicas(B).vouch(GROUP).unwrap();
        cluster.commit(5).await;
        assert_eq!(cluster.status(B).demoted, []);
        cluster.restart(A);
        cluster.settle().await;
    });
}

#[test]
fn a_word_is_asked_for_though_the_voter_that_is_of_no_help_still_answers() {
    tell(&Settings::default(), async |cluster| {
        cluster.register.borrow_mut().is_read_only = true;
        freeze_c(cluster).await;
        cluster.awaits_word.set(true);
        cluster.restart_empty(A);
        cluster.machines[C].resume();
        cluster.assert_no_leader_among(&NODES).await;
        assert!(cluster.status(B).is_doubted());
        cluster.replicas(B).vouch(GROUP).unwrap();
        cluster.commit(5).await;
    });
}

/// After `mishap` the group must serve: by itself, or with no register on an operator's word.
fn tell_both_ways(settings: &Settings, mishap: impl AsyncFn(&Cluster)) {
    for is_read_only in [false, true] {
        tell(settings, async |cluster| {
            cluster.register.borrow_mut().is_read_only = is_read_only;
            mishap(cluster).await;
            cluster.sim.sleep(Duration::from_secs(4)).await;
            for node in cluster.nodes_up().filter(|_| is_read_only) {
                cluster.replicas(node).vouch_for_the_doubted();
            }
            cluster.commit_among(&[A, B, C, D], 5).await;
            for node in NODES
                .into_iter()
                .filter(|&it| !cluster.machines[it].is_up())
            {
                cluster.restart(node);
            }
            cluster.settle().await;
        });
    }
}

#[test]
pub fn one_that_is_ahead_of_the_last_voter_is_elected() {
    tell_both_ways(&Settings::default(), async |cluster| {
        freeze_c(cluster).await;
        let leadership = cluster.leadership_of(A).await;
        cluster.isolate(B);
        let _never_committed = cluster.propose(&leadership);
        cluster.machines[C].resume();
        cluster.sim.sleep(Duration::from_millis(600)).await;
        cluster.machines[A].crash();
        cluster.sim.network().heal();
        assert!(cluster.status(C).synced > cluster.status(B).synced);
    });
}

/// Leaves C, which is demoted, with an entry that B lacks, and a candidacy at only some of the keepers.
/// That can be read, and yet never be written.
async fn leave_a_candidacy_half_written(cluster: &Cluster) {
    cluster.register.borrow_mut().lacks_a_keeper = true;
    let leadership = cluster.leadership_of(A).await;
    cluster.isolate(B);
    let _never_committed = cluster.propose(&leadership);
    // C gets that entry, but is still asking when A gives up, and so is not promoted.
    cluster.register.borrow_mut().is_silent = true;
    cluster.restart(C);
    cluster.sim.wait_until(|| !leadership.is_current()).await;
    cluster.sim.sleep(Duration::from_secs(2)).await;
    cluster.register.borrow_mut().is_silent = false;
    cluster.sim.sleep(A_LONG_TIME).await;
}

#[test]
pub fn voters_that_restart_behind_the_demoted_go_on_without_the_register() {
    tell(&Settings::default(), async |cluster| {
        lose_c(cluster).await;
        let old = cluster.copy_disk(A);
        leave_a_candidacy_half_written(cluster).await;
        cluster.restart_from(A, &old);
        cluster.restart(B);
        cluster.sim.network().heal();
        cluster.commit(5).await;
        cluster.settle().await;
    });
}

/// Its term's first entry may have been committed with its vote, so only C can be elected.
#[test]
pub fn voters_that_lack_the_last_term_of_the_demoted_wait_for_the_register_or_a_word() {
    tell(&Settings::default(), async |cluster| {
        lose_c(cluster).await;
        let old = [A, B].map(|it| (it, cluster.copy_disk(it)));
        cluster.restart(A);
        cluster.sim.sleep(A_LONG_TIME).await;
        leave_a_candidacy_half_written(cluster).await;
        (old.iter()).for_each(|(node, disk)| cluster.restart_from(*node, disk));
        cluster.sim.network().heal();
        cluster.assert_no_leader_among(&NODES).await;
        let waits = [Wait::CatchingUp, Wait::CatchingUp, Wait::Voters(Vec::new())];
        assert_eq!(NODES.map(|it| cluster.status(it).waiting), waits.map(Some));
        cluster.replicas(C).vouch_for_the_doubted();
        cluster.commit(5).await;
    });
}

fn begin_to_replace_c(cluster: &Cluster) {
    cluster.plans[0].borrow_mut().aim(&[A, B, D]);
    cluster.restart(D);
    cluster.follow_plans();
}

#[test]
fn the_rest_serve_at_whatever_step_of_a_replacement_a_voter_dies() {
    for (second, delay_ms) in (0..12).flat_map(|it| [(A, 60 * it), (B, 60 * it)]) {
        tell_both_ways(&Settings::default(), async |cluster| {
            freeze_c(cluster).await;
            begin_to_replace_c(cluster);
            cluster.sim.sleep(Duration::from_millis(delay_ms)).await;
            cluster.machines[second].crash();
            cluster.machines[C].resume();
        });
    }
}

#[test]
pub fn a_voter_that_missed_the_end_of_a_replacement_is_not_elected_by_the_replaced() {
    tell(&Settings::default(), async |cluster| {
        freeze_c(cluster).await;
        // The goal, the announcement and the joint entry.
        let joint = cluster.status(A).applied + 3;
        begin_to_replace_c(cluster);
        cluster
            .sim
            .wait_until(|| cluster.status(A).applied >= joint)
            .await;
        for (one, other) in [(A, B), (A, C), (D, B), (D, C)] {
            cluster
                .sim
                .network()
                .cut(&cluster.machines[one], &cluster.machines[other]);
        }
        cluster.machines[C].resume();
        cluster.commit_among(&[A], 5).await;
        cluster.assert_no_leader_among(&[B, C]).await;
        cluster.settle().await;
    });
}

#[test]
pub fn a_word_helps_though_the_group_has_moved_since_the_last_flush() {
    tell(&Settings::default(), async |cluster| {
        cluster.commit(5).await;
        cluster.sim.sleep(Duration::from_secs(1)).await;
        let store = cluster.machines[B].disk().store;
        cluster.machines[B].run(store.flush()).await.unwrap();
        cluster.plans[0].borrow_mut().aim(&[D, B, C]);
        cluster.restart(D);
        cluster.settle().await;
        cluster.machines[C].cut_power();
        cluster.sim.sleep(A_LONG_TIME).await;
        cluster.commit_among(&[D], 5).await;
        for node in [B, D] {
            cluster.machines[node].cut_power();
        }
        for node in [B, C] {
            cluster.restart(node);
        }
        cluster.sim.sleep(Duration::from_secs(4)).await;
        for node in [B, C] {
            cluster.replicas(node).vouch_for_the_doubted();
        }
        cluster.commit(5).await;
    });
}

#[test]
pub fn a_member_that_only_the_leader_cannot_reach_keeps_its_vote() {
    tell(&Settings::default(), async |cluster| {
        cluster.register.borrow_mut().is_read_only = true;
        cluster.has_relays.set(true);
        cluster.restart_all();
        cluster.settle().await;
        cluster
            .sim
            .network()
            .cut(&cluster.machines[A], &cluster.machines[C]);
        cluster.sim.sleep(A_LONG_TIME).await;
        cluster.machines[A].crash();
        cluster.commit(5).await;
    });
}

#[test]
fn one_that_returns_before_its_replacement_has_a_copy_votes_until_then() {
    tell(&Settings::default(), async |cluster| {
        lose_c(cluster).await;
        cluster.plans[0].borrow_mut().aim(&[A, B, D]);
        cluster.follow_plans();
        cluster.sim.sleep(A_LONG_TIME).await;
        cluster.restart(C);
        cluster
            .sim
            .wait_until(|| cluster.status(A).demoted.is_empty())
            .await;
        cluster.restart(D);
        cluster.settle().await;
    });
}

#[test]
fn a_short_absence_costs_no_vote() {
    tell(&Settings::default(), async |cluster| {
        cluster.machines[C].pause();
        cluster.sim.sleep(Duration::from_secs(4)).await;
        cluster.machines[A].crash();
        cluster.machines[C].resume();
        cluster.commit(5).await;
    });
}

#[test]
pub fn a_dead_voter_is_demoted_in_six_seconds_whenever_the_lead_changes_hands() {
    for (tenths, has_power) in (5..=55).step_by(5).flat_map(|it| [(it, false), (it, true)]) {
        tell(&Settings::default(), async |cluster| {
            cluster.commit(5).await;
            cluster
                .sim
                .sleep(Duration::from_millis(4000 + 130 * cluster.sim.seed()))
                .await;
            match has_power {
                true => cluster.machines[C].crash(),
                false => cluster.machines[C].cut_power(),
            }
            cluster.sim.sleep(Duration::from_millis(100 * tenths)).await;
            cluster.replicas(A).commons().set_cut_off(true);
            cluster
                .sim
                .sleep(Duration::from_millis(100 * (60 - tenths)))
                .await;
            assert_eq!(cluster.status(B).role, multiraft::Role::Leader);
            cluster.restart(A);
            cluster.sim.sleep(A_LONG_TIME).await;
            assert!(cluster.is_recovered(A), "after {tenths} tenths");
            cluster.commit(5).await;
        });
    }
}
