//! Raises the cluster version, once every node runs a build that supports a later one.

use std::rc::Rc;
use std::time::Duration;

use base::{ClusterVersion, VersionRange};
use futures_util::future::join_all;

use super::{Leader, State};
use crate::map::Change;
use crate::messages::{AskReport, TIMEOUT};
use crate::{NodeInfo, Role};

const PAUSE: Duration = Duration::from_secs(5);

impl State {
    /// Ends once the cluster has reached the newest of this node's `own` versions.
    pub(super) async fn upgrade(self: Rc<Self>, own: VersionRange) {
        while self.edition().map().cluster_version() < own.newest {
            self.host.sleep(PAUSE).await;
            if let Ok(leader) = self.leader()
                && let Some(version) = leader.version_for_all().await
            {
                leader.propose_all(&[Change::Upgrade(version)]).await;
            }
        }
    }
}

impl Leader<'_> {
    /// A later version that all support. A node that keeps data must answer, since it could not
    /// return otherwise. A silent coordinator has nothing to lose, and is refused if it returns too old.
    async fn version_for_all(&self) -> Option<ClusterVersion> {
        let map = self.map_replica.map().ok()?;
        let ask =
            |node: &NodeInfo| (self.map_replica.links.to(&node.address)).call(&AskReport, TIMEOUT);
        let members = Vec::from_iter(map.members().filter(|it| !map.has_removed(it.id)));
        let reports = join_all(members.iter().copied().map(ask)).await;
        let mut newest = Vec::new();
        for (node, report) in members.into_iter().zip(reports) {
            match report.ok().filter(|it| it.profile == node.profile()) {
                Some(report) => newest.push(report.versions.newest),
                None if node.role == Role::Coordinator => {}
                None => return None,
            }
        }
        // One that joined meanwhile has not been asked.
        let is_unchanged = self.map_replica.map().ok()?.nodes() == map.nodes();
        (newest.into_iter().min()).filter(|it| is_unchanged && *it > map.cluster_version())
    }
}
