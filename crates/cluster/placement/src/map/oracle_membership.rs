//! Which oracles hold the oracle's group and the map's, and how one is replaced.
//!
//! An oracle that joins a running cluster is a spare. Draining a seated one gives its seat to the
//! spare, and once both groups have moved it is removed. So no oracle ever leaves and comes back.

use base::{Address, GroupId, NodeId};
use multiraft::{Founding, GroupSpec, Member, ReplicaSet};
use serde::{Deserialize, Serialize};

use super::{ClusterMap, NodeInfo, Profile, Role, Standing};
use crate::Refusal;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Seating {
    /// The version of the map in which the oracles last changed.
    version: u64,
    /// Where both groups should be. The first should lead the oracle's, and the last the map's.
    seats: Vec<NodeId>,
    replica_set: u64,
    /// The latest replica set that both groups are known to have reached.
    pub reached: u64,
    /// Until then, all who have gained their seats, the latest last, and all who have lost theirs.
    newcomers: Vec<NodeId>,
    leaving: Vec<NodeId>,
}

/// All that the map says of the oracles. They keep it outside the map too, to find each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OracleMembership {
    seating: Seating,
    /// In order of id, with the spares and the removed.
    oracles: Vec<NodeInfo>,
}

impl Seating {
    pub fn first(seats: Vec<NodeId>) -> Self {
        Self {
            version: 0,
            seats,
            replica_set: 0,
            reached: 0,
            newcomers: Vec::new(),
            leaving: Vec::new(),
        }
    }

    fn is_holder(&self, node: NodeId) -> bool {
        self.seats.contains(&node) || self.leaving.contains(&node)
    }
}

impl OracleMembership {
    /// Of two oracle memberships of one cluster, the one with the higher version is the later.
    pub fn version(&self) -> u64 {
        self.seating.version
    }

    /// Those that hold replicas, in order of id. During a replacement there are more than three.
    pub fn holders(&self) -> impl Iterator<Item = &NodeInfo> {
        self.oracles.iter().filter(|it| self.is_holder(it.id))
    }

    /// Every oracle that the cluster has had, with the spares.
    pub fn oracles(&self) -> &[NodeInfo] {
        &self.oracles
    }

    pub fn is_holder(&self, node: NodeId) -> bool {
        self.seating.is_holder(node)
    }

    /// Those of the holders that may still be asked.
    pub fn addresses(&self) -> Vec<Address> {
        let heeded = self.holders().filter(|it| it.standing != Standing::Evicted);
        heeded.map(|it| it.address.clone()).collect()
    }

    /// Whether an oracle that was given up has yet to be replaced.
    pub fn is_short(&self) -> bool {
        self.holders().any(|it| it.standing == Standing::Evicted)
    }

    /// The replica set that the groups are moving to, if they are.
    pub fn pending_replica_set(&self) -> Option<u64> {
        Some(self.seating.replica_set).filter(|it| *it > self.seating.reached)
    }

    /// Whether `node` may be replaced now: only one is at a time, but its replacement may fail.
    pub fn may_unseat(&self, node: NodeId) -> bool {
        let Seating {
            seats, newcomers, ..
        } = &self.seating;
        seats.contains(&node) && (newcomers.is_empty() || newcomers.contains(&node))
    }

    /// Who has been given a seat, while the groups have yet to move.
    pub fn newcomers(&self) -> impl Iterator<Item = &NodeInfo> {
        (self.oracles.iter()).filter(|it| self.seating.newcomers.contains(&it.id))
    }

    /// An oracle that was given up, and still has its seat.
    pub(crate) fn vacancy(&self) -> Option<NodeId> {
        let evicted = self
            .oracles
            .iter()
            .filter(|it| it.standing == Standing::Evicted);
        evicted
            .map(|it| it.id)
            .find(|it| self.seating.seats.contains(it))
    }

