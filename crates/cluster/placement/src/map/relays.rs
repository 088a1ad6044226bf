//! The nodes through which one node may reach a peer: when their own link is cut, or to save packets.

use base::{Address, HashMap, NodeId};

use super::{ClusterMap, NodeInfo, Role, Standing};

/// A node that cannot reach a peer asks all of its relays at once, so it has few.
const MAX_RELAYS: usize = 4;
/// A usual relay serves this many coordinators, and still has time to lead its own shards.
const COORDINATORS_TO_A_RELAY: usize = 16;
/// A relay answers each frame with several, so it counts as this many direct peers. So does a
/// coordinator at the oracles.
const PEERS_IN_A_RELAY: usize = 4;

impl ClusterMap {
    pub(crate) fn active(&self, role: Role) -> impl Iterator<Item = &NodeInfo> {
        (self.nodes_of(role)).filter(|it| it.standing == Standing::Active)
    }

    /// The relay by which `coordinator` usually reaches each peer, once there are more data nodes
    /// than `direct_peers`.
    ///
    /// The data nodes then form a fixed number of groups, each mostly of one zone, so that a lost zone
    /// takes few others' relays. A group's first members relay to the rest. With many coordinators, the
    /// last members of some groups relay to the oracles.
    pub fn usual_relays(
        &self,
        coordinator: NodeId,
        direct_peers: usize,
    ) -> HashMap<Address, Address> {
        let (mut data, mut relays) = (Vec::from_iter(self.active(Role::Data)), HashMap::default());
        if data.len() <= direct_peers {
            return relays;
        }
        data.sort_by_key(|it| &it.zone);
        let most_peers = direct_peers.div_ceil(PEERS_IN_A_RELAY).max(1);
        let groups = Vec::from_iter(data.chunks(data.len().div_ceil(most_peers)));
        let coordinators = Vec::from_iter(self.active(Role::Coordinator).map(|it| it.id));
        let place = coordinators.iter().position(|&it| it == coordinator);
        let turn = place.map_or(0, |it| {
            it % coordinators.len().div_ceil(COORDINATORS_TO_A_RELAY)
        });
        for group in &groups {
            let relay = group[turn % group.len()];
            let others = group.iter().filter(|it| it.id != relay.id);
            relays.extend(others.map(|it| (it.address.clone(), relay.address.clone())));
        }
        if coordinators.len() > most_peers
            && let Some(relay) = groups[turn % groups.len()].last()
        {
            relays.extend((self.oracles().into_iter()).map(|it| (it, relay.address.clone())));
        }
        relays
    }

    /// The nodes by way of which `node` might reach `peer`. Oracles relay only to each other, so
    /// that they never carry a shard's traffic.
    pub fn relays(&self, node: NodeId, peer: &Address) -> Vec<Address> {
        if base::planted!("know-no-relays") {
            return Vec::new();
        }
        let oracles = Some(self.oracles()).filter(|oracles| oracles.contains(peer));
        [self.data_relays(node), oracles.unwrap_or_default()].concat()
    }

    /// First come the data nodes with which `node` shares a shard, since it is connected to them
    /// already and they could take over its leads. The rest are spread evenly over the cluster, so
    /// that they seldom fail together and nobody is everyone's relay.
    fn data_relays(&self, node: NodeId) -> Vec<Address> {
        let shards = self.shards().iter().filter(|it| it.is_held_by(node));
        let neighbours = shards.flat_map(|shard| shard.holders());
        let active: Vec<_> = self.active(Role::Data).map(|it| it.id).collect();
        let stride = (active.len() / MAX_RELAYS).max(1);
        let places = (0..active.len()).map(|step| node.0 as usize + step * stride);
        let others = places.map(|place| active[place % active.len()]);

        let mut relays = Vec::new();
        for id in neighbours.chain(others) {
            if relays.len() < MAX_RELAYS && id != node && !relays.contains(&id) {
                relays.push(id);
            }
        }
        let address = |id| self.node(id).address.clone();
        relays.into_iter().map(address).collect()
    }
}
