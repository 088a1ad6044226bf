//! The commands of the map's log.
//!
//! A change may be applied long after it was thought of, by a leader that knew less. So each says
//! what it took for granted, and does nothing if that no longer holds.

use base::{ClusterVersion, KeyId, NodeId, ShardId, SlotRange, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    ClusterMap, Establishment, LostMaps, NodeInfo, Profile, Role, ShardInfo, Split, Stage, Standing,
};
use crate::MAX_SHARDS;
use crate::admission::Verdict;

/// How many ids a hash can give. They follow as many that are counted out.
const HASHED_IDS: u32 = 1 << 30;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Change {
    Admit(Profile),
    LayOut(Vec<ShardInfo>),
    /// Only the logs of earlier releases have this.
    EstablishBeforeLocales,
    /// Changes a data node's or an oracle's standing, or removes a coordinator.
    Stand {
        node: NodeId,
        from: Standing,
        to: Standing,
    },
    /// Gives a shard the replica set that follows the version `replica_set`.
    Move {
        shard: ShardId,
        replica_set: u64,
        replicas: Vec<NodeId>,
    },
    /// The group has reached this version of its replica set, so those that were leaving have left.
    Arrive {
        shard: ShardId,
        replica_set: u64,
    },
    /// Makes a child, on `replicas`, for the upper `slots` of `parent`.
    Split {
        parent: ShardId,
        slots: SlotRange,
        replicas: Vec<NodeId>,
    },
    /// This child's group has committed an entry.
    EstablishChild(ShardId),
    /// The split that would make this child should not go on.
    CallOff(ShardId),
    /// Gives up a child that has been sent nothing, or whose parent has logged that it is called off.
    AbandonChild {
        child: ShardId,
        stage: Stage,
    },
    /// This child's parent has split it off.
    Inherit(ShardId),
    /// Both of the oracles' groups have reached this version of their replica set.
    SeatOracles(u64),
    /// Gives the seat of an evicted oracle to a spare.
    ReplaceOracle {
        evicted: NodeId,
        spare: NodeId,
    },
    /// The map goes on from its last copy, or from this version if that is newer. Its number leaps,
    /// so that every node takes it in place of any that was lost.
    Restore(Box<ClusterMap>),
    /// This node has joined with this key, which is barred if it is removed.
    Identify(NodeId, KeyId),
    /// Gives up a data node or an oracle while the map has a leader.
    Evict(NodeId),
    /// Counts this many recoveries. It is found only in the logs of earlier versions.
    Overtake(u8),
    /// Has a map that was just restored skip on to this version.
    SkipTo(u64),
    Establish,
    /// Every node that keeps data supports this cluster version.
    Upgrade(ClusterVersion),
    /// Like `Restore`, for a map that has gone on apart from these. It needs cluster version 7.
    Merge(LostMaps),
    /// Admits a data node under an id that follows from its profile. It needs cluster version 7.
    AdmitByHash(Profile),
    /// Lists the regions anew, if they are still listed as `from`. It needs cluster version 8.
    SetRegions {
        from: Vec<String>,
        to: Vec<String>,
    },
}

