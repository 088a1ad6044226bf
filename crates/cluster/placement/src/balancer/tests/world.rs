//! A cluster reduced to its map and to where its load lies, in which every step takes one round.

use std::collections::{BTreeMap, BTreeSet};

use base::{ClusterId, NodeId, Slot, SlotRange};

use crate::balancer::draft::MAX_STEPS_PER_NODE;
use crate::balancer::{Load, Usage, plan};
use crate::layout::lay_out;
use crate::map::Change;
use crate::{
    ClusterMap, DiskSpace, Headroom, NodeInfo, Profile, Role, Settings, ShardInfo, Standing,
};

const MAX_WAVES: usize = 60;
/// Of the whole cluster, and enough not to be taken for noise.
const REQUESTS_PER_SECOND: f64 = 1e7;
pub const BYTES: f64 = 3e10;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cost {
    pub waves: usize,
    pub splits: usize,
    /// Those of the splits that leave both halves where they were.
    pub splits_in_place: usize,
    pub moves: usize,
    /// As a part of one copy of all the data.
    pub copied: f64,
    /// The part of all rows that a second step has sent, since a node last joined.
    pub sent_again: f64,
}

#[derive(Clone)]
pub struct World {
    pub map: ClusterMap,
    pub settings: Settings,
    pub down: BTreeSet<NodeId>,
    /// Slots that draw this part of all requests, or hold this part of all bytes.
    pub hot: Vec<(Slot, f64)>,
    pub fat: Vec<(Slot, f64)>,
    /// Each shard's requests are misread by up to this part, anew each time.
    pub noise: f64,
    pub threads: u8,
    /// One copy of all the data.
    pub bytes: f64,
    /// The size of each disk that is known.
    pub disks: BTreeMap<NodeId, f64>,
    /// The slots of each step that has copied rows since a node last joined.
    sent: Vec<SlotRange>,
    dice: u64,
}

impl World {
    /// Each node is given as its zone and its machine.
    pub fn on(places: &[(u32, u32)], shards: usize) -> Self {
        let mut world = Self::empty();
        places.iter().for_each(|&place| world.join_at(place));
        world.found(shards, crate::REPLICAS);
        world
    }

    fn empty() -> Self {
        Self {
            map: ClusterMap::founded(ClusterId(1), &[]),
            settings: Settings::default(),
            down: BTreeSet::new(),
            hot: Vec::new(),
            fat: Vec::new(),
            noise: 0.0,
            threads: 1,
            bytes: BYTES,
            disks: BTreeMap::new(),
            sent: Vec::new(),
            dice: 1,
        }
    }

    fn found(&mut self, shards: usize, copies: usize) {
        let nodes: Vec<_> = self.map.nodes().iter().collect();
        self.make(Change::LayOut(lay_out(&nodes, shards, copies)));
        self.make(Change::Establish);
    }

    /// One shard and one machine to a node.
    pub fn of(nodes: u32) -> Self {
        let places: Vec<_> = (0..nodes).map(|machine| (0, machine)).collect();
        Self::on(&places, nodes as usize)
    }

    pub fn join_at(&mut self, (zone, machine): (u32, u32)) {
        self.admit(format!("z{zone}m{machine}"), zone.to_string());
    }

    fn admit(&mut self, machine: String, zone: String) {
        self.sent.clear();
        let number = self.map.nodes().len();
        self.make(Change::Admit(Profile {
            name: number.to_string(),
            role: Role::Data,
            address: format!("{machine}:{number}").as_str().into(),
            sql_address: None,
            zone: Some(zone),
        }));
    }

    /// A cluster whose `regions` have so many nodes each, in order of preference. Each is named by its place.
    pub fn stretched(regions: &[usize], shards: usize, copies: usize) -> Self {
        let mut world = Self::empty();
        for (region, &nodes) in regions.iter().enumerate() {
            (0..nodes).for_each(|_| world.join_in(region));
        }
        world.found(shards, copies);
        world.make(Change::Upgrade(base::ClusterVersion::V8));
        world.list_regions((0..regions.len()).map(|it| it.to_string()).collect());
        world
    }

