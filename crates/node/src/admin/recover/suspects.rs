//! Chooses between replicas whose logs may have diverged. `crate::quarantine` is the data node's half.
//!
//! Each data node is in one of three states by the time that anything is chosen: it has opened its
//! replicas, and so is of the oracles' history; it waits as a *suspect*; or it is evicted. A silent node
//! could be of either history, and nothing would show which once the oracles' timestamps have leapt. So a
//! recovery that joins histories or gives up oracles evicts every data node that does not answer.
//!
//! A shard goes on from the suspects' replicas only if the oracles' history cannot have gone on without
//! them, or has left no replica. Otherwise those are set aside, so that the two logs never meet.

use std::collections::BTreeSet;

use base::{ClusterVersion, GroupId, ShardId, Timestamp};
use placement::{ClusterMap, NodeInfo, Prognosis, Report, Role, ShardInfo, Survey};

use super::RecoverError;
use super::diagnosis::Scene;
use crate::positions::ORACLES_ARE_BEHIND;
use crate::quarantine::{AWAITS_A_CHOICE, SETTING_ASIDE};
use crate::saved_map::MAP_IS_BEHIND;

/// How far a suspect has got.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Suspect {
    /// It waits for the recovery to take in its lost commits, or its lost version of the map.
    Dissenting,
    AwaitingAChoice,
    /// It has been told, and is copying its shards, which takes as long as they are large.
    SettingAside,
}

impl Suspect {
    pub fn of(node: &Report) -> Option<Self> {
        match node.starting.as_deref()? {
            ORACLES_ARE_BEHIND | MAP_IS_BEHIND => Some(Self::Dissenting),
            AWAITS_A_CHOICE => Some(Self::AwaitingAChoice),
            SETTING_ASIDE => Some(Self::SettingAside),
            _ => None,
        }
    }

    pub fn is_any_in(self, survey: &Survey) -> bool {
        (survey.reports.values()).any(|it| Self::of(it) == Some(self))
    }
}

/// Whether `shard` may have gone on in the oracles' history, and has a replica left from that.
/// `is_diverged` names any nodes of the lost history that do not yet wait as suspects.
pub(super) fn has_gone_on(
    survey: &Survey,
    map: &ClusterMap,
    shard: &ShardInfo,
    is_diverged: impl Fn(&NodeInfo) -> bool,
) -> bool {
    let holders = shard.holders().map(|id| map.node(id));
    let is_suspect = |node| survey.of(node).and_then(Suspect::of).is_some() || is_diverged(node);
    // Silent and evicted holders count, since they may have helped to elect a leader.
    let others = Vec::from_iter(holders.filter(|node| !is_suspect(node)));
    let are_enough = 2 * others.len() > map.copies() || base::planted!("set-aside-a-majority");
    let members = others.iter().filter(|node| !map.has_removed(node.id));
    members.filter_map(|node| survey.of(node)).any(|report| {
        let has_rows = (report.shards.iter()).any(|it| it.shard == shard.id && it.slots.is_some())
            || (report.replica(shard.id.into()))
                .is_some_and(|it| it.remnant.is_some() || it.leader.is_some());
        report.serves(shard.id)
            || are_enough && has_rows && !base::planted!("look-only-for-a-leader")
    })
}

impl<'a> Scene<'a> {
    /// The data nodes that have not been evicted or removed.
    pub(super) fn data_nodes(&self) -> impl Iterator<Item = &'a NodeInfo> + use<'a> {
        let map = self.map;
        (map.nodes_of(Role::Data)).filter(move |node| !map.has_removed(node.id))
    }

    /// The suspects that have yet to be told what to do.
    pub(super) fn suspects(&self) -> impl Iterator<Item = &'a Report> + use<'a> {
        let survey = self.survey;
        let reports = self.data_nodes().filter_map(move |node| survey.of(node));
        reports.filter(|it| Suspect::of(it).is_some_and(|it| it != Suspect::SettingAside))
    }

    pub(super) fn has_suspects(&self) -> bool {
        self.suspects().next().is_some()
    }

