//! The nodes through which one node may reach a peer when their own link is cut.

use base::{Address, NodeId};

use super::{ClusterMap, Role, Standing};

/// A node that cannot reach a peer asks all of its relays at once, so it has few.
const MAX_RELAYS: usize = 4;

impl ClusterMap {
    /// The nodes by way of which `node` might reach `peer`. Oracles relay only to each other, so
    /// that they never carry a shard's traffic.
    pub fn relays(&self, node: NodeId, peer: &Address) -> Vec<Address> {
        if base::planted!("know-no-relays") {
            return Vec::new();
        }
        let oracles = Some(self.oracles()).filter(|oracles| oracles.contains(peer));
        [self.data_relays(node), oracles.unwrap_or_default()].concat()
    }

    pub fn routes(&self, coordinator: NodeId) -> base::HashMap<Address, Address> {
        use base::knobs::get;
        let mut routes = base::HashMap::default();
        let active = |role| {
            self.nodes_of(role)
                .filter(|it| it.standing == Standing::Active)
        };
        let mut data = Vec::from_iter(active(Role::Data));
        data.sort_by_key(|it| &it.zone);
        let place = active(Role::Coordinator)
            .position(|it| it.id == coordinator)
            .unwrap_or(0);
        let relays = active(Role::Coordinator)
            .count()
            .div_ceil(get("share").max(1))
            .max(1);
        for group in data.chunks(get("group").max(1)) {
            let relay = group[place % relays.min(group.len())];
            for node in group.iter().filter(|it| it.id != relay.id) {
                routes.insert(node.address.clone(), relay.address.clone());
            }
        }
        if get("proxies") > 0
            && let Some(group) = data.chunks(get("group").max(1)).nth(place % get("proxies"))
        {
            for oracle in self.oracles() {
                routes.insert(oracle, group[group.len() - 1].address.clone());
            }
        }
        routes
    }

    /// First come the data nodes with which `node` shares a shard, since it is connected to them
    /// already and they could take over its leads. The rest are spread evenly over the cluster, so
    /// that they seldom fail together and nobody is everyone's relay.
    fn data_relays(&self, node: NodeId) -> Vec<Address> {
        let shards = self.shards().iter().filter(|it| it.is_held_by(node));
        let neighbours = shards.flat_map(|shard| shard.holders());
        let active = (self.nodes_of(Role::Data)).filter(|it| it.standing == Standing::Active);
        let active: Vec<_> = active.map(|it| it.id).collect();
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
