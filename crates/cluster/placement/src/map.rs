//! The durable facts about a cluster: its nodes, its shards, and the moves and splits under way.

mod change;
mod lineage;
mod merge;
mod node;
mod oracle_membership;
mod regions;
mod relays;
mod restore;
mod shard;

use std::ops::Range;

use base::{Address, ClusterId, ClusterVersion, GroupId, Host, KeyId, NodeId, ShardId, Slot};
use multiraft::{Founding, GroupSpec, Member, ReplicaSet};
use serde::{Deserialize, Serialize};

pub(crate) use self::change::Change;
use self::lineage::Lineage;
pub(crate) use self::lineage::Revision;
pub use self::merge::LostMaps;
pub use self::node::{NodeInfo, Profile, Role, Standing, region_of};
pub use self::oracle_membership::OracleMembership;
use self::oracle_membership::Seating;
pub use self::regions::{MIN_REGIONS, Regions};
pub use self::shard::{ShardInfo, Split, Stage};
use crate::Refusal;

/// How many data nodes are asked one question at once.
pub(crate) const MAX_WITNESSES: usize = 8;

/// One version of the map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    cluster: ClusterId,
    version: u64,
    /// In order of id.
    nodes: Vec<NodeInfo>,
    /// Empty until laid out. Then in slot order, covering every slot once.
    shards: Vec<ShardInfo>,
    /// At most one for each parent.
    splits: Vec<Split>,
    seating: Seating,
    establishment: Establishment,
    /// No id is used twice.
    next_node: NodeId,
    next_shard: ShardId,
    /// Those below were laid out.
    first_child: ShardId,
    /// The versions that were skipped whenever the map went on from its last copy.
    skipped: Vec<Range<u64>>,
    lineage: Lineage,
}

/// The first two are stored as `false` and `true` are, which is what earlier formats have here.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Establishment {
    Pending,
    BeforeLocales,
    WithLocales,
    Upgraded {
        version: ClusterVersion,
        predates_locales: bool,
    },
    /// The same, for a cluster that has regions. It needs cluster version 8.
    Stretched {
        version: ClusterVersion,
        predates_locales: bool,
        regions: Vec<String>,
    },
}

impl ClusterMap {
    /// The first version, which holds only the oracles.
    pub fn founded(cluster: ClusterId, oracles: &[Profile]) -> Self {
        let ids = (1..).map(NodeId);
        let nodes = ids.zip(oracles.iter().cloned());
        Self {
            cluster,
            version: 0,
            nodes: nodes.map(|(id, node)| NodeInfo::new(id, node)).collect(),
            shards: Vec::new(),
            splits: Vec::new(),
            seating: Seating::first((1..).map(NodeId).take(oracles.len()).collect()),
            establishment: Establishment::Pending,
            next_node: NodeId(oracles.len() as u32 + 1),
            next_shard: ShardId(0),
            first_child: ShardId(0),
            skipped: Vec::new(),
            lineage: Lineage::default(),
        }
    }

    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    /// Grows with each change.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// In order of id, those that have been removed among them.
    pub fn nodes(&self) -> &[NodeInfo] {
        &self.nodes
    }

    /// The nodes that have not been removed, in order of id.
    pub fn members(&self) -> impl Iterator<Item = &NodeInfo> {
        let nodes = self.nodes.iter();
        nodes.filter(|node| node.standing != Standing::Removed)
    }

    /// The nodes of one role that have not been removed, in order of id.
    pub fn nodes_of(&self, role: Role) -> impl Iterator<Item = &NodeInfo> {
        self.members().filter(move |node| node.role == role)
    }

    /// A few data nodes, to be asked what the oracles may have forgotten.
    pub fn witnesses(&self) -> Vec<Address> {
        let active = (self.nodes_of(Role::Data)).filter(|it| it.standing == Standing::Active);
        Vec::from_iter(active.take(MAX_WITNESSES).map(|it| it.address.clone()))
    }

