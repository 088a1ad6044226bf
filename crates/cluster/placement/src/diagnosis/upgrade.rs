//! How far a rolling upgrade has got.

use base::ClusterVersion;

use super::list;
use crate::{ClusterStatus, NodeStatus, Standing};

/// More than this many nodes are counted, and not named.
const MAX_NAMED: usize = 8;

impl ClusterStatus {
    /// The newest cluster version that any node supports, unless that is in force already.
    pub fn offered_version(&self) -> Option<ClusterVersion> {
        let newest = (self.admitted().filter_map(|it| it.versions))
            .map(|it| it.newest)
            .max()?;
        (newest > self.cluster_version?).then_some(newest)
    }

    /// Says which nodes stand in the way of `version`, if any does.
    pub fn laggards(&self, version: ClusterVersion) -> Option<String> {
        let laggards = self.admitted().filter(|it| !it.supports(version));
        let describe =
            |it: &NodeStatus| format!("{} ({})", it.name, it.release.as_deref().unwrap_or("down"));
        let laggards = Vec::from_iter(laggards.map(describe));
        match laggards.len() {
            0 => None,
            1..=MAX_NAMED => Some(list(laggards.iter().map(String::as_str))),
            many => Some(format!("{many} nodes")),
        }
    }

    pub(super) fn remark_on_upgrade(&self) -> Option<String> {
        // With no leader, the oracles may show the map as it was flushed before its last upgrade.
        let is_map_current = self.established && self.map.leader.is_some();
        let next = self.offered_version().filter(|_| is_map_current)?;
        let is_marked = |it: &NodeStatus| it.format >= Some(next);
        Some(match self.laggards(next) {
            Some(laggards) => format!("the upgrade to cluster version {next} waits for {laggards}"),
            None if self.admitted().any(is_marked) => {
                format!(
                    "the upgrade to cluster version {next} is finalized in part; run `ledgerline upgrade finalize` again"
                )
            }
            None => format!(
                "every node supports cluster version {next}; `ledgerline upgrade finalize` begins it, and ends the way back"
            ),
        })
    }

    /// The nodes that have joined, and may go on taking part.
    pub fn admitted(&self) -> impl Iterator<Item = &NodeStatus> {
        (self.nodes.iter()).filter(|it| it.id.is_some() && it.standing != Standing::Evicted)
    }
}

impl NodeStatus {
    fn supports(&self, version: ClusterVersion) -> bool {
        self.versions.is_some_and(|it| it.contains(version))
    }
}
