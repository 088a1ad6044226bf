//! A shard and the oracles each lose two disks, so that neither can show the other to be behind.
//! Only another shard knows, which has finished a commit that both lack.

use std::time::Duration;

use node::Loss;

use crate::cluster::{A_WHILE, Cluster, ORACLES, Recover, tell, tell_catching};
use crate::cold_copies::Copies;
use crate::last_copy::{RESOLVING, add_to_every_row, count};
use crate::whole_books::fill_two_shards;

/// The third oracle and the third of `lost` miss a commit, and the power fails as soon as it is finished.
async fn miss_a_commit(cluster: &Cluster<'_>, lost: &[&str], whole: &[&str]) {
    cluster.sim.sleep(RESOLVING).await;
    cluster.crash(&[lost[2], ORACLES[2]]);
    cluster.sim.sleep(A_WHILE / 5).await;
    add_to_every_row(cluster).await;
    cluster.sim.sleep(Duration::from_millis(20)).await;
    let all = [lost, whole, &ORACLES, &["coordinator-1"]].concat();
    (all.iter()).for_each(|name| cluster.machine(name).cut_power());
}

async fn go_back(cluster: &Cluster<'_>) {
    cluster.settled().await;
    let plan = cluster.admin().go_back(|_| true).await;
    assert_eq!(count(cluster).await, [20, 20], "after {plan:?}");
    assert!(matches!(plan.unwrap().loss, Some(Loss::After(_))));
}

#[test]
fn a_finish_in_a_shards_log_shows_that_the_oracles_are_behind() {
    tell_catching(&["forget-how-far-the-oracles-had-got"], async |cluster| {
        let [lost, whole] = fill_two_shards(cluster).await;
        miss_a_commit(cluster, &lost, &whole).await;
        cluster.wipe(&[&lost[..2], &ORACLES[..2]].concat());
        cluster.start(&[&ORACLES[..], &lost, &whole].concat());
        go_back(cluster).await;
    });
}

#[test]
fn two_empty_oracles_wait_for_every_data_node() {
    tell_catching(
        &["refill-oracles-with-a-data-node-unheard"],
        async |cluster| {
            let [lost, whole] = fill_two_shards(cluster).await;
            miss_a_commit(cluster, &lost, &whole).await;
            cluster.wipe(&[&lost[..2], &ORACLES[..2]].concat());
            cluster.start(&[&ORACLES[..], &lost].concat());
            assert_eq!(cluster.settled().await.oracle.leader, None);
            cluster.start(&whole);
            go_back(cluster).await;
        },
    );
}

#[test]
fn an_operator_can_give_up_the_data_node_that_they_wait_for() {
    tell(async |cluster| {
        let [first, _] = fill_two_shards(cluster).await;
        cluster.crash(&first[..1]);
        cluster.wipe(&ORACLES[..2]);
        cluster.start(&ORACLES[..2]);
        let why = cluster.settled().await.oracle.waiting.expect("it waits");
        assert!(why.contains("`ledgerline recover`"), "{why}");
        cluster.admin().go_back(|_| true).await.unwrap();
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn a_data_node_does_not_join_oracles_that_went_on_from_old_disks_while_it_was_down() {
    tell_catching(&["join-oracles-that-are-behind"], async |cluster| {
        let [lost, whole] = fill_two_shards(cluster).await;
        let copies = Copies::take(cluster, &[&ORACLES[..], &lost].concat()).await;
        miss_a_commit(cluster, &lost, &whole).await;
        copies.put_back(cluster).await;
        assert!(cluster.settled().await.oracle.leader.is_some());
        cluster.start(&whole);
        let why = cluster.settled().await.shards[1].group.waiting.clone();
        let why = why.expect("it waits");
        assert!(why.contains("commits that the oracles have lost"), "{why}");
    });
}
