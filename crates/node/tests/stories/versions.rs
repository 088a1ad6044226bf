//! How a cluster moves on to a later version. Nodes report a wider range, to stand for a later release.

use base::{ClusterVersion, VersionRange};
use node::{Finalized, Refusal, StartError, UpgradeError};

use crate::cluster::{A_WHILE, Cluster, everyone, tell};

const CURRENT: ClusterVersion = VersionRange::THIS_BUILD.newest;
const NEXT: ClusterVersion = ClusterVersion(CURRENT.0 + 1);

async fn upgrade(cluster: &Cluster<'_>, name: &str) {
    let mut config = cluster.config(name);
    config.settings.placement.versions.newest = NEXT;
    cluster.launch(name, config).await.unwrap();
    cluster.healthy().await;
}

async fn version_after_a_while(cluster: &Cluster<'_>) -> ClusterVersion {
    cluster.sim.sleep(A_WHILE).await;
    let status = cluster.admin().status().await.unwrap();
    status.cluster_version.unwrap()
}

#[test]
fn the_version_rises_only_once_every_node_supports_it_and_an_operator_says_so_and_then_keeps_older_ones_out()
 {
    for last in ["oracle-2", "data-3", "coordinator-1"] {
        tell(async |cluster| {
            cluster.found().await;
            for name in everyone().into_iter().filter(|it| *it != last) {
                upgrade(cluster, name).await;
            }
            let refusal = cluster.admin().finalize().await.unwrap_err();
            assert!(
                refusal.to_string().contains(&format!("waits for {last} (")),
                "{refusal}"
            );
            upgrade(cluster, last).await;
            assert_eq!(version_after_a_while(cluster).await, CURRENT);
            assert_eq!(
                cluster.admin().finalize().await,
                Ok(Finalized::Raised(NEXT))
            );
            assert_eq!(version_after_a_while(cluster).await, NEXT);

            for name in ["data-1", "data-4", "coordinator-1"] {
                let error = cluster.refusal(name, cluster.config(name)).await;
                let is_too_old = matches!(error, StartError::Refused(Refusal::Version { .. }));
                assert!(is_too_old, "{error}");
            }
        });
    }
}

#[test]
fn the_version_waits_for_any_node_that_is_down() {
    for down in ["data-3", "coordinator-1"] {
        tell(async |cluster| {
            cluster.found().await;
            for name in everyone() {
                upgrade(cluster, name).await;
            }
            cluster.crash(&[down]);
            assert_eq!(version_after_a_while(cluster).await, CURRENT);
            let waits = UpgradeError::Laggards(NEXT, format!("{down} (down)"));
            assert_eq!(cluster.admin().finalize().await, Err(waits));
        });
    }
}