    /// The node that this map names as `id`, for instance among a shard's replicas.
    pub fn node(&self, id: NodeId) -> &NodeInfo {
        let node = self.find_node(id);
        node.expect("the map lists every node that it names")
    }

    /// A node that someone else has named, who may have a newer map.
    pub fn find_node(&self, id: NodeId) -> Option<&NodeInfo> {
        let place = self.nodes.binary_search_by_key(&id, |node| node.id);
        place.ok().map(|place| &self.nodes[place])
    }

    /// Whether the node has been removed or evicted, and so may take no further part.
    pub fn has_removed(&self, id: NodeId) -> bool {
        self.find_node(id).and_then(Refusal::of).is_some()
    }

    /// Whether the node at `address` was given up, and has yet to be replaced.
    pub fn has_evicted(&self, address: &Address) -> bool {
        (self.nodes.iter()).any(|it| it.standing == Standing::Evicted && it.address == *address)
    }

    /// The keys of removed nodes, but for any that a member shares.
    pub fn barred_keys(&self) -> Vec<KeyId> {
        let removed = self
            .nodes
            .iter()
            .filter(|it| it.standing == Standing::Removed);
        let is_unused = |key: &KeyId| self.members().all(|it| it.key != Some(*key));
        removed.filter_map(|it| it.key).filter(is_unused).collect()
    }

    /// Has this process believe none of the [barred keys](Self::barred_keys).
    pub(crate) fn enforce(&self, host: &Host) {
        host.network().bar(self.version, self.barred_keys());
    }

    /// How many replicas every shard has. It is chosen as the cluster is laid out.
    pub fn copies(&self) -> usize {
        (self.shards.first()).map_or(crate::REPLICAS, |it| it.replicas.len())
    }

    /// The shards in slot order. There are none until the cluster is laid out.
    pub fn shards(&self) -> &[ShardInfo] {
        &self.shards
    }

    pub fn shard(&self, id: ShardId) -> Option<&ShardInfo> {
        self.shards.iter().find(|shard| shard.id == id)
    }

    /// The shard that holds `slot`. The cluster must be laid out.
    pub fn shard_for(&self, slot: Slot) -> &ShardInfo {
        &self.shards[self.place_of(slot)]
    }

    fn place_of(&self, slot: Slot) -> usize {
        self.shards.partition_point(|shard| shard.slots.last < slot)
    }

    pub fn splits(&self) -> &[Split] {
        &self.splits
    }

    pub fn split_of(&self, parent: ShardId) -> Option<&Split> {
        self.splits.iter().find(|split| split.parent == parent)
    }

    /// Every Raft group on the data nodes: the shards, and then the children.
    pub fn groups(&self) -> impl Iterator<Item = &ShardInfo> {
        let children = self.splits.iter().map(|split| &split.child);
        self.shards.iter().chain(children)
    }

    /// The shard or child of this id.
    pub fn group_of(&self, id: ShardId) -> Option<&ShardInfo> {
        self.groups().find(|shard| shard.id == id)
    }

