//! Nodes that come back with an empty disk, an old one, or somebody else's.

use node::{Refusal, Role, StartError};

use crate::cluster::{DATA, ORACLES, everyone, has_leaders, node, tell};

#[test]
fn a_wiped_node_gets_its_id_back_and_can_then_stand_in_for_another() {
    for (wiped, other) in [("data-1", "data-2"), ("oracle-1", "oracle-2")] {
        tell(async |cluster| {
            let before = cluster.found().await;
            cluster.wipe(&[wiped]);
            let back = cluster.launch(wiped, cluster.config(wiped)).await.unwrap();
            assert_eq!(Some(back.id()), node(&before, wiped).id);
            assert_eq!(cluster.healthy().await.cluster, before.cluster);

            cluster.crash(&[other]);
            assert!(has_leaders(&cluster.settled().await));
        });
    }
}

#[test]
fn a_shard_that_has_lost_every_copy_does_not_start_afresh() {
    tell(async |cluster| {
        cluster.found().await;
        cluster.wipe(&DATA);
        cluster.start(&DATA);
        for shard in cluster.settled().await.shards {
            let why = shard.group.waiting.expect("it has no leader");
            assert!(why.contains("every replica is empty"), "{why}");
        }
    });
}

#[test]
fn a_copy_of_a_disk_from_the_middle_of_founding_does_no_harm() {
    for name in ["oracle-1", "oracle-3", "data-1"] {
        tell(async |cluster| {
            cluster.start(&everyone());
            let copying = async {
                cluster.status_when(|status| status.cluster.is_some()).await;
                cluster.machine(name).drive().copy()
            };
            let (founded, early) = futures_util::future::join(cluster.init(), copying).await;
            cluster.crash(&everyone());
            cluster.machine(name).drive().restore(&early);
            cluster.start(&everyone());
            assert_eq!(cluster.healthy().await.cluster, founded.unwrap().cluster);
        });
    }
}

#[test]
fn another_nodes_folder_is_refused_and_left_as_it_was() {
    tell(async |cluster| {
        cluster.found().await;
        let (mut renamed, mut recast) = (cluster.config("data-1"), cluster.config("data-1"));
        renamed.name = "data-9".into();
        recast.role = Role::Coordinator;
        for config in [renamed, recast] {
            let error = cluster.refusal("data-1", config).await;
            assert!(
                error
                    .to_string()
                    .contains("belongs to the data node data-1"),
                "{error}"
            );
        }
        cluster.start(&["data-1"]);
        cluster.healthy().await;
    });
}

#[test]
fn a_folder_from_an_earlier_cluster_at_the_same_addresses_is_refused() {
    tell(async |cluster| {
        cluster.found().await;
        let names = [ORACLES[0], DATA[0]];
        let foreign = names.map(|name| cluster.machine(name).drive().copy());
        cluster.wipe(&everyone());
        cluster.found().await;

        for (name, image) in names.into_iter().zip(foreign) {
            cluster.crash(&[name]);
            cluster.machine(name).drive().restore(&image);
            let error = cluster.refusal(name, cluster.config(name)).await;
            assert!(
                matches!(error, StartError::Refused(Refusal::OtherCluster { .. })),
                "{error}"
            );
        }
    });
}

#[test]
fn another_nodes_store_beside_a_nodes_own_log_is_refused() {
    for (name, other) in [("data-1", "data-2"), ("oracle-1", "oracle-2")] {
        tell(async |cluster| {
            cluster.found().await;
            let store = cluster.machine(other).disk().store;
            cluster.machine(other).run(store.flush()).await.unwrap();
            let foreign = cluster.machine(other).drive().copy();
            cluster.crash(&[name]);
            cluster.machine(name).drive().restore_store(&foreign);
            let error = cluster.refusal(name, cluster.config(name)).await;
            assert!(matches!(error, StartError::OtherStore), "{error}");
        });
    }
}
