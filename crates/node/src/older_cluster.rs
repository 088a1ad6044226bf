//! Keeps a node out of a running cluster whose version is older than any that this build serves in.
//!
//! This build takes such a cluster's data directories for ones of its own oldest version. That is right only
//! once every node of the earlier release has stopped. So it asks before it marks or opens its own.

use std::time::Duration;

use base::{Address, ClusterVersion, Host};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use placement::messages::AskReport;

/// A node that is cut off from every oracle starts this much later.
const TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
#[error(
    "the oracle at {oracle} runs a cluster of version {version}, and a rolling upgrade to this release \
     starts from version {oldest}; nothing has been changed\n\
     hint: start this node with its earlier release again. Then upgrade to 0.4.1 and run \
     `ledgerline upgrade finalize`, or stop every node before you start any with this release",
    oldest = ClusterVersion::FIRST
)]
pub struct OlderCluster {
    oracle: Address,
    version: ClusterVersion,
}

/// Goes by the first of the `oracles` that answers. An oracle's data directory is marked with a version
/// before its cluster reaches that.
pub async fn refuse_older_cluster(host: &Host, oracles: &[Address]) -> Result<(), OlderCluster> {
    let ask = async |oracle: &Address| {
        let version = match rpc::ask_any_release(host, oracle, &AskReport).await? {
            Ok(report) => report.format?,
            Err(versions) => versions.newest,
        };
        let oracle = oracle.clone();
        Some(OlderCluster { oracle, version })
    };
    let answers = FuturesUnordered::from_iter(oracles.iter().map(ask));
    let mut answers = answers.filter_map(std::future::ready);
    match host.timeout(TIMEOUT, answers.next()).await {
        Ok(Some(found)) if found.version < ClusterVersion::FIRST => Err(found),
        _ => Ok(()),
    }
}