    /// Every id that a shard or child has ever had.
    pub fn shard_ids(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.next_shard.0).map(ShardId)
    }

    /// Whether this version knows that `id` was a child, and was given up.
    pub fn has_abandoned(&self, id: ShardId) -> bool {
        id < self.next_shard && self.group_of(id).is_none()
    }

    /// Whether the cluster began with this shard. Any other has only the slots that are handed to it.
    pub fn has_laid_out(&self, id: ShardId) -> bool {
        id < self.first_child
    }

    /// The shards whose slots were once those of `parent`, in slot order. They lie just above it, and
    /// are younger.
    pub fn descendants_of(&self, parent: ShardId) -> impl Iterator<Item = &ShardInfo> + Clone {
        let above = self
            .shards
            .iter()
            .skip_while(move |it| it.id != parent)
            .skip(1);
        above.take_while(move |it| it.id > parent && !self.has_laid_out(it.id))
    }

    /// Whether nothing is moving or splitting.
    pub fn is_still(&self) -> bool {
        self.splits.is_empty() && !self.shards.iter().any(ShardInfo::is_moving)
    }

    /// Whether a move or split is under way in which `node` has a part.
    pub(crate) fn is_busy(&self, node: NodeId) -> bool {
        let moving = self.shards.iter().filter(|shard| shard.is_moving());
        let parents = self.splits.iter().flat_map(|split| {
            let parent = self.shard_for(split.child.slots.first);
            [parent, &split.child]
        });
        moving.chain(parents).any(|shard| shard.is_held_by(node))
    }

    /// Whether the group of this shard or child may still start afresh.
    fn is_founding(&self, id: ShardId) -> bool {
        let mut splits = self.splits.iter();
        !self.is_established()
            || splits.any(|split| split.child.id == id && split.stage == Stage::Founding)
    }

    /// Whether every Raft group that was laid out has had a leader. Nothing is served before that,
    /// and none of them starts afresh after it.
    pub fn is_established(&self) -> bool {
        self.establishment != Establishment::Pending
    }

    /// Whether it was established by a release whose only locale was C, which its first databases keep.
    pub fn predates_locales(&self) -> bool {
        match self.establishment {
            Establishment::Upgraded {
                predates_locales, ..
            }
            | Establishment::Stretched {
                predates_locales, ..
            } => predates_locales,
            Establishment::BeforeLocales => true,
            Establishment::Pending | Establishment::WithLocales => false,
        }
    }

    /// The latest version whose messages, commands and keys may be used.
    pub fn cluster_version(&self) -> ClusterVersion {
        (self.recorded_version()).map_or(ClusterVersion::FIRST, |it| it.max(ClusterVersion::FIRST))
    }

    /// The version to which it was last upgraded. Each release takes a map that has none for its own oldest.
    pub(crate) fn recorded_version(&self) -> Option<ClusterVersion> {
        match self.establishment {
            Establishment::Upgraded { version, .. } | Establishment::Stretched { version, .. } => {
                Some(version)
            }
            _ => None,
        }
    }

    /// The Raft group of a shard or child.
    pub fn shard_group(&self, shard: &ShardInfo) -> GroupSpec {
        GroupSpec {
            id: shard.id.into(),
            replica_set: self.replica_set_of(shard.reached, shard.holders()),
            founding: match self.is_founding(shard.id) {
                true => Founding::Allowed,
                false => Founding::Over,
            },
            committed: None,
            awaits_word: false,
        }
    }

    /// The version of the latest replica set that `group` is known to have reached.
    pub fn reached_replica_set(&self, group: GroupId) -> u64 {
        match group.shard() {
            Some(id) => self.group_of(id).map_or(0, |shard| shard.reached),
            None => self.seating.reached,
        }
    }

    /// What the group of `shard` should become.
    pub fn replica_set(&self, shard: &ShardInfo) -> ReplicaSet {
        self.replica_set_of(
            shard.replica_set,
            self.without_evicted(shard.replicas.iter().copied()),
        )
    }

    /// Leaves out those that are evicted, unless that would leave nobody.
    pub fn without_evicted(
        &self,
        nodes: impl Iterator<Item = NodeId> + Clone,
    ) -> impl Iterator<Item = NodeId> {
        let are_all = nodes.clone().all(|id| self.has_removed(id));
        nodes.filter(move |id| are_all || !self.has_removed(*id))
    }

    fn replica_set_of(&self, version: u64, nodes: impl Iterator<Item = NodeId>) -> ReplicaSet {
        let members = nodes.map(|node| Member {
            node,
            address: self.node(node).address.clone(),
        });
        let members = members.collect();
        ReplicaSet { version, members }
    }
}