    /// Who would get the next seat: the spare that joined last.
    pub fn spare(&self) -> Option<&NodeInfo> {
        self.spares().last()
    }

    pub fn spares(&self) -> impl Iterator<Item = &NodeInfo> {
        let is_spare = |it: &&NodeInfo| it.standing == Standing::Active && !self.is_holder(it.id);
        self.oracles.iter().filter(is_spare)
    }

    /// The id of the oracle `profile`, whose disk may say what it is.
    pub fn recognise(&self, profile: &Profile, id: Option<NodeId>) -> Result<NodeId, Refusal> {
        let found = self.oracles.iter().find(|it| match id {
            Some(id) => it.id == id,
            None => it.standing != Standing::Removed && it.profile() == *profile,
        });
        let found = found.ok_or(Refusal::Unknown)?;
        match Refusal::of(found) {
            Some(refusal) => Err(refusal),
            None if found.profile() != *profile => Err(Refusal::taken(profile, found.profile())),
            None => Ok(found.id),
        }
    }

    /// The oracle's group or the map's.
    pub fn group(&self, id: GroupId, founding: Founding) -> GroupSpec {
        let replica_set = self.replica_set_of(id, self.seating.reached, self.holders());
        GroupSpec {
            id,
            replica_set,
            founding,
            committed: None,
            awaits_word: false,
        }
    }

    /// What one of the two groups should become.
    pub fn replica_set(&self, group: GroupId) -> ReplicaSet {
        let oracle = |id: &NodeId| self.oracles.iter().find(|it| it.id == *id);
        let seated = self.seating.seats.iter().filter_map(oracle);
        let mut seated: Vec<_> = seated.collect();
        if seated.iter().any(|it| it.standing != Standing::Evicted) {
            seated.retain(|it| it.standing != Standing::Evicted);
        }
        self.replica_set_of(group, self.seating.replica_set, seated.into_iter())
    }

    /// The groups rank the oracles in opposite orders. So even with one oracle down, the map's
    /// work is not done on the primary, where it would delay timestamps.
    fn replica_set_of<'a>(
        &self,
        group: GroupId,
        version: u64,
        oracles: impl Iterator<Item = &'a NodeInfo>,
    ) -> ReplicaSet {
        let members = oracles.map(|oracle| Member {
            node: oracle.id,
            address: oracle.address.clone(),
        });
        let mut members: Vec<_> = members.collect();
        if group == GroupId::MAP {
            members.reverse();
        }
        ReplicaSet { version, members }
    }
}

impl ClusterMap {
    pub fn oracle_membership(&self) -> OracleMembership {
        let oracles = self.nodes.iter().filter(|it| it.role == Role::Oracle);
        OracleMembership {
            seating: self.seating.clone(),
            oracles: oracles.cloned().collect(),
        }
    }

    /// The version in which the oracles last changed.
    pub fn oracle_membership_version(&self) -> u64 {
        self.seating.version
    }

    /// The addresses of the oracles that hold replicas.
    pub fn oracles(&self) -> Vec<Address> {
        self.oracle_membership().addresses()
    }

    /// Takes in an oracle membership that is later than this version's. An oracle syncs each oracle
    /// membership at once, and after a restart may have applied less of the map than that.
    pub(crate) fn adopt_oracle_membership(&mut self, oracle_membership: &OracleMembership) {
        if oracle_membership.version() <= self.oracle_membership_version() {
            return;
        }
        self.seating = oracle_membership.seating.clone();
        for oracle in &oracle_membership.oracles {
            match self.nodes.binary_search_by_key(&oracle.id, |node| node.id) {
                Ok(place) => self.nodes[place] = oracle.clone(),
                Err(place) => self.nodes.insert(place, oracle.clone()),
            }
            self.next_node = self.next_node.max(NodeId(oracle.id.0 + 1));
        }
    }