impl ClusterMap {
    /// Makes `change`, unless an earlier one has overtaken it. Of two that race, the first stands.
    pub(crate) fn apply(&mut self, change: Change) {
        let fingerprint = self.lineage.after(&change);
        let made = match change {
            Change::Admit(applicant) => self.admit(applicant),
            Change::AdmitByHash(applicant) => self.admit_by_hash(applicant),
            Change::LayOut(shards) => self.lay_out(shards),
            Change::EstablishBeforeLocales => self.establish(Establishment::BeforeLocales),
            Change::Establish => self.establish(Establishment::WithLocales),
            Change::Upgrade(version) => self.upgrade(version),
            Change::Stand { node, from, to } => self.stand(node, from, to),
            Change::Move {
                shard,
                replica_set,
                replicas,
            } => self.aim(shard, replica_set, replicas),
            Change::Arrive { shard, replica_set } => self.arrive(shard, replica_set),
            Change::Split {
                parent,
                slots,
                replicas,
            } => self.split(parent, slots, replicas),
            Change::EstablishChild(child) => self.advance(child, Stage::Founding, Stage::Copying),
            Change::CallOff(child) => self.advance(child, Stage::Copying, Stage::CallingOff),
            Change::AbandonChild { child, stage } => self.abandon(child, stage),
            Change::Inherit(child) => self.inherit(child),
            Change::SeatOracles(replica_set) => self.seat_oracles(replica_set),
            Change::ReplaceOracle { evicted, spare } => self.replace_evicted_oracle(evicted, spare),
            Change::Restore(found) => self.restore(*found),
            Change::Merge(lost) => self.merged_with(&lost).ok().map(|it| *self = it),
            Change::Identify(node, key) => self.identify(node, key),
            Change::Evict(node) => {
                let evicted = self.stand(node, Standing::Active, Standing::Evicted);
                evicted.map(|()| self.count_recovery())
            }
            Change::Overtake(count) => self.overtake(count.into()),
            Change::SetRegions { from, to } => self.set_regions(&from, to),
            Change::SkipTo(version) => self.skip_to(version),
        };
        if made.is_some() {
            self.version += 1;
            self.lineage.push(fingerprint);
        }
    }

    /// Whatever its standing was, since the operator may have seen an old one.
    fn evict(&mut self, place: usize) -> Option<()> {
        let NodeInfo { id, role, .. } = self.nodes[place];
        (role != Role::Coordinator && !self.has_removed(id)).then(|| {
            self.nodes[place].standing = Standing::Evicted;
            if role == Role::Oracle {
                self.revise_oracle_membership();
            }
        })
    }

    fn establish(&mut self, how: Establishment) -> Option<()> {
        (!self.is_established()).then(|| self.establishment = how)
    }

    fn upgrade(&mut self, version: ClusterVersion) -> Option<()> {
        // Every release must apply the log alike, whichever version is its oldest.
        (self.is_established() && Some(version) > self.recorded_version())
            .then(|| self.record(version, self.regions().names().to_vec()))
    }

    /// Records the cluster version and the regions, in the form that every release of that version reads.
    pub(super) fn record(&mut self, version: ClusterVersion, regions: Vec<String>) {
        let predates_locales = self.predates_locales();
        self.establishment = match regions.is_empty() {
            true => Establishment::Upgraded {
                version,
                predates_locales,
            },
            false => Establishment::Stretched {
                version,
                predates_locales,
                regions,
            },
        };
    }

    fn admit(&mut self, applicant: Profile) -> Option<()> {
        self.admit_as(self.next_node, applicant)?;
        self.next_node.0 += 1;
        Some(())
    }

    /// Oracles that go on from old disks would count out the same ids again, and shards' logs name their
    /// members by id. With a hash, both histories give one node the same id, and two nodes different ones.
    /// Recoveries are hashed too, so that an id which a last copy of the map has missed is not given again.
    fn admit_by_hash(&mut self, applicant: Profile) -> Option<()> {
        let hash = xxh3_64(&codec::encode(&(&applicant, self.skipped.len())));
        let mut ids = (HASHED_IDS + (hash % u64::from(HASHED_IDS)) as u32..).map(NodeId);
        self.admit_as(ids.find(|it| self.find_node(*it).is_none())?, applicant)
    }

    fn admit_as(&mut self, id: NodeId, applicant: Profile) -> Option<()> {
        let Ok(Verdict::New { displaced }) = self.judge(&applicant, None) else {
            return None;
        };
        if applicant.role == Role::Oracle {
            self.revise_oracle_membership();
        }
        self.nodes.retain(|node| !displaced.contains(node));
        let place = self.nodes.partition_point(|it| it.id < id);
        self.nodes.insert(place, NodeInfo::new(id, applicant));
        Some(())
    }

    fn identify(&mut self, id: NodeId, key: KeyId) -> Option<()> {
        let is_barred = self.barred_keys().contains(&key);
        let node = self.nodes.iter_mut().find(|it| it.id == id)?;
        (node.standing != Standing::Removed && !is_barred).then(|| node.key = Some(key))
    }

