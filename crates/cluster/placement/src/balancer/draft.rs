//! The cluster as it will be once all that is under way, and all that is planned so far, is done.

use base::{NodeId, Slot, SlotRange};

use super::level::TOLERANCE;
use super::{Load, Usage};
use crate::layout::{Crowding, crowding};
use crate::map::Change;
use crate::{ClusterMap, MAX_COPIES, NodeInfo, Regions, Role, ShardInfo, Standing};

/// The most moves and splits that one node takes part in at a time. A doubling needs three.
pub(super) const MAX_STEPS_PER_NODE: usize = 6;
/// Below these, for each node, a load is mostly noise and hardly worth evening out. What is missing
/// is taken to be spread over all slots alike, so an idle or empty cluster is evened by its slots.
const LEAST_REQUESTS_PER_SECOND: f64 = 1000.0;
const LEAST_BYTES: f64 = 16e6;

/// A replica set, as places in [`Draft::nodes`]. The first leads.
pub(super) type Seats = tinyvec::ArrayVec<[usize; MAX_COPIES]>;

/// What is evened out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Measure {
    /// The requests of the shards that a node leads.
    Work,
    /// The bytes of the shards that it holds.
    Data,
}

impl Measure {
    /// The seats that bear a shard's weight.
    pub fn bearers(self, seats: &Seats) -> &[usize] {
        match self {
            Self::Work => &seats[..1],
            Self::Data => seats,
        }
    }
}

/// An amount of each measure, of which one is a node's fair share.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Weight([f64; 2]);

impl Weight {
    pub fn of(self, measure: Measure) -> f64 {
        self.0[measure as usize]
    }

    fn times(self, factor: f64) -> Self {
        Self(self.0.map(|amount| amount * factor))
    }
}

pub(super) struct Node<'a> {
    pub info: &'a NodeInfo,
    pub is_up: bool,
    /// How many regions are preferred to its own.
    pub region_rank: usize,
    pub threads: usize,
    pub level: Weight,
    pub headroom: Option<crate::Headroom>,
    /// Of the copies that are planned for it.
    pub arriving_bytes: f64,
    /// The places of its pieces in [`Draft::pieces`].
    pub held: Vec<usize>,
    steps: usize,
}

impl Node<'_> {
    pub fn is_active(&self) -> bool {
        self.info.standing == Standing::Active
    }

    pub fn is_available(&self) -> bool {
        self.is_up && self.is_active()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fate {
    Stays,
    /// It has no leader, so it can do nothing, and keeps no node busy.
    Stalled,
    /// The map is moving it already.
    UnderWay,
    Moves,
    /// It keeps its replica set and the lower part of its slots.
    Splits,
    /// The upper part. Nothing has been copied yet, so any replica set costs the same.
    Inherits,
}

/// A shard, or a part of one.
#[derive(Clone, Copy)]
pub(super) struct Piece<'a> {
    pub shard: &'a ShardInfo,
    pub slots: SlotRange,
    pub seats: Seats,
    pub weight: Weight,
    pub bytes: f64,
    /// Its shard holds a lump: more data than its slots account for, by more than the tolerance.
    pub is_fat: bool,
    pub fate: Fate,
}

impl Piece<'_> {
    /// Its share of all slots.
    pub fn width(&self) -> f64 {
        width(self.slots)
    }

    /// The nodes that it keeps busy.
    fn workers(&self) -> &[usize] {
        match self.fate {
            Fate::Stays | Fate::Stalled => &[],
            Fate::Splits => &self.seats[..1],
            Fate::UnderWay | Fate::Moves | Fate::Inherits => &self.seats,
        }
    }
}

pub(super) struct Draft<'a> {
    /// The data nodes, in order of id.
    pub nodes: Vec<Node<'a>>,
    /// The map's shards, in order, and then the children that are planned.
    pub pieces: Vec<Piece<'a>>,
    /// How many nodes there are to share among.
    pub active: usize,
    /// How many of those share the work, by leading. They are the ones in the first region that has any.
    pub leading: usize,
    /// The [rank](Node::region_rank) of that region.
    leading_rank: usize,
    pub regions: Regions<'a>,
    /// How many seats each piece has.
    pub copies: usize,
    /// How many cores they have, beyond the first of each.
    pub further_threads: usize,
    /// The work of all slots, were they all like the usual shard's.
    pub usual_work: f64,
}

