//! Where the shards of a new cluster go.
//!
//! The data nodes stand in a ring, with those of one machine, zone or region as far apart as they can be. Shards
//! are spaced evenly round it, and each is held by its leader and the next nodes that are apart.
//! So a node shares shards with only four neighbours, or with five copies eight, whatever the size of the cluster: its Raft
//! traffic batches well, and few triples of failed nodes can take a shard with them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use base::{ShardId, Slot, SlotRange};

use crate::{NodeInfo, ShardInfo};

/// How many oracles there are, and how many [copies](crate::ClusterMap::copies) a shard has by default.
pub const REPLICAS: usize = 3;
/// The other number of copies with which a cluster can be founded.
pub const MAX_COPIES: usize = 5;
pub const MAX_SHARDS: usize = 8192;
/// Nodes that share a machine may each take it for their own. Together they lead about this many at most.
const MAX_FIRST_SHARDS_PER_MACHINE: usize = 12;

/// One for each core to lead, given each node's threads. More would only thin its batches. Nodes get
/// equal shares, so the smallest decides.
pub(crate) fn default_shards(nodes: &[(&NodeInfo, u8)]) -> usize {
    let mut sharing = BTreeMap::<_, usize>::new();
    (nodes.iter()).for_each(|(node, _)| *sharing.entry(node.machine()).or_default() += 1);
    let cores = nodes.iter().map(|&(node, threads)| {
        usize::from(threads).min(MAX_FIRST_SHARDS_PER_MACHINE / sharing[&node.machine()])
    });
    nodes.len() * cores.min().unwrap_or(1).max(1)
}

/// Divides the slots among `count` shards on `nodes`, of which there are at least `copies`.
pub(crate) fn lay_out(nodes: &[&NodeInfo], count: usize, copies: usize) -> Vec<ShardInfo> {
    assert!(nodes.len() >= copies && (1..=MAX_SHARDS).contains(&count));
    let ring = ring(nodes);
    let boundary = |shard: usize| ((shard as u64) << u32::BITS) / count as u64;
    let shards = (0..count).map(|shard| {
        let replicas = replica_set(&ring, shard * ring.len() / count, copies);
        let slots = SlotRange {
            first: Slot(boundary(shard) as u32),
            last: Slot((boundary(shard + 1) - 1) as u32),
        };
        let replicas = replicas.iter().map(|node| node.id).collect();
        ShardInfo::new(ShardId(shard as u32), slots, replicas)
    });
    shards.collect()
}

/// Orders `nodes` so that neighbours are in different regions and zones, and on different machines.
pub(crate) fn ring<'a>(nodes: &[&'a NodeInfo]) -> Vec<&'a NodeInfo> {
    let by_machine = deal(nodes, NodeInfo::machine);
    let by_zone = deal(&by_machine, |node| &node.zone);
    deal(&by_zone, NodeInfo::region)
}

/// Deals the nodes like cards, largest suit first, into as many hands as that suit has cards. No
/// hand then holds two of a suit, and the result is one hand after another.
fn deal<'a, Suit: Ord>(
    nodes: &[&'a NodeInfo],
    suit: impl Fn(&'a NodeInfo) -> Suit,
) -> Vec<&'a NodeInfo> {
    let mut suits = BTreeMap::<_, Vec<_>>::new();
    for &node in nodes {
        suits.entry(suit(node)).or_default().push(node);
    }
    let mut suits: Vec<_> = suits.into_values().collect();
    suits.sort_by_key(|nodes| Reverse(nodes.len()));
    let hands = suits[0].len();
    let deck = suits.concat();
    let hand = |hand| deck.iter().skip(hand).step_by(hands).copied();
    (0..hands).flat_map(hand).collect()
}

/// The node at `leader` in the ring, and the next ones that are as far apart as any.
pub(crate) fn replica_set<'a>(
    ring: &[&'a NodeInfo],
    leader: usize,
    copies: usize,
) -> Vec<&'a NodeInfo> {
    let mut candidates = [&ring[leader..], &ring[..leader]].concat();
    let mut chosen: Vec<&NodeInfo> = Vec::new();
    while chosen.len() < copies {
        let with = |place: &usize| likeness(&chosen, candidates[*place]);
        let next = (0..candidates.len()).min_by_key(with);
        chosen.push(candidates.remove(next.expect("a ring has enough nodes")));
    }
    chosen
}

/// How many pairs of copies share a region, a machine, and a zone. They matter in that order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Crowding {
    regions: usize,
    machines: usize,
    zones: usize,
}

pub(crate) fn crowding(nodes: &[&NodeInfo]) -> Crowding {
    let each = (1..nodes.len()).map(|place| likeness(&nodes[..place], nodes[place]));
    each.fold(Crowding::default(), |sum, it| Crowding {
        regions: sum.regions + it.regions,
        machines: sum.machines + it.machines,
        zones: sum.zones + it.zones,
    })
}

/// No replica set of these nodes is less crowded than this.
pub(crate) fn least_crowding(nodes: &[&NodeInfo], copies: usize) -> Crowding {
    Crowding {
        regions: fewest_pairs(nodes.iter().map(|node| node.region()), copies),
        machines: fewest_pairs(nodes.iter().map(|node| node.machine()), copies),
        zones: fewest_pairs(nodes.iter().map(|node| &node.zone), copies),
    }
}