    fn lay_out(&mut self, shards: Vec<ShardInfo>) -> Option<()> {
        self.shards.is_empty().then(|| {
            self.next_shard = ShardId(shards.len() as u32);
            (self.first_child, self.shards) = (self.next_shard, shards);
        })
    }

    fn stand(&mut self, node: NodeId, from: Standing, to: Standing) -> Option<()> {
        let place = self.nodes.iter().position(|it| it.id == node)?;
        let others = self.nodes_of(Role::Data).filter(|it| it.id != node);
        let active = others.filter(|it| it.standing == Standing::Active).count();
        let is_allowed = match (from, to) {
            (_, Standing::Evicted) => return self.evict(place),
            _ if self.nodes[place].role == Role::Oracle => {
                return self.stand_oracle(node, from, to);
            }
            _ if self.nodes[place].role == Role::Coordinator => {
                to == Standing::Removed && from != to
            }
            (Standing::Active | Standing::Lost, Standing::Draining) => active >= self.copies(),
            (Standing::Draining | Standing::Lost | Standing::Evicted, Standing::Removed) => {
                !self.groups().any(|shard| shard.is_held_by(node))
            }
            (Standing::Draining | Standing::Lost, Standing::Active) => true,
            (Standing::Active, Standing::Lost) => true,
            _ => false,
        };
        let is_allowed = is_allowed && self.is_established();
        let node = &mut self.nodes[place];
        (is_allowed && node.standing == from).then(|| node.standing = to)
    }

    fn aim(&mut self, id: ShardId, replica_set: u64, replicas: Vec<NodeId>) -> Option<()> {
        let shard = self.shard(id).filter(|it| it.replica_set == replica_set)?;
        let may_hold = |node: &NodeId| shard.is_held_by(*node) || self.is_active(*node);
        let is_sound = is_full(&replicas, self.copies()) && replicas.iter().all(may_hold);
        if !is_sound || replicas == shard.replicas || !self.is_established() {
            return None;
        }
        self.shard_mut(id)?.aim_at(replicas);
        Some(())
    }

    fn arrive(&mut self, id: ShardId, replica_set: u64) -> Option<()> {
        let shard = self.shard_mut(id)?;
        (shard.is_moving() && shard.replica_set == replica_set).then(|| {
            shard.reached = replica_set;
            shard.leaving.clear();
        })
    }

    fn split(&mut self, parent: ShardId, slots: SlotRange, replicas: Vec<NodeId>) -> Option<()> {
        let whole = self.shard(parent)?.slots;
        let is_upper_part =
            whole.first < slots.first && whole.contains(slots.first) && whole.last == slots.last;
        let is_sound =
            is_full(&replicas, self.copies()) && replicas.iter().all(|node| self.is_active(*node));
        let has_room = self.shards.len() + self.splits.len() < MAX_SHARDS;
        let is_free = self.is_established() && self.split_of(parent).is_none();
        (is_upper_part && is_sound && has_room && is_free).then(|| {
            self.splits.push(Split {
                parent,
                child: ShardInfo::new(self.next_shard, slots, replicas),
                stage: Stage::Founding,
            });
            self.next_shard.0 += 1;
        })
    }

    fn advance(&mut self, child: ShardId, from: Stage, to: Stage) -> Option<()> {
        let split = self.splits.iter_mut().find(|it| it.child.id == child)?;
        (split.stage == from).then(|| split.stage = to)
    }

    fn abandon(&mut self, child: ShardId, stage: Stage) -> Option<()> {
        let may_end = |now| now == stage && now != Stage::Copying;
        self.end_split(child, may_end).map(drop)
    }

    fn inherit(&mut self, child: ShardId) -> Option<()> {
        let Split { child, .. } = self.end_split(child, |stage| stage != Stage::Founding)?;
        let parent = self.place_of(child.slots.first);
        self.shards[parent].slots.last.0 = child.slots.first.0 - 1;
        self.shards.insert(parent + 1, child);
        Some(())
    }

    fn end_split(&mut self, child: ShardId, may_end: impl Fn(Stage) -> bool) -> Option<Split> {
        let place = self.splits.iter().position(|it| it.child.id == child)?;
        may_end(self.splits[place].stage).then(|| self.splits.remove(place))
    }

