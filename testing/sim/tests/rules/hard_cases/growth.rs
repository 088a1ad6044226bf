//! A cluster that grows and heals with no operator.

use std::time::Duration;

use base::GroupId;
use placement::{REPLICAS, Settings, Stage, Standing};
use sim::{Balancing, Cluster, Layout, Member, Trial};
use simhost::Sim;

use super::under_load_on;
use crate::stage::SECOND;

const REPLACE_AFTER: Duration = Duration::from_secs(3);

fn among(data_nodes: usize, spares: usize, story: impl AsyncFn(&Sim, &Trial)) {
    let settings = Settings {
        replace_after: REPLACE_AFTER,
        calm: SECOND,
        ..Settings::default()
    };
    let layout = Layout {
        data_nodes,
        shards: data_nodes,
        balancing: Some(Balancing {
            spares,
            zones: 1,
            settings,
        }),
        ..Layout::default()
    };
    under_load_on(&layout, &[], story);
}

fn standing(cluster: &Cluster, member: &Member) -> Standing {
    cluster.map().node(cluster.id_of(member).unwrap()).standing
}

async fn assert_each_node_leads_one_shard_and_holds_three(cluster: &Cluster) {
    cluster.at_rest().await;
    let status = cluster.admin().status().await.unwrap();
    for member in cluster.living_data_nodes() {
        let node = status.nodes.iter().find(|it| it.name == member.name());
        assert_eq!(
            node.map(|it| (it.leaders, it.replicas)),
            Some((1, REPLICAS))
        );
    }
}

#[test]
fn nodes_that_join_one_after_another_take_their_shares_together() {
    among(3, 3, async |sim, trial| {
        while let Some(spare) = trial.cluster.spare() {
            spare.enlist();
            sim.sleep(SECOND / 2).await;
        }
        assert_each_node_leads_one_shard_and_holds_three(&trial.cluster).await;
        assert!(
            trial
                .cluster
                .map()
                .shards()
                .iter()
                .all(|it| it.replica_set == 0)
        );
    });
}

#[test]
fn a_doubling_outlives_the_leader_of_the_map_at_each_stage() {
    for stage in [Stage::Founding, Stage::Copying] {
        among(3, 3, async |sim, Trial { cluster, .. }| {
            cluster.data_nodes[3..].iter().for_each(Member::enlist);
            let has_come = || cluster.map().splits().iter().any(|it| it.stage == stage);
            sim.wait_until(has_come).await;
            cluster.leader(GroupId::MAP).unwrap().cut_power();
            assert_each_node_leads_one_shard_and_holds_three(cluster).await;
        });
    }
}

#[test]
fn a_node_lost_for_good_is_replaced_and_a_second_loss_then_costs_nothing() {
    among(5, 0, async |_, trial| {
        for victim in &trial.cluster.data_nodes[..2] {
            victim.bury();
            trial.cluster.at_rest().await;
            assert!(!trial.cluster.is_holder(victim));
        }
    });
}

#[test]
fn a_lost_node_that_returns_drops_what_it_held_and_is_used_again() {
    among(4, 0, async |sim, Trial { cluster, .. }| {
        let wanderer = &cluster.data_nodes[0];
        wanderer.cut_power();
        sim.wait_until(|| !cluster.is_holder(wanderer)).await;
        assert_eq!(standing(cluster, wanderer), Standing::Lost);

        wanderer.start();
        sim.wait_until(|| wanderer.node().is_some()).await;
        assert_eq!(wanderer.replicas(), []);
        cluster.at_rest().await;
        assert!(cluster.is_holder(wanderer));
    });
}

#[test]
fn nothing_moves_because_the_oracles_were_cut_off_or_the_map_changed_leaders() {
    among(5, 0, async |sim, Trial { cluster, .. }| {
        let version = cluster.map().version();
        for oracle in &*cluster.oracles {
            (cluster.network).isolate(oracle, cluster.data_nodes.iter().map(|it| &**it));
        }
        sim.sleep(3 * REPLACE_AFTER).await;
        cluster.leader(GroupId::MAP).unwrap().start();
        cluster.network.heal();
        sim.sleep(2 * REPLACE_AFTER).await;
        assert_eq!(cluster.map().version(), version);
    });
}

#[test]
fn a_split_whose_child_loses_a_node_is_made_again_elsewhere() {
    among(3, 3, async |sim, Trial { cluster, .. }| {
        cluster.data_nodes[3..].iter().for_each(Member::enlist);
        let doomed = &cluster.data_nodes[5];
        sim.wait_until(|| !cluster.map().splits().is_empty()).await;
        let child = cluster.map().splits()[0].child.id;
        doomed.bury();
        cluster.at_rest().await;
        assert!(cluster.map().has_abandoned(child));
        assert!(cluster.living_data_nodes().all(|it| cluster.is_holder(it)));
    });
}
