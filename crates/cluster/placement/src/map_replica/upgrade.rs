//! Raises the cluster version on an operator's word, and keeps out the nodes that do not support it.
//!
//! That a node supports a version says nothing of its next start. So the version rises only once every
//! folder is marked, which no earlier release opens. A coordinator has no folder, but must join at each
//! start, and a leader whose own folder is marked refuses it then.

use base::{ClusterVersion, VersionRange};
use futures_util::future::join_all;

use super::Leader;
use crate::map::Change;
use crate::messages::{AskReport, Setback, TIMEOUT};
use crate::survey::ask_each;
use crate::{NodeInfo, Refusal, Role};

impl Leader<'_> {
    pub async fn upgrade(&self, version: ClusterVersion) -> Result<ClusterVersion, Setback> {
        let map = self.map_replica.map()?;
        let is_marked = self.map_replica.reporter.format() >= Some(version);
        let members = map.members().filter(|it| !map.has_removed(it.id));
        let answers = join_all(members.map(|it| self.is_ready(it, version))).await;
        if is_marked && answers.into_iter().all(|it| it)
            || base::planted!("upgrade-on-the-operators-word")
        {
            self.propose_all(&[Change::Upgrade(version)]).await;
        }
        Ok(self.map_replica.map()?.cluster_version())
    }

    /// The newest cluster version that this node supports, and every member that answers.
    pub(super) async fn newest_common_version(&self) -> ClusterVersion {
        let state = self.map_replica;
        let map = state.map().ok();
        let members = map.iter().flat_map(|map| map.members());
        let reports = ask_each(&state.links, members.map(|it| &it.address), &AskReport).await;
        let versions = reports.iter().map(|it| it.versions.newest);
        versions.fold(state.reporter.versions().newest, Ord::min)
    }

    async fn is_ready(&self, node: &NodeInfo, version: ClusterVersion) -> bool {
        let report = (self.map_replica.links.to(&node.address)).call(&AskReport, TIMEOUT);
        report.await.is_ok_and(|it| {
            it.profile == node.profile()
                && it.versions.contains(version)
                && (node.role == Role::Coordinator || it.format >= Some(version))
        })
    }

    /// A map that names no version was opened straight from an earlier one, at which a `node` of the
    /// release before would take the cluster to be. So the map names its version before that node sees it.
    pub(super) async fn record_version_for(&self, node: VersionRange) -> Result<(), Setback> {
        let map = self.map_replica.map()?;
        let in_force = map.cluster_version();
        if node.oldest < in_force && map.is_established() && map.recorded_version().is_none() {
            self.propose(&Change::Upgrade(in_force)).await?;
        }
        Ok(())
    }

    /// Refuses a node that lacks the cluster's version, or the one that is being finalized.
    pub(super) fn check_versions(&self, node: VersionRange) -> Result<(), Setback> {
        let in_force = self.map_replica.map()?.cluster_version();
        let marked = (self.map_replica.reporter.format())
            .filter(|_| !base::planted!("admit-an-old-node-while-finalizing"));
        let mut needed = [in_force]
            .into_iter()
            .chain(marked.filter(|it| *it > in_force));
        match needed.find(|it| !node.contains(*it)) {
            Some(cluster) => Err(Refusal::Version { cluster, node }.into()),
            None => Ok(()),
        }
    }
}
