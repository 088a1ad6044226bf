//! Finds out the times of past timestamps, from whatever is left of a cluster.

use std::time::Duration;

use base::ClusterVersion;
use futures_util::future::join_all;
use oracle::Calendar;
use placement::{NodeInfo, Role};

use super::fence::Fence;
use crate::admin::Admin;
use crate::histories::{AskHistories, Histories};

/// A data node reads the history of each of its replicas.
const HISTORIES_TIMEOUT: Duration = Duration::from_secs(10);

impl Admin {
    /// A calendar for [`Calendar::time_of`], whose times may be too early and are not too late. It needs no primary.
    ///
    /// The oracles that are left may have missed some leads, and none is logged before cluster version 9.
    /// But every shard logs each primary that it meets, and a primary can leap only so far.
    pub async fn cautious_calendar(&self) -> Calendar {
        let Ok(survey) = self.survey().await else {
            return Calendar::default();
        };
        let Some(map) = &survey.map else {
            return Calendar::default();
        };
        // Nodes answer only in their own generation.
        let mut fence = Fence::new(&self.host, map);
        fence.catch_up(&survey).await;
        let links = fence.links;
        let oracles = oracle::Client::new(&self.host, &links, map.oracles());
        let logged = match map.cluster_version() >= ClusterVersion::V9 {
            true => Some(oracles.known_calendar().await),
            false => None,
        };
        let has_histories = |node: &&NodeInfo| {
            node.role != Role::Coordinator
                && survey.of(node).is_some()
                && map.cluster_version() >= ClusterVersion::V8
        };
        let ask = |node: &NodeInfo| {
            links
                .to(&node.address)
                .call(&AskHistories, HISTORIES_TIMEOUT)
        };
        let answers = join_all(map.members().filter(has_histories).map(ask)).await;
        let answers = Vec::from_iter(answers.into_iter().flatten());
        let (timeline, window) = Histories::latest_in(&answers);
        timeline.cautious_calendar(logged, window)
    }
}