impl<'a> Draft<'a> {
    pub fn new(map: &'a ClusterMap, load: &Load) -> Self {
        let nodes = map.nodes_of(Role::Data).map(|info| Node {
            info,
            region_rank: map.regions().rank(info),
            is_up: load.up.contains(&info.id),
            threads: load.threads.get(&info.id).map_or(1, |&it| it.into()),
            level: Weight::default(),
            headroom: load.headroom.get(&info.id).copied(),
            arriving_bytes: 0.0,
            held: Vec::new(),
            steps: 0,
        });
        let nodes: Vec<_> = nodes.collect();
        let active = nodes.iter().filter(|node| node.is_active());
        let leading_rank = active.clone().map(|it| it.region_rank).min().unwrap_or(0);
        let mut draft = Self {
            leading: active
                .clone()
                .filter(|it| it.region_rank == leading_rank)
                .count()
                .max(1),
            leading_rank,
            regions: map.regions(),
            further_threads: active.clone().map(|it| it.threads.saturating_sub(1)).sum(),
            active: active.count().max(1),
            copies: map.copies(),
            nodes,
            pieces: Vec::new(),
            usual_work: 0.0,
        };
        let usage = load.usage.as_deref().unwrap_or_default();
        let weigh = scale(usage, draft.leading, draft.active, draft.copies);
        let weights = Vec::from_iter(map.shards().iter().enumerate().map(|(place, shard)| {
            weigh(usage.get(place).copied().unwrap_or_default(), shard.slots)
        }));
        let density = usual_density(map.shards(), &weights, Measure::Data);
        draft.usual_work = usual_density(map.shards(), &weights, Measure::Work);
        for (shard, weight) in map.shards().iter().zip(weights) {
            draft.add(Piece {
                shard,
                slots: shard.slots,
                seats: shard
                    .replicas
                    .iter()
                    .map(|it| draft.place_of(*it))
                    .collect(),
                weight,
                bytes: (load.bytes.get(draft.pieces.len())).map_or(0.0, |&it| it as f64),
                is_fat: weight.of(Measure::Data) - density * width(shard.slots) > TOLERANCE,
                fate: match (load.led.contains(&shard.id), shard.is_moving()) {
                    (false, _) => Fate::Stalled,
                    (true, true) => Fate::UnderWay,
                    (true, false) => Fate::Stays,
                },
            });
        }
        draft
    }

    pub fn changes(&self) -> Vec<Change> {
        let change = |piece: &Piece| {
            let replicas = Vec::from_iter(piece.seats.iter().map(|&node| self.nodes[node].info.id));
            match piece.fate {
                Fate::Moves if replicas != piece.shard.replicas => Some(Change::Move {
                    shard: piece.shard.id,
                    replica_set: piece.shard.replica_set,
                    replicas,
                }),
                Fate::Inherits => Some(Change::Split {
                    parent: piece.shard.id,
                    slots: piece.slots,
                    replicas,
                }),
                _ => None,
            }
        };
        self.pieces.iter().filter_map(change).collect()
    }

    /// The nodes that can be given more.
    pub fn available(&self) -> impl Iterator<Item = usize> {
        (0..self.nodes.len()).filter(|&node| self.nodes[node].is_available())
    }

    /// Those of the available nodes among which a measure is evened out.
    pub fn sharing(&self, measure: Measure) -> impl Iterator<Item = usize> {
        let may_lead = |node: usize| self.nodes[node].region_rank == self.leading_rank;
        (self.available()).filter(move |&node| measure == Measure::Data || may_lead(node))
    }

    /// `seats` with the nodes of the preferred regions first, and otherwise as they were.
    pub fn by_region(&self, mut seats: Seats) -> Seats {
        seats.sort_by_key(|&node| self.nodes[node].region_rank);
        seats
    }

    pub fn level(&self, node: usize, measure: Measure) -> f64 {
        self.nodes[node].level.of(measure)
    }

    pub fn crowding(&self, seats: &Seats) -> Crowding {
        let padded = seats.into_inner().map(|node| self.nodes[node].info);
        crowding(&padded[..seats.len()])
    }

    /// How many of `seats` share no shard with `newcomer` yet.
    pub fn strangers(&self, newcomer: usize, seats: &Seats) -> usize {
        let held = &self.nodes[newcomer].held;
        let is_known = |node: &usize| held.iter().any(|&it| self.pieces[it].seats.contains(node));
        let others = seats.iter().filter(|&&node| node != newcomer);
        others.filter(|node| !is_known(node)).count()
    }

    /// Whether every one of `seats` has time to work on a piece.
    pub fn has_time(&self, piece: usize, seats: &[usize]) -> bool {
        let working = self.pieces[piece].workers();
        (seats.iter()).all(|it| working.contains(it) || self.nodes[*it].steps < MAX_STEPS_PER_NODE)
    }

