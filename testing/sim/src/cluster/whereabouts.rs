//! Where the shards are now, according to the newest map that any member has had.

use std::rc::Rc;
use std::time::Duration;

use base::{GroupId, NodeId};
use node::Role;
use placement::{ClusterMap, Standing};

use super::{CATCH_UP_POLL, Cluster, Member};

/// Besides the balancer's calm, enough for heartbeats and an election of the map's leader.
const REACTION: Duration = Duration::from_millis(1500);

impl Cluster {
    /// The cluster must have been founded.
    pub fn map(&self) -> Rc<ClusterMap> {
        self.newest_map().expect("a member has joined")
    }

    fn newest_map(&self) -> Option<Rc<ClusterMap>> {
        let members = self.data_nodes.iter().chain(&*self.coordinators);
        members
            .filter_map(Member::map)
            .max_by_key(|it| it.version())
    }

    /// The oracle's group, the map's, and each shard's and child's.
    pub fn groups(&self) -> impl Iterator<Item = GroupId> + use<> {
        let shards: Vec<_> = self.map().groups().map(|it| it.id.into()).collect();
        [GroupId::ORACLE, GroupId::MAP].into_iter().chain(shards)
    }

    /// The members that hold a replica of `group`, up or not. During a move there are more than three.
    pub fn holders(&self, group: GroupId) -> Vec<Member> {
        let map = self.map();
        let ids: Vec<_> = match group.shard() {
            Some(shard) => (map.group_of(shard).iter().flat_map(|it| it.holders())).collect(),
            None => map.oracle_membership().holders().map(|it| it.id).collect(),
        };
        let names: Vec<_> = ids.iter().map(|&id| map.node(id).name.as_str()).collect();
        let holds = |member: &&Member| names.contains(&member.name());
        let members = self.all_oracles().chain(&*self.data_nodes);
        members.filter(holds).cloned().collect()
    }

    pub fn id_of(&self, member: &Member) -> Option<NodeId> {
        let map = self.map();
        let node = map.nodes().iter().find(|it| it.name == member.name());
        node.map(|node| node.id)
    }

    pub fn is_holder(&self, member: &Member) -> bool {
        let (map, id) = (self.map(), self.id_of(member));
        id.is_some_and(|id| map.groups().any(|shard| shard.is_held_by(id)))
    }

    pub(crate) fn is_balanced(&self) -> bool {
        self.calm.is_some()
    }

    /// Waits until every shard has all its copies on living nodes that are not draining, and the
    /// balancer has had time to look and has left it so.
    pub async fn at_rest(&self) {
        let Some(calm) = self.calm else {
            return;
        };
        let (mut version, mut since) = (self.map().version(), self.host().now());
        while self.host().now() - since < calm * 2 + REACTION {
            self.host().sleep(CATCH_UP_POLL).await;
            if self.map().version() != version || !self.is_whole() {
                (version, since) = (self.map().version(), self.host().now());
            }
        }
    }

    fn is_whole(&self) -> bool {
        let map = self.map();
        let is_living = |name: &str| self.living_data_nodes().any(|it| it.name() == name);
        let is_fit =
            |id| map.node(id).standing == Standing::Active && is_living(&map.node(id).name);
        let mut lost = map.nodes_of(Role::Data);
        let mut copies =
            (map.shards().iter()).map(|it| it.holders().filter(|&id| is_fit(id)).count());
        map.is_still()
            && copies.all(|copies| copies == map.copies())
            && !lost.any(|it| it.standing == Standing::Lost && is_living(&it.name))
    }

    pub(super) fn describe_map(&self) -> Vec<String> {
        let Some(map) = self.newest_map() else {
            return Vec::new();
        };
        let nodes = map.nodes_of(Role::Data);
        let nodes = nodes.map(|it| format!("{} is node {}, {:?}", it.name, it.id, it.standing));
        let shards = map.shards().iter();
        let shards = shards.map(|it| format!("group {}: {it:?}", GroupId::from(it.id)));
        let splits = map.splits().iter().map(|split| format!("{split:?}"));
        nodes.chain(shards).chain(splits).collect()
    }
}