    /// Notes that the change being applied concerns the oracles.
    pub(super) fn revise_oracle_membership(&mut self) {
        self.seating.version = self.version + 1;
    }

    /// Draining begins a replacement, and undraining calls it off. Only a spare is simply removed.
    pub(super) fn stand_oracle(&mut self, id: NodeId, from: Standing, to: Standing) -> Option<()> {
        let oracle_membership = self.oracle_membership();
        match (from, to) {
            _ if self.node(id).standing != from || !self.is_established() => return None,
            (Standing::Active, Standing::Draining) if oracle_membership.may_unseat(id) => {
                let spare = oracle_membership
                    .spare()
                    .filter(|it| self.may_seat(it, id))?;
                self.reseat(id, spare.id);
            }
            (Standing::Draining, Standing::Active) => {
                self.reseat(*self.seating.newcomers.last()?, id)
            }
            (Standing::Active | Standing::Evicted, Standing::Removed)
                if !oracle_membership.is_holder(id) =>
            {
                self.set_standing(id, to);
            }
            _ => return None,
        }
        self.revise_oracle_membership();
        Some(())
    }

    /// Two may be replaced at once, since the groups have too few copies until both are.
    pub(super) fn replace_evicted_oracle(&mut self, id: NodeId, spare: NodeId) -> Option<()> {
        self.oracle_membership()
            .spares()
            .find(|it| it.id == spare && self.may_seat(it, id))?;
        (self.node(id).standing == Standing::Evicted && self.is_seated(id)).then(|| {
            self.reseat(id, spare);
            self.revise_oracle_membership();
        })
    }

    /// Whether the regions allow `spare` to take the seat of the oracle `leaver`.
    pub fn may_seat(&self, spare: &NodeInfo, leaver: NodeId) -> bool {
        let seated = self.seating.seats.iter().map(|it| self.node(*it));
        self.regions().allow_swap(seated, self.node(leaver), spare)
    }

    /// Aims both groups at a new order of the same oracles, if the regions call for one.
    pub(super) fn reorder_seats(&mut self) {
        let seats = self.seats_by_region();
        if seats != self.seating.seats {
            self.seating.seats = seats;
            self.seating.replica_set += 1;
            self.revise_oracle_membership();
        }
    }

    fn seats_by_region(&self) -> Vec<NodeId> {
        let mut seats = self.seating.seats.clone();
        seats.sort_by_key(|it| self.regions().rank(self.node(*it)));
        seats
    }

    pub(crate) fn is_seated(&self, id: NodeId) -> bool {
        self.seating.seats.contains(&id)
    }

    pub(super) fn seat_oracles(&mut self, replica_set: u64) -> Option<()> {
        (self.oracle_membership().pending_replica_set()? == replica_set).then(|| {
            for left in std::mem::take(&mut self.seating.leaving) {
                self.set_standing(left, Standing::Removed);
            }
            (self.seating.reached, self.seating.newcomers) = (replica_set, Vec::new());
            self.revise_oracle_membership();
        })
    }

    fn reseat(&mut self, old: NodeId, new: NodeId) {
        let seating = &mut self.seating;
        let seats = seating.seats.iter_mut().filter(|seat| **seat == old);
        seats.for_each(|seat| *seat = new);
        seating.leaving.retain(|node| *node != new);
        seating.leaving.push(old);
        seating.newcomers.retain(|node| *node != old);
        seating.newcomers.push(new);
        seating.replica_set += 1;
        self.seating.seats = self.seats_by_region();
        self.set_standing(old, Standing::Draining);
        self.set_standing(new, Standing::Active);
    }

    fn set_standing(&mut self, id: NodeId, standing: Standing) {
        let may_change =
            |it: &NodeInfo| it.standing != Standing::Evicted || standing == Standing::Removed;
        let nodes = (self.nodes.iter_mut()).filter(|node| node.id == id && may_change(node));
        nodes.for_each(|node| node.standing = standing);
    }
}
