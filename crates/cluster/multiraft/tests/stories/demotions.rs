//! A voter that stays silent is demoted, so that the others can restart without it.

use std::time::Duration;

use multiraft::{Settings, Wait};

use crate::cluster::{A, A_LONG_TIME, B, C, Cluster, D, GROUP, id, tell, tiny};

async fn lose_c(cluster: &Cluster) {
    cluster.machines[C].cut_power();
    cluster.sim.sleep(A_LONG_TIME).await;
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
fn one_that_returns_says_that_it_waits_until_it_has_its_vote() {
    tell(&Settings::default(), async |cluster| {
        cluster.machines[C].pause();
        cluster.sim.sleep(A_LONG_TIME).await;
        cluster.slow_disk(B, Duration::from_millis(500));
        cluster.machines[C].resume();
        cluster.sim.sleep(Duration::from_millis(150)).await;
        assert!(!cluster.is_recovered(C));
        cluster.sim.wait_until(|| cluster.is_recovered(C)).await;
        assert_eq!(cluster.status(A).demoted, []);
    });
}

#[test]
fn a_leader_is_not_taken_for_demoted_by_a_late_heartbeat() {
    tell(&Settings::default(), async |cluster| {
        cluster.sim.network().intercept(|frame| match frame.to {
            "d" => simhost::Fate::Repeat,
            _ => simhost::Fate::Deliver,
        });
        cluster.plans[0].borrow_mut().aim(&[D, A, B]);
        cluster.restart(D);
        cluster.follow_plans();
        cluster.sim.sleep(Duration::from_millis(300)).await;
        cluster.sim.network().intercept(|_| simhost::Fate::Deliver);
        cluster.settle().await;
        cluster.sim.network().release();
        cluster.sim.sleep(Duration::from_secs(1)).await;
        assert!(cluster.is_recovered(D));
    });
}

#[test]
fn one_that_returns_too_late_to_be_promoted_votes_on_an_operators_word() {
    tell(&Settings::default(), async |cluster| {
        lose_c(cluster).await;
        cluster.machines[A].crash();
        cluster.restart(C);
        cluster.assert_no_leader_among(&[B, C]).await;
        assert_eq!(cluster.status(B).waiting, Some(Wait::Voters(vec![id(A)])));
        for node in [B, C] {
            assert!(cluster.status(node).is_doubted());
            cluster.replicas(node).vouch(GROUP).unwrap();
        }
        cluster.commit(5).await;
        assert_eq!(cluster.status(B).demoted, []);
        cluster.restart(A);
        cluster.settle().await;
    });
}

async fn vouch_for_the_doubted(cluster: &Cluster) {
    cluster.sim.sleep(Duration::from_secs(4)).await;
    for node in cluster
        .nodes_up()
        .filter(|&it| cluster.status(it).is_doubted())
    {
        _ = cluster.replicas(node).vouch(GROUP);
    }
}

#[test]
fn one_that_is_ahead_of_the_last_voter_is_elected_on_an_operators_word() {
    tell(&Settings::default(), async |cluster| {
        cluster.machines[C].pause();
        cluster.sim.sleep(A_LONG_TIME).await;
        let leadership = cluster.leadership_of(A).await;
        cluster.isolate(B);
        let _never_committed = cluster.propose(&leadership);
        cluster.machines[C].resume();
        cluster.sim.sleep(Duration::from_millis(600)).await;
        cluster.machines[A].crash();
        cluster.sim.network().heal();
        assert!(cluster.status(C).synced > cluster.status(B).synced);
        vouch_for_the_doubted(cluster).await;
        cluster.commit(5).await;
        cluster.restart(A);
        cluster.settle().await;
    });
}

#[test]
fn an_operators_word_helps_at_whatever_step_of_a_replacement_a_voter_dies() {
    for (second, delay_ms) in (0..12).flat_map(|it| [(A, 60 * it), (B, 60 * it)]) {
        tell(&Settings::default(), async |cluster| {
            cluster.machines[C].pause();
            cluster.sim.sleep(Duration::from_secs(7)).await;
            cluster.plans[0].borrow_mut().aim(&[A, B, D]);
            cluster.restart(D);
            cluster.follow_plans();
            cluster.sim.sleep(Duration::from_millis(delay_ms)).await;
            cluster.machines[second].crash();
            cluster.machines[C].resume();
            vouch_for_the_doubted(cluster).await;
            cluster.commit_among(&[A, B, C, D], 5).await;
            cluster.restart(second);
            cluster.settle().await;
        });
    }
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
