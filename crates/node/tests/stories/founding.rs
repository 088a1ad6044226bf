//! One explicit command founds a cluster, once.

use std::time::Duration;

use base::VersionRange;
use futures_util::future::join;
use node::{Admin, ClusterStatus, InitError, InitOptions, NodeState};
use simhost::Conditions;

use crate::cluster::{DATA, ORACLES, everyone, has_leaders, node, tell};

/// A moment that may fall anywhere in a founding.
fn a_moment(sim: &simhost::Sim) -> Duration {
    Duration::from_millis(sim.host().random() % 1500)
}

#[test]
fn nodes_wait_for_init_and_say_so() {
    tell(async |cluster| {
        cluster.start(&everyone());
        let status = cluster.settled().await;
        assert_eq!((status.cluster, status.nodes.len()), (None, 7));
        for node in status.nodes {
            assert_eq!(node.state, NodeState::Waiting);
            assert!(node.waiting.unwrap().contains("ledgerline init"));
        }
    });
}

#[test]
fn init_through_one_oracle_spreads_shards_over_the_nodes_that_are_waiting() {
    tell(async |cluster| {
        cluster.start(&everyone());
        cluster.start(&["data-4"]);
        cluster.status_when(|status| status.nodes.len() == 8).await;
        let admin = Admin::new(
            &cluster.sim.host(),
            &[cluster.machine("oracle-3").address()],
        );
        let status = admin.init(InitOptions::default()).await.unwrap();
        assert!(has_leaders(&status));
        assert_eq!(
            (status.shards.len(), node(&status, "data-4").replicas),
            (4, 3)
        );
        assert_eq!(status.nodes.iter().filter(|node| node.primary).count(), 1);
    });
}

fn assert_speaks_of_no_upgrade(status: &ClusterStatus) {
    let remarks = status.remarks().concat().join("\n");
    assert!(!remarks.contains("cluster version"), "{remarks}");
    if status.established {
        let newest = VersionRange::THIS_BUILD.newest;
        assert_eq!(status.cluster_version, Some(newest));
    }
}

#[test]
fn a_new_cluster_has_no_upgrade_to_finalize_at_any_moment_of_its_founding() {
    tell(async |cluster| {
        cluster.start(&everyone());
        let watching = async {
            let admin = cluster.admin();
            for _ in 0..500 {
                (admin.status().await.iter()).for_each(assert_speaks_of_no_upgrade);
                cluster.sim.sleep(Duration::from_millis(5)).await;
            }
        };
        assert_speaks_of_no_upgrade(&join(cluster.init(), watching).await.0.unwrap());
    });
}

#[test]
fn nodes_and_init_may_start_in_any_order() {
    tell(async |cluster| {
        let starting = async {
            let mut names = everyone();
            names.sort_by_cached_key(|_| cluster.sim.host().random());
            for name in names {
                cluster.sim.sleep(a_moment(cluster.sim)).await;
                cluster.start(&[name]);
            }
        };
        join(cluster.init(), starting).await.0.unwrap();
        assert_eq!(cluster.healthy().await.nodes.len(), 7);
    });
}

#[test]
fn a_cluster_is_founded_over_a_network_that_loses_repeats_and_reorders() {
    tell(async |cluster| {
        cluster.sim.network().set_conditions(Conditions {
            loss: 0.02,
            repetition: 0.05,
            lateness: 0.05,
            reset: 0.005,
            ..Conditions::default()
        });
        cluster.start(&everyone());
        cluster.admin().init(InitOptions::default()).await.unwrap();
    });
}

#[test]
fn init_with_too_few_data_nodes_founds_nothing_and_can_be_repeated() {
    tell(async |cluster| {
        cluster.start(&ORACLES);
        cluster.start(&DATA[..2]);
        let error = cluster.init().await.unwrap_err();
        assert!(error.to_string().contains("2 of 3 data nodes"), "{error}");
        assert_eq!(cluster.settled().await.cluster, None);

        cluster.start(&DATA[2..]);
        cluster.init().await.unwrap();
    });
}

#[test]
fn a_second_init_is_refused_and_changes_nothing() {
    tell(async |cluster| {
        let before = cluster.found().await;
        assert_eq!(cluster.init().await, Err(InitError::AlreadyFounded));
        let after = cluster.healthy().await;
        assert_eq!((after.cluster, after.shards.len()), (before.cluster, 3));
    });
}

#[test]
fn of_two_inits_that_disagree_one_wins() {
    tell(async |cluster| {
        cluster.start(&everyone());
        let init = async |shards| {
            let options = InitOptions {
                shards: Some(shards),
                ..InitOptions::default()
            };
            cluster
                .admin()
                .init(options)
                .await
                .map(|status| status.shards.len())
        };
        match join(init(4), init(5)).await {
            (Ok(won), Err(lost)) | (Err(lost), Ok(won)) => {
                assert_eq!(lost, InitError::LaidOutOtherwise(won));
            }
            both => panic!("{both:?}"),
        }
    });
}

#[test]
fn an_init_cut_short_by_a_power_cut_and_a_lost_disk_can_be_repeated() {
    for victim in ["oracle-1", "oracle-2", "data-1"] {
        tell(async |cluster| {
            cluster.start(&everyone());
            let host = cluster.sim.host();
            let _perhaps_done = host.timeout(a_moment(cluster.sim), cluster.init()).await;
            for name in everyone() {
                cluster.machine(name).cut_power();
            }
            cluster.wipe(&[victim]);
            cluster.start(&everyone());
            let outcome = cluster.init().await;
            assert!(
                matches!(outcome, Ok(_) | Err(InitError::AlreadyFounded)),
                "{outcome:?}"
            );
            let status = cluster.healthy().await;
            assert_eq!(status.nodes.len(), 7);
            assert_speaks_of_no_upgrade(&status);
        });
    }
}

#[test]
fn init_never_founds_a_second_cluster_on_wiped_oracles() {
    tell(async |cluster| {
        let founded = cluster.found().await.cluster;
        cluster.crash(&ORACLES);
        cluster.wipe(&ORACLES[..2]);
        cluster.start(&ORACLES[..2]);
        cluster.start(&DATA);
        let error = cluster.init().await.unwrap_err();
        assert!(error.to_string().contains("does not answer"), "{error}");

        cluster.start(&ORACLES[2..]);
        assert_eq!(cluster.init().await, Err(InitError::AlreadyFounded));
        assert_eq!(cluster.healthy().await.cluster, founded);
    });
}

#[test]
fn oracles_that_were_told_different_things_found_nothing() {
    tell(async |cluster| {
        cluster.start(&everyone());
        let mut config = cluster.config("oracle-2");
        config.name = "oracle-1".into();
        drop(cluster.launch("oracle-2", config));
        let error = cluster.init().await.unwrap_err();
        assert!(error.to_string().contains("same name"), "{error}");
    });
}