    /// The data nodes that must be evicted unless they answer: all that are silent, if this recovery has
    /// yet to choose between replicas, or to erase what would show a node that it has diverged.
    pub(super) fn silent_nodes(&self) -> Vec<&'a NodeInfo> {
        let gives_up_oracles = !self.is_oracle_fenced
            && (self.is_last_copy(GroupId::MAP) || self.is_last_copy(GroupId::ORACLE));
        let must_evict = (gives_up_oracles || self.has_suspects())
            && !base::planted!("leave-a-silent-node-unevicted");
        let is_silent = |node: &&NodeInfo| must_evict && self.survey.of(node).is_none();
        self.data_nodes().filter(is_silent).collect()
    }

    /// Whether a data node that answers has yet to show which history it is of, or what it holds.
    fn is_any_undeclared(&self) -> bool {
        let is_undeclared = |node: &NodeInfo, report: &Report| {
            let mut held = self.map.groups().filter(|it| it.is_held_by(node.id));
            Suspect::of(report).is_none()
                && (report.starting.is_some()
                    || held.any(|it| report.replica(it.id.into()).is_none()))
        };
        (self.data_nodes()).any(|it| self.survey.of(it).is_some_and(|own| is_undeclared(it, own)))
            && !base::planted!("choose-before-all-have-declared")
    }

    /// Whether nothing may be done until such a node has started. Without the oracle none can start, so
    /// that is recovered first.
    pub(super) fn awaits_a_declaration(&self) -> bool {
        let has_primary = self.findings[1].prognosis == Prognosis::Led;
        // A node that was marked while there was no primary shows that only once it has got further.
        let may_have_suspects = self.has_suspects() || self.is_fork_noted && !has_primary;
        may_have_suspects && (self.is_oracle_fenced || has_primary) && self.is_any_undeclared()
    }

    /// Whether the data nodes are about to be let start with no primary to say which of them have diverged.
    pub(super) fn must_compare_histories(&self) -> bool {
        !self.is_oracle_fenced
            && self.is_map_led()
            && self.findings[1].prognosis != Prognosis::Led
            && self.map.cluster_version() >= ClusterVersion::V8
            && !base::planted!("compare-no-histories")
    }

    /// Refuses a suspect of release 0.4.1, which would choose for itself.
    pub(super) fn check_releases(&self) -> Result<(), RecoverError> {
        let old = (self.suspects()).find(|it| it.versions.newest < ClusterVersion::V8);
        old.map_or(Ok(()), |it| {
            Err(RecoverError::OldRelease(it.profile.name.clone()))
        })
    }

    /// The shards that go on from the suspects' replicas. `None` until the maps are merged, and every
    /// node has declared itself. The silent ones must have been evicted.
    pub(super) fn chosen_shards(&self) -> Option<BTreeSet<ShardId>> {
        if Suspect::Dissenting.is_any_in(self.survey) || self.is_any_undeclared() {
            return None;
        }
        let map = self.map;
        let mut chosen = BTreeSet::from_iter(map.groups().map(|it| it.id));
        for shard in map.groups().filter(|it| self.has_gone_on(it)) {
            chosen.remove(&shard.id);
            // A child that is still being founded has no rows, so a replica with its id is another's.
            if let Some(split) = map.split_of(shard.id)
                && split.stage == placement::Stage::Founding
            {
                chosen.remove(&split.child.id);
            }
        }
        Some(chosen)
    }

    fn has_gone_on(&self, shard: &ShardInfo) -> bool {
        has_gone_on(self.survey, self.map, shard, |_| false)
    }

    /// The shards whose replicas some suspect will set aside.
    pub(super) fn superseded_shards(&self) -> impl Iterator<Item = &ShardInfo> {
        let is_suspect = |id| (self.suspects()).any(|it| it.profile == self.map.node(id).profile());
        let shards = self.map.shards().iter();
        shards.filter(move |it| it.holders().any(is_suspect) && self.has_gone_on(it))
    }

    /// How far back the cluster will go, if its histories parted at this `moment`. A replica that
    /// supersedes a suspect's may have fallen behind earlier.
    pub(super) fn likely_cut_after_a_fork(&self, moment: Timestamp) -> Timestamp {
        let best = |shard: &ShardInfo| {
            let replicas = self.reports().filter(|it| it.shard == shard.id);
            replicas.map(|it| it.timeline.resolved).max()
        };
        let ends = self.superseded_shards().filter_map(best);
        (ends.filter(|it| *it > Timestamp::ZERO)).fold(moment, Ord::min)
    }
}