    /// Gives a piece another replica set.
    pub fn seat(&mut self, piece: usize, seats: Seats) {
        let seats = self.by_region(seats);
        self.alter(piece, |piece| {
            piece.seats = seats;
            if piece.fate != Fate::Inherits {
                piece.fate = Fate::Moves;
            }
        });
    }

    /// Gives `part` of a piece, which is less than one, to a child on `seats`.
    pub fn cut(&mut self, parent: usize, part: f64, seats: Seats) {
        let whole = self.pieces[parent];
        let (first, last) = (whole.slots.first.0, whole.slots.last.0);
        let kept = (f64::from(last - first) * (1.0 - part)) as u32;
        self.alter(parent, |piece| {
            piece.slots.last = Slot(first + kept);
            piece.weight = whole.weight.times(1.0 - part);
            piece.fate = Fate::Splits;
        });
        self.add(Piece {
            slots: SlotRange {
                first: Slot(first + kept + 1),
                last: Slot(last),
            },
            seats: self.by_region(seats),
            weight: whole.weight.times(part),
            bytes: whole.bytes * part,
            fate: Fate::Inherits,
            ..whole
        });
    }

    pub fn place_of(&self, id: NodeId) -> usize {
        let place = self.nodes.binary_search_by_key(&id, |node| node.info.id);
        place.expect("a shard is held only by data nodes")
    }

    fn add(&mut self, piece: Piece<'a>) {
        self.pieces.push(piece);
        self.charge(self.pieces.len() - 1);
    }

    fn alter(&mut self, place: usize, change: impl FnOnce(&mut Piece)) {
        let before = self.pieces[place];
        self.bear(&before, -1.0);
        for node in before.seats {
            self.nodes[node].held.retain(|&it| it != place);
        }
        (before.workers().iter()).for_each(|&node| self.nodes[node].steps -= 1);
        change(&mut self.pieces[place]);
        self.charge(place);
    }

    fn charge(&mut self, place: usize) {
        let piece = self.pieces[place];
        self.bear(&piece, 1.0);
        for node in piece.seats {
            self.nodes[node].held.push(place);
        }
        (piece.workers().iter()).for_each(|&node| self.nodes[node].steps += 1);
    }

    fn bear(&mut self, piece: &Piece, sign: f64) {
        for &node in piece.seats.iter() {
            if !self.has_copy(node, piece) {
                self.nodes[node].arriving_bytes += sign * piece.bytes;
            }
        }
        for measure in [Measure::Work, Measure::Data] {
            for &node in measure.bearers(&piece.seats) {
                self.nodes[node].level.0[measure as usize] += sign * piece.weight.of(measure);
            }
        }
    }
}

/// The share that these have of all slots.
pub(crate) fn width(slots: SlotRange) -> f64 {
    (f64::from(slots.last.0 - slots.first.0) + 1.0) / (f64::from(u32::MAX) + 1.0)
}

/// The median of the shards' weights for their width. A few lumps would raise the mean.
fn usual_density(shards: &[ShardInfo], weights: &[Weight], measure: Measure) -> f64 {
    let shards = shards.iter().zip(weights);
    let mut all = Vec::from_iter(shards.map(|(it, weight)| weight.of(measure) / width(it.slots)));
    all.sort_by(f64::total_cmp);
    (all.get(all.len().saturating_sub(1) / 2).copied()).unwrap_or_default()
}

/// Weighs one of the shards that have these usages, against a fair share: of the work among `leaders`, and
/// of the data among `nodes`.
fn scale(
    all: &[Usage],
    leaders: usize,
    nodes: usize,
    copies: usize,
) -> impl Fn(Usage, SlotRange) -> Weight + use<> {
    let (leaders, nodes) = (leaders as f64, nodes as f64);
    let requests: f64 = all.iter().map(|it| it.requests_per_second).sum();
    let bytes: f64 = all.iter().map(|it| it.bytes).sum();

    move |usage, slots| {
        let share = |own: f64, total: f64, least: f64| {
            let missing = (least * nodes - total).max(0.0);
            (own + missing * width(slots)) / (total + missing)
        };
        Weight([
            leaders
                * share(
                    usage.requests_per_second,
                    requests,
                    LEAST_REQUESTS_PER_SECOND,
                ),
            nodes * share(usage.bytes, bytes, LEAST_BYTES) / copies as f64,
        ])
    }
}
