//! Stores in which a scrub finds damage.

use base::{GroupId, ShardId};
use storage::Damage;

use crate::cluster::{A_WHILE, Cluster, DATA, everyone, integers, node, tell, tell_catching};

pub async fn found_with_rows(cluster: &Cluster<'_>) {
    cluster.found().await;
    let rows = "CREATE TABLE t AS SELECT generate_series(1, 30) id, repeat('x', 50000)";
    cluster.connect().await.query(rows).await.unwrap();
    // The stores are flushed, and the logs cut.
    cluster.sim.sleep(A_WHILE).await;
}

async fn assert_whole(cluster: &Cluster<'_>) {
    let connection = &mut cluster.connect().await;
    assert_eq!(integers(connection, "SELECT count(*) FROM t").await, [30]);
}

pub fn in_shard(shard: u32) -> Damage {
    let group = GroupId::from(ShardId(shard));
    Damage::Groups(group..=group)
}

#[test]
fn a_damaged_copy_is_refilled_with_no_operator_and_can_then_stand_in_for_another() {
    for (victim, other, damage) in [
        ("data-1", "data-2", in_shard(1)),
        ("data-1", "data-2", Damage::Everything),
        ("oracle-1", "oracle-2", Damage::Everything),
    ] {
        tell(async |cluster| {
            found_with_rows(cluster).await;
            let machine = cluster.machine(victim);
            machine.drive().rot(damage.clone());
            cluster.sim.sleep(A_WHILE).await;
            cluster.healthy().await;
            assert!(!machine.drive().is_rotten() && !machine.drive().has_set_aside());
            cluster.crash(&[other]);
            assert_whole(cluster).await;
        });
    }
}

#[test]
fn a_damaged_copy_is_kept_while_it_is_needed_and_the_status_says_so() {
    tell_catching(&["drop-a-damaged-copy-unasked"], async |cluster| {
        found_with_rows(cluster).await;
        cluster.crash(&["data-2"]);
        cluster.machine("data-1").drive().rot(in_shard(1));
        let status = cluster.settled().await;
        assert!(node(&status, "data-1").troubles()[0].contains("damaged"));
        assert_eq!(node(&status, "data-1").leaders, 0);
        assert_whole(cluster).await;
    });
}

#[test]
fn copies_that_are_all_damaged_are_all_kept() {
    tell_catching(&["drop-a-damaged-copy-unasked"], async |cluster| {
        found_with_rows(cluster).await;
        (DATA.iter()).for_each(|it| cluster.machine(it).drive().rot(in_shard(1)));
        cluster.start(&DATA);
        cluster.sim.sleep(A_WHILE).await;
        assert_whole(cluster).await;
    });
}

#[test]
fn a_node_does_not_restart_for_one_shard_while_another_needs_it() {
    tell(async |cluster| {
        cluster.start(&["data-4"]);
        cluster.start(&everyone());
        cluster.init().await.unwrap();
        let shards = cluster.healthy().await.shards;
        let mut elsewhere = shards
            .iter()
            .filter(|it| !it.group.replicas.contains(&"data-4".into()));
        let damage = in_shard(elsewhere.next().unwrap().id.0);
        cluster.crash(&["data-4"]);
        let machine = cluster.machine("data-1");
        machine.drive().rot(damage);
        cluster.sim.sleep(A_WHILE).await;
        assert!(machine.drive().is_rotten());
        cluster.start(&["data-4"]);
        cluster.sim.sleep(A_WHILE).await;
        assert!(!machine.drive().is_rotten());
    });
}

#[test]
fn no_node_may_stop_while_the_others_stores_are_damaged() {
    tell(async |cluster| {
        found_with_rows(cluster).await;
        let may_stop = async || cluster.admin().may_stop("data-1", A_WHILE / 4).await;
        may_stop().await.unwrap();
        (DATA.iter()).for_each(|it| cluster.machine(it).drive().rot(in_shard(1)));
        cluster.settled().await;
        let verdict = may_stop().await;
        assert!(
            matches!(verdict, Err(node::SpareError::Needed { .. })),
            "{verdict:?}"
        );
    });
}