    pub fn list_regions(&mut self, to: Vec<String>) {
        let from = self.map.regions().names().to_vec();
        self.map.apply(Change::SetRegions { from, to });
    }

    pub fn join_in(&mut self, region: usize) {
        let number = self.map.nodes().len();
        self.admit(format!("m{number}"), format!("{region}/{}", number % 2));
    }

    pub fn join(&mut self, nodes: u32) {
        (0..nodes).for_each(|_| self.join_at((0, self.map.nodes().len() as u32)));
    }

    pub fn stand(&mut self, node: NodeId, to: Standing) {
        let from = self.map.node(node).standing;
        self.make(Change::Stand { node, from, to });
        match to {
            Standing::Lost => self.down.insert(node),
            _ => self.down.remove(&node),
        };
    }

    pub fn active(&self) -> Vec<&NodeInfo> {
        let nodes = self.map.nodes().iter();
        nodes.filter(|it| it.standing == Standing::Active).collect()
    }

    pub fn plan(&mut self) -> Vec<Change> {
        let shards = self.map.shards().to_vec();
        let usage = shards.iter().map(|shard| Usage {
            bytes: self.bytes * share(shard.slots, &self.fat),
            requests_per_second: REQUESTS_PER_SECOND * share(shard.slots, &self.hot) * self.error(),
        });
        let usage = Some(usage.collect());
        let nodes = self.map.nodes().iter().map(|node| node.id);
        let load = Load {
            threads: nodes.clone().map(|node| (node, self.threads)).collect(),
            up: nodes.filter(|node| !self.down.contains(node)).collect(),
            led: shards.iter().map(|shard| shard.id).collect(),
            headroom: (self.disks.keys().map(|&it| (it, self.headroom(it)))).collect(),
            bytes: shards.iter().map(|it| self.bytes_of(it) as u64).collect(),
            usage,
        };
        plan(&self.map, &load, &self.settings)
    }

    pub fn bytes_of(&self, shard: &ShardInfo) -> f64 {
        self.bytes * share(shard.slots, &self.fat)
    }

    pub fn headroom(&self, node: NodeId) -> Headroom {
        let stored: f64 = self.held_by(node).map(|it| self.bytes_of(it)).sum();
        let space = DiskSpace {
            free_bytes: (self.disks[&node] - stored) as u64,
            total_bytes: self.disks[&node] as u64,
        };
        Headroom::new(space, stored as u64)
    }

    /// Begins what the balancer asks for, and counts it.
    pub fn begin(&mut self, cost: &mut Cost) -> bool {
        let (changes, mut steps) = (self.plan(), BTreeMap::<NodeId, usize>::new());
        for change in &changes {
            let (replicas, slots, copies) = match change {
                Change::Split {
                    parent,
                    slots,
                    replicas,
                } => {
                    cost.splits += 1;
                    let parent = self.map.shard(*parent).unwrap();
                    cost.splits_in_place += usize::from(parent.replicas == *replicas);
                    (replicas, *slots, replicas.len())
                }
                Change::Move {
                    shard, replicas, ..
                } => {
                    cost.moves += 1;
                    let shard = self.map.shard(*shard).unwrap();
                    let new = replicas.iter().filter(|it| !shard.is_held_by(**it));
                    (replicas, shard.slots, new.count())
                }
                other => panic!("the balancer asks for {other:?}"),
            };
            cost.copied += copies as f64 * share(slots, &self.fat);
            if copies > 0 {
                let overlaps = self.sent.iter().map(|it| SlotRange {
                    first: it.first.max(slots.first),
                    last: it.last.min(slots.last),
                });
                let overlaps = overlaps.filter(|it| it.first <= it.last);
                cost.sent_again += overlaps.map(|it| share(it, &self.fat)).sum::<f64>();
                self.sent.push(slots);
            }
            replicas
                .iter()
                .for_each(|it| *steps.entry(*it).or_default() += 1);
            self.make(change.clone());
        }
        assert!(steps.values().all(|&steps| steps <= MAX_STEPS_PER_NODE));
        cost.waves += usize::from(!changes.is_empty());
        !changes.is_empty()
    }

