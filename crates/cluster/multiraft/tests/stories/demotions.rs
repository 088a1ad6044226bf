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
