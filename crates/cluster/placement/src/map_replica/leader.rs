//! The changes that the map's leader makes.
//!
//! Several may be under way at once. Each is checked again as it is applied, so a leader proposes
//! and then looks at what the map has become.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use base::{GroupId, KeyId, NodeId, ShardId, codec};
use multiraft::{Deposed, Leadership, Replicas};

use super::State;
use super::forward::Arrival;
use crate::admission::Verdict;
use crate::layout::{default_shards, lay_out};
use crate::map::Change;
use crate::messages::{AskReport, Divide, Join, LayOut, SetRegions, Setback, Stand, TIMEOUT};
use crate::{ClusterMap, MAX_SHARDS, NodeInfo, REPLICAS, Refusal, Role, Standing};

pub(super) struct Leader<'a> {
    pub map_replica: &'a State,
    pub leadership: Leadership,
}

impl Leader<'_> {
    /// `key` is the one that the applicant's connection has proved.
    pub async fn admit(
        &self,
        join: &Join,
        key: Option<KeyId>,
        arrival: Arrival,
    ) -> Result<(NodeId, Rc<ClusterMap>), Setback> {
        let (host, nodes) = (
            &self.map_replica.host,
            self.map_replica.map()?.nodes().len(),
        );
        let turn = self.map_replica.door.take_turn(host.now(), nodes);
        host.sleep_until(turn.ok_or(Setback::Crowded)?).await;
        // A deposed leader could refuse a node that it has missed, or pass off an established
        // cluster as one whose shards may start afresh.
        self.leadership.confirm().await?;
        self.check_versions(join.report.versions)?;
        self.record_version_for(join.report.versions).await?;
        let applicant = &join.report.profile;
        let verdict = self.map_replica.map()?.judge(applicant, join.membership)?;
        if arrival == Arrival::Direct {
            self.map_replica.call_back(&join.report).await?;
        }
        if let Verdict::New { displaced } = verdict {
            for rival in displaced {
                if self.is_running(&rival).await {
                    return Err(Refusal::taken(applicant, rival.profile()).into());
                }
            }
            let map = self.map_replica.map()?;
            let may_be_in_one_history = applicant.role == Role::Data
                && map.is_established()
                && !base::planted!("count-out-a-data-nodes-id");
            let admit = match may_be_in_one_history {
                true => Change::AdmitByHash,
                false => Change::Admit,
            };
            self.propose(&admit(applicant.clone())).await?;
        }
        let map = self.map_replica.map()?;
        let id = map.recognise(applicant)?;
        if let Some(key) = key.filter(|key| map.node(id).key != Some(*key)) {
            self.propose(&Change::Identify(id, key)).await?;
        }
        // An upgrade may have been finalized meanwhile, with no question to this node.
        self.check_versions(join.report.versions)?;
        let map = self.map_replica.map()?;
        Ok((map.recognise(applicant)?, map))
    }

    pub async fn is_running(&self, node: &NodeInfo) -> bool {
        let link = self.map_replica.links.to(&node.address);
        let found = link.call(&AskReport, TIMEOUT).await;
        found.is_ok_and(|found| found.profile == node.profile())
    }

    pub async fn lay_out(&self, request: LayOut) -> Result<usize, Setback> {
        let map = self.map_replica.map()?;
        if map.shards().is_empty() {
            let nodes = self.data_nodes_up(&map);
            let copies = request.copies.clamp(REPLICAS, crate::MAX_COPIES);
            if nodes.len() < request.data_nodes.max(copies) {
                return Err(Setback::TooFewDataNodes(nodes.len()));
            }
            let count = (request.shards).unwrap_or_else(|| default_shards(&nodes));
            let nodes = Vec::from_iter(nodes.into_iter().map(|(node, _)| node));
            let shards = lay_out(&nodes, count.clamp(1, MAX_SHARDS), copies);
            self.propose(&Change::LayOut(shards)).await?;
        }
        Ok(self.map_replica.map()?.shards().len())
    }

    pub async fn stand(&self, Stand { node, from, to }: Stand) -> Result<Standing, Setback> {
        let change = match to {
            Standing::Evicted => Change::Evict(node),
            _ => Change::Stand { node, from, to },
        };
        self.propose(&change).await?;
        let map = self.map_replica.map()?;
        Ok(map
            .find_node(node)
            .map_or(Standing::Removed, |it| it.standing))
    }

    pub async fn divide(&self, request: Divide) -> Result<Option<ShardId>, Setback> {
        let Divide {
            parent,
            slots,
            replicas,
        } = request;
        let split = Change::Split {
            parent,
            slots,
            replicas,
        };
        self.propose(&split).await?;
        let map = self.map_replica.map()?;
        let child = map.groups().find(|it| it.slots == slots && it.id != parent);
        Ok(child.map(|child| child.id))
    }

    pub async fn set_regions(
        &self,
        SetRegions { from, to }: SetRegions,
    ) -> Result<Vec<String>, Setback> {
        if self.map_replica.map()?.cluster_version() >= base::ClusterVersion::V8 {
            self.propose(&Change::SetRegions { from, to }).await?;
        }
        Ok(self.map_replica.map()?.regions().names().to_vec())
    }

    /// Each with its threads. In order of name, so that the layout does not depend on who joined first.
    fn data_nodes_up<'a>(&self, map: &'a ClusterMap) -> Vec<(&'a NodeInfo, u8)> {
        let roll = self.map_replica.roll.borrow();
        let fresh = roll.fresh(self.map_replica.host.now());
        let up = BTreeMap::from_iter(fresh.map(|(_, report)| (&report.profile, report.threads)));
        let nodes = map.nodes_of(Role::Data);
        let mut nodes = Vec::from_iter(nodes.filter_map(|it| Some((it, *up.get(&it.profile())?))));
        nodes.sort_by_key(|(node, _)| &node.name);
        nodes
    }

    /// Whether the founding is still open, though every group has committed an entry.
    pub fn may_establish(&self, own_replicas: &Replicas) -> bool {
        let Ok(map) = self.map_replica.map() else {
            return false;
        };
        if map.is_established() || map.shards().is_empty() {
            return false;
        }
        let (roll, own) = (self.map_replica.roll.borrow(), own_replicas.statuses());
        let heard = roll.fresh(self.map_replica.host.now());
        let replicas = heard.flat_map(|(_, report)| &report.replicas).chain(&own);
        let started = replicas.filter(|replica| replica.established);
        let started: BTreeSet<_> = started.map(|replica| replica.group).collect();
        let shards = map.shards().iter().map(|shard| shard.id.into());
        let mut groups = shards.chain([GroupId::ORACLE]);
        groups.all(|group| started.contains(&group))
    }

    /// Ends the founding. A new cluster has no earlier release to go back to, so the same log entry gives
    /// it the newest cluster version that its nodes support. If this leader is deposed first, its
    /// successor will do the same.
    pub async fn establish(&self) {
        let version = self.newest_common_version().await;
        self.propose_all(&[Change::Establish, Change::Upgrade(version)])
            .await;
        if self.map_replica.is_established() {
            tracing::info!("the cluster is established");
        }
    }

    pub(super) async fn propose(&self, change: &Change) -> Result<(), Deposed> {
        self.leadership.propose(codec::encode(change)).await
    }
}