    pub fn finish(&mut self) {
        for split in self.map.splits().to_vec() {
            self.make(Change::EstablishChild(split.child.id));
            self.make(Change::Inherit(split.child.id));
        }
        for shard in self
            .map
            .shards()
            .to_vec()
            .iter()
            .filter(|it| it.is_moving())
        {
            let (shard, replica_set) = (shard.id, shard.replica_set);
            self.make(Change::Arrive { shard, replica_set });
        }
    }

    pub fn settle(&mut self) -> Cost {
        let mut cost = Cost::default();
        self.finish();
        while self.begin(&mut cost) {
            assert!(cost.waves < MAX_WAVES, "it does not settle: {cost:?}");
            self.finish();
        }
        cost
    }

    /// How far the worst node is from its share of the requests, and of the bytes.
    pub fn unevenness(&self) -> (f64, f64) {
        let worst = |peaks, copies| self.distances(peaks, copies).fold(0.0, f64::max);
        (worst(&self.hot, 1), worst(&self.fat, 3))
    }

    /// The same, added up over every node and both measures.
    pub fn total_unevenness(&self) -> f64 {
        (self
            .distances(&self.hot, 1)
            .chain(self.distances(&self.fat, 3)))
        .sum()
    }

    fn distances(&self, peaks: &[(Slot, f64)], copies: usize) -> impl Iterator<Item = f64> {
        let nodes = self.active();
        let count = nodes.len() as f64;
        nodes.into_iter().map(move |node| {
            let held = self.map.shards().iter();
            let held = held.filter(|it| it.replicas[..copies].contains(&node.id));
            let sum: f64 = held.map(|it| share(it.slots, peaks)).sum();
            (sum * count / copies as f64 - 1.0).abs()
        })
    }

    pub fn held_by(&self, node: NodeId) -> impl Iterator<Item = &ShardInfo> {
        let shards = self.map.shards().iter();
        shards.filter(move |shard| shard.is_held_by(node))
    }

    pub fn most_led(&self) -> usize {
        let led = |id| self.held_by(id).filter(|it| it.replicas[0] == id).count();
        self.active().iter().map(|it| led(it.id)).max().unwrap()
    }

    /// The most others that any node shares a shard with.
    pub fn most_neighbours(&self) -> usize {
        let peers = |id| BTreeSet::from_iter(self.held_by(id).flat_map(|it| &it.replicas)).len();
        self.active().iter().map(|it| peers(it.id)).max().unwrap() - 1
    }

    fn make(&mut self, change: Change) {
        let before = self.map.version();
        self.map.apply(change.clone());
        assert!(self.map.version() > before, "the map refuses {change:?}");
    }

    fn error(&mut self) -> f64 {
        self.dice = self.dice.wrapping_mul(6364136223846793005).wrapping_add(1);
        1.0 + self.noise * ((self.dice >> 33) as f64 / f64::from(1 << 30) - 1.0)
    }
}

/// The part that `slots` have of something that is spread evenly but for these peaks.
pub fn share(slots: SlotRange, peaks: &[(Slot, f64)]) -> f64 {
    let width = (f64::from(slots.last.0 - slots.first.0) + 1.0) / 2_f64.powi(32);
    let spread = 1.0 - peaks.iter().map(|(_, part)| part).sum::<f64>();
    let within = peaks.iter().filter(|(slot, _)| slots.contains(*slot));
    width * spread + within.map(|(_, part)| part).sum::<f64>()
}