    fn shard_mut(&mut self, id: ShardId) -> Option<&mut ShardInfo> {
        self.shards.iter_mut().find(|it| it.id == id)
    }

    fn is_active(&self, id: NodeId) -> bool {
        let node = self.find_node(id);
        node.is_some_and(|it| it.role == Role::Data && it.standing == Standing::Active)
    }
}

/// Whether `replicas` names as many different nodes as a group has.
fn is_full(replicas: &[NodeId], copies: usize) -> bool {
    replicas.len() == copies && (1..copies).all(|it| !replicas[..it].contains(&replicas[it]))
}

#[cfg(test)]
mod tests {
    use base::{ClusterId, Slot};

    use super::*;

    const SHARD: ShardId = ShardId(0);
    const CHILD: ShardId = ShardId(1);

    fn nodes(ids: [u32; 3]) -> Vec<NodeId> {
        ids.map(NodeId).into()
    }

    /// Five data nodes, of which the first three hold the one shard.
    fn cluster() -> ClusterMap {
        let mut map = ClusterMap::founded(ClusterId(1), &[]);
        for number in 1..=5 {
            map.apply(Change::Admit(Profile {
                name: number.to_string(),
                role: Role::Data,
                address: format!("m{number}:1").as_str().into(),
                sql_address: None,
                zone: None,
            }));
        }
        let shard = ShardInfo::new(SHARD, SlotRange::ALL, nodes([1, 2, 3]));
        map.apply(Change::LayOut(vec![shard]));
        map.apply(Change::Establish);
        map
    }

    fn takes(map: &mut ClusterMap, change: Change) -> bool {
        let before = map.clone();
        map.apply(change);
        *map != before
    }

    fn aim(replica_set: u64, ids: [u32; 3]) -> Change {
        let (shard, replicas) = (SHARD, nodes(ids));
        Change::Move {
            shard,
            replica_set,
            replicas,
        }
    }

    #[test]
    fn no_node_is_let_go_until_the_latest_replica_set_is_reached() {
        let (map, shard) = (&mut cluster(), SHARD);
        assert!(takes(map, aim(0, [1, 2, 4])));
        assert!(!takes(map, aim(0, [1, 2, 5])));
        assert!(takes(map, aim(1, [1, 2, 5])));
        assert!(!takes(
            map,
            Change::Arrive {
                shard,
                replica_set: 1
            }
        ));
        assert_eq!(map.shards()[0].holders().count(), 5);
        assert!(takes(
            map,
            Change::Arrive {
                shard,
                replica_set: 2
            }
        ));
        assert_eq!(Vec::from_iter(map.shards()[0].holders()), nodes([1, 2, 5]));
    }

    #[test]
    fn a_plan_that_a_drain_has_overtaken_gives_the_node_nothing() {
        let map = &mut cluster();
        let (node, from, to) = (NodeId(4), Standing::Active, Standing::Draining);
        assert!(takes(map, Change::Stand { node, from, to }));
        assert!(!takes(map, aim(0, [1, 2, 4])));
        assert!(!takes(map, split([4, 2, 3])));
    }

    fn split(ids: [u32; 3]) -> Change {
        Change::Split {
            parent: SHARD,
            slots: SlotRange {
                first: Slot(7),
                ..SlotRange::ALL
            },
            replicas: nodes(ids),
        }
    }

    #[test]
    fn a_child_that_may_have_been_split_off_is_not_abandoned_unasked() {
        let map = &mut cluster();
        assert!(takes(map, split([3, 4, 5])) && !takes(map, split([1, 2, 3])));
        assert!(takes(map, Change::EstablishChild(CHILD)));
        for stage in [Stage::Founding, Stage::Copying, Stage::CallingOff] {
            assert!(!takes(
                map,
                Change::AbandonChild {
                    child: CHILD,
                    stage
                }
            ));
        }
        assert!(takes(map, Change::CallOff(CHILD)) && takes(map, Change::Inherit(CHILD)));
        assert_eq!([6, 7].map(|it| map.shard_for(Slot(it)).id), [SHARD, CHILD]);
    }
}