/// Whether one place would have to hold most of a shard's copies, or more of them, if `node` left the `others`.
pub fn crowds_by_leaving(
    node: &NodeInfo,
    others: &[&NodeInfo],
    copies: usize,
    place_of: fn(&NodeInfo) -> Option<&str>,
) -> bool {
    // How many copies can be placed so that no place has a majority.
    let room = |nodes: &[&NodeInfo]| -> usize {
        let mut sizes = BTreeMap::<_, usize>::new();
        (nodes.iter()).for_each(|it| *sizes.entry(place_of(it)).or_default() += 1);
        sizes.into_values().map(|it| it.min(copies / 2)).sum()
    };
    room(others) < room(&[others, &[node]].concat()).min(copies)
}

/// How many pairs of `copies` must share a place, given the place of each node.
fn fewest_pairs(places: impl Iterator<Item = impl Ord>, copies: usize) -> usize {
    let mut sizes = BTreeMap::<_, usize>::new();
    places.for_each(|place| *sizes.entry(place).or_default() += 1);
    let mut costs = Vec::from_iter(sizes.into_values().flat_map(|size| 0..size.min(copies)));
    costs.sort_unstable();
    costs.iter().take(copies).sum()
}

fn likeness(earlier: &[&NodeInfo], node: &NodeInfo) -> Crowding {
    Crowding {
        regions: earlier
            .iter()
            .filter(|it| it.region() == node.region())
            .count(),
        machines: earlier
            .iter()
            .filter(|it| it.machine() == node.machine())
            .count(),
        zones: earlier.iter().filter(|it| it.zone == node.zone).count(),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use base::NodeId;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::{Role, Standing};

    /// Lays out `count` shards on machines with these numbers of nodes. A node's id is its index.
    fn cluster(machines: &[usize], count: usize) -> (Vec<NodeInfo>, Vec<ShardInfo>) {
        let addresses = machines
            .iter()
            .enumerate()
            .flat_map(|(machine, &nodes)| (0..nodes).map(move |port| format!("m{machine}:{port}")));
        let nodes = addresses.zip(0..).map(|(address, id)| NodeInfo {
            id: NodeId(id),
            role: Role::Data,
            address: address.as_str().into(),
            name: address,
            sql_address: None,
            zone: None,
            standing: Standing::Active,
            key: None,
        });
        let nodes: Vec<_> = nodes.collect();
        let shards = lay_out(&nodes.iter().collect::<Vec<_>>(), count, REPLICAS);
        (nodes, shards)
    }

    fn any_machines() -> impl Strategy<Value = Vec<usize>> {
        vec(1..6_usize, 1..20).prop_filter("too few nodes", |machines| {
            machines.iter().sum::<usize>() >= REPLICAS
        })
    }

    /// Those on which keeping copies apart does not force any node to hold more than its share.
    fn balanced_machines() -> impl Strategy<Value = Vec<usize>> {
        any_machines().prop_filter("one machine dominates", |machines| {
            let nodes = machines.iter().sum::<usize>();
            machines.len() == 1 || machines.iter().all(|size| size * REPLICAS <= nodes)
        })
    }

    fn is_even(counts: impl Iterator<Item = usize>) -> bool {
        let counts: BTreeSet<_> = counts.collect();
        counts.last().unwrap() - counts.first().unwrap() <= 1
    }

    proptest! {
        #[test]
        fn shards_share_the_slots_equally_with_no_gap(count in 1..=MAX_SHARDS) {
            let (_, shards) = cluster(&[3], count);
            let mut next = 0;
            for shard in &shards {
                prop_assert_eq!(u64::from(shard.slots.first.0), next);
                next = u64::from(shard.slots.last.0) + 1;
            }
            prop_assert_eq!(next, 1 << 32);
            let sizes = shards.iter().map(|shard| shard.slots.last.0 - shard.slots.first.0);
            prop_assert!(is_even(sizes.map(|size| size as usize)));
        }

        #[test]
        fn copies_are_on_as_many_machines_as_can_be(machines in any_machines(), count in 1..99_usize) {
            let (nodes, shards) = cluster(&machines, count);
            for shard in shards {
                let ids: BTreeSet<_> = shard.replicas.iter().collect();
                let used: BTreeSet<_> = ids.iter().map(|id| nodes[id.0 as usize].machine()).collect();
                prop_assert_eq!((ids.len(), used.len()), (REPLICAS, machines.len().min(REPLICAS)));
            }
        }

        #[test]
        fn leaders_are_even(machines in any_machines(), count in 1..99_usize) {
            let (nodes, shards) = cluster(&machines, count);
            let led = |node: &NodeInfo| shards.iter().filter(|s| s.replicas[0] == node.id).count();
            prop_assert!(is_even(nodes.iter().map(led)));
        }

        #[test]
        fn replicas_are_even_and_shared_with_few_neighbours(
            machines in balanced_machines(),
            count in 1..99_usize,
        ) {
            let (nodes, shards) = cluster(&machines, count);
            let held = |id: NodeId| shards.iter().filter(move |s| s.replicas.contains(&id));
            prop_assert!(is_even(nodes.iter().map(|node| held(node.id).count())));
            for node in &nodes {
                let peers: BTreeSet<_> = held(node.id).flat_map(|s| &s.replicas).collect();
                prop_assert!(peers.len() < 2 * REPLICAS);
            }
        }
    }
}
