//! Reads one survey: which groups are down to a last copy, and what stands in a recovery's way.
//! Nothing here sends a message.

use std::collections::BTreeSet;

use base::{GroupId, ShardId, Timestamp};
use multiraft::{Position, Remnant};
use placement::{
    ClusterMap, Finding, Incarnation, LostMaps, NodeInfo, Prognosis, Role, ShardInfo, ShardReport,
    Standing, Survey, offer_old_copies,
};

use super::{RecoverError, RecoveryPlan, moment};
use crate::admin::VouchError;
use crate::admin::vouch::{is_all_led, what_waits};

/// What one survey shows.
pub(super) struct Scene<'a> {
    pub survey: &'a Survey,
    pub map: &'a ClusterMap,
    pub findings: &'a [Finding<'a>],
    /// The groups that could be forcibly recovered now, each with its survivor.
    pub last_copies: Vec<(&'a Finding<'a>, &'a NodeInfo)>,
    pub lost_maps: Option<LostMaps>,
    /// The fence names the oracle as a last copy, so data nodes start without asking it about their history.
    pub is_oracle_fenced: bool,
    /// The fence notes that two histories have parted.
    pub is_fork_noted: bool,
}

impl<'a> Scene<'a> {
    /// The shards count only once the map has a leader, and all that run have said how they are.
    pub(super) fn new(
        survey: &'a Survey,
        map: &'a ClusterMap,
        findings: &'a [Finding<'a>],
        done: &BTreeSet<GroupId>,
        lost_maps: Option<LostMaps>,
        incarnation: &Incarnation,
    ) -> Self {
        let mut scene = Self {
            survey,
            map,
            findings,
            last_copies: Vec::new(),
            lost_maps,
            is_oracle_fenced: incarnation.last_copies.contains_key(&GroupId::ORACLE),
            is_fork_noted: incarnation.fork().is_some(),
        };
        let is_clear = |it: &Finding<'_>| it.prognosis != Prognosis::Unclear;
        let sees_shards =
            scene.is_map_led() && scene.shards().all(is_clear) && !scene.has_suspects();
        for finding in findings.iter().filter(|it| !done.contains(&it.group)) {
            if let Prognosis::LastCopy(survivor) = finding.prognosis
                && (sees_shards || finding.group.shard().is_none())
            {
                scene.last_copies.push((finding, map.node(survivor)));
            }
        }
        scene
    }

    pub(super) fn shards(&self) -> impl Iterator<Item = &Finding<'a>> {
        self.findings.iter().filter(|it| it.group.shard().is_some())
    }

    pub(super) fn lost_groups(&self) -> Vec<GroupId> {
        let lost = (self.findings.iter()).filter(|it| it.prognosis == Prognosis::NoCopy);
        lost.map(|it| it.group).collect()
    }

    pub(super) fn is_map_led(&self) -> bool {
        self.findings[0].prognosis == Prognosis::Led && self.map.is_established()
    }

    /// A leader has applied all that its shard has committed.
    pub(super) fn has_heard_every_shard(&self) -> bool {
        let is_final =
            |it: &Finding<'_>| matches!(it.prognosis, Prognosis::Led | Prognosis::NoCopy);
        self.is_map_led() && self.shards().all(is_final)
    }

    pub(super) fn has_heard_every_group(&self) -> bool {
        self.has_heard_every_shard() && self.findings[1].prognosis == Prognosis::Led
    }

    pub(super) fn reports(&self) -> impl Iterator<Item = &ShardReport> {
        self.survey.reports.values().flat_map(|it| &it.shards)
    }

    pub(super) fn last_used(&self, counts: impl Fn(ShardId) -> bool) -> Timestamp {
        let reports = self.reports().filter(|it| counts(it.shard));
        reports.map(|it| it.last_used).max().unwrap_or_default()
    }

    pub(super) fn is_last_copy(&self, group: GroupId) -> bool {
        self.last_copies.iter().any(|(it, _)| it.group == group)
    }

    /// A shard's holders save the map before they act on it, so one of them must be asked for it.
    /// Nor may all of a shard's holders be evicted for their silence.
    pub(super) fn check_witnesses(&self) -> Result<(), RecoverError> {
        let refusal = match self.is_last_copy(GroupId::MAP) {
            true => RecoverError::Unwitnessed,
            false if self.silent_nodes().is_empty() => return Ok(()),
            false => RecoverError::WouldEvictAShard,
        };
        // An oracle that has restarted may not even have applied the layout.
        if self.survey.reports.keys().all(|it| it.role != Role::Data) {
            return Err(refusal("the data nodes".into()));
        }
        let is_heard = |node| self.survey.of(self.map.node(node)).is_some();
        let mut shards = self.map.shards().iter();
        let Some(shard) = shards.find(|it| !it.holders().any(is_heard)) else {
            return Ok(());
        };
        let holders = Vec::from_iter(shard.holders().map(|it| self.map.node(it).name.as_str()));
        let holders = format!("{}, which hold shard {}", holders.join(", "), shard.id);
        Err(refusal(holders))
    }

    /// Whether a shard has yet to be moved back to copies that may be its best. They would be erased
    /// once it was served. The map moves it by itself, but to no node that is drained.
    pub(super) fn awaits_old_copies(
        &self,
        done: &BTreeSet<GroupId>,
        is_late: bool,
    ) -> Result<bool, RecoverError> {
        let is_open = |it: &&Finding<'_>| self.is_map_led() && !done.contains(&it.group);
        let mut is_any = false;
        for finding in self.shards().filter(is_open) {
            let keepers = self.survey.old_keepers(self.map, finding);
            let is_drained =
                |it: &&NodeInfo| it.standing == Standing::Draining && self.has_started(it);
            if let Some(shard) = finding.group.shard()
                && (is_late && !keepers.is_empty() || keepers.iter().any(is_drained))
            {
                let hint = offer_old_copies(&keepers, finding);
                return Err(RecoverError::OldCopies(shard, hint));
            }
            is_any |= !keepers.is_empty();
        }
        Ok(is_any)
    }

    pub(super) fn has_started(&self, node: &NodeInfo) -> bool {
        self.survey.of(node).is_some_and(|it| it.starting.is_none())
    }

    /// A shard whose log has given up slots that the map neither gives nor promises to another.
    fn uncharted(&self) -> Option<ShardId> {
        let is_short = |report: &&ShardReport| {
            let (Some(held), Some(shard)) = (report.slots, self.map.shard(report.shard)) else {
                return false;
            };
            held.last < shard.slots.last && self.map.split_of(shard.id).is_none()
        };
        self.reports().find(is_short).map(|report| report.shard)
    }

    pub(super) fn remnant(
        &self,
        finding: &Finding<'_>,
        survivor: &NodeInfo,
    ) -> Option<&'a Remnant> {
        let replica = self.survey.of(survivor)?.replica(finding.group)?;
        replica.remnant.as_ref()
    }

    /// Where the log of a last copy ends.
    pub(super) fn end_of(&self, finding: &Finding<'_>, survivor: &NodeInfo) -> Position {
        let last = self.remnant(finding, survivor).map(|it| it.last);
        last.map_or(Position::ORIGIN, |(term, index)| Position { term, index })
    }

    /// The nearest shard above `id` that has inherited, if there is one. `None` until that is known.
    pub(super) fn next_holder(&self, id: ShardId) -> Option<Option<&'a ShardInfo>> {
        let own = self
            .map
            .group_of(id)
            .expect("a finding is of a group in the map");
        let mut above = Vec::from_iter(
            self.map
                .groups()
                .filter(|it| it.slots.first > own.slots.first),
        );
        above.sort_by_key(|it| it.slots.first);
        for next in above {
            if self.has_inherited(next)? {
                return Some(Some(next));
            }
        }
        Some(None)
    }

    /// A shard whose rows the copy of `id` on `survivor` would let go of, though no running node holds its slots.
    pub(super) fn unclaimed(&self, id: ShardId, survivor: &NodeInfo) -> Option<ShardId> {
        let report = self.survey.of(survivor)?;
        let held = report.shards.iter().find(|it| it.shard == id)?.slots;
        let may_hold = |slot| held.map_or(report.unread_copy(id).is_some(), |it| it.contains(slot));
        let cut = self.next_holder(id)??.slots.first;
        let is_dropped = |it: &&ShardInfo| cut <= it.slots.first && may_hold(it.slots.first);
        let mut dropped = self
            .map
            .descendants_of(id)
            .filter(is_dropped)
            .map(|it| it.id);
        dropped.find(|it| !self.has_slots(*it) && !base::planted!("relinquish-to-an-untold-child"))
    }

    /// Only a leader is sure to have applied its whole log, so a child is recovered before its parent.
    fn has_inherited(&self, shard: &ShardInfo) -> Option<bool> {
        let is_listed = self.map.shard(shard.id).is_some();
        if self.map.has_laid_out(shard.id)
            || self.has_slots(shard.id)
            || is_listed && base::planted!("relinquish-to-an-untold-child")
        {
            return Some(true);
        }
        let finding = self.shards().find(|it| it.group == shard.id.into());
        match finding.map(|it| it.prognosis) {
            None | Some(Prognosis::Led) => Some(false),
            Some(Prognosis::NoCopy) => Some(is_listed),
            Some(Prognosis::Unclear | Prognosis::Viable | Prognosis::LastCopy(_)) => None,
        }
    }

    pub(super) fn has_slots(&self, id: ShardId) -> bool {
        self.reports()
            .any(|it| it.shard == id && it.slots.is_some())
    }

    /// Why this command cannot give every group a leader, if that is clear yet.
    fn obstacle(&self, agreed: &RecoveryPlan) -> Option<RecoverError> {
        let all = |holds: fn(Prognosis) -> bool| self.findings.iter().all(|it| holds(it.prognosis));
        let map = self.findings[0].prognosis;
        if map == Prognosis::NoCopy
            || all(|it| matches!(it, Prognosis::Led | Prognosis::NoCopy)) && self.is_map_led()
        {
            return Some(VouchError::StillWaiting(what_waits(self.survey)).into());
        }
        let needs_only_a_word = !agreed.is_under_way()
            && self.findings.iter().any(|it| !it.doubted.is_empty())
            && (map == Prognosis::Viable || all(|it| it != Prognosis::Unclear));
        needs_only_a_word.then(|| RecoverError::NotNeeded(what_waits(self.survey)))
    }

    /// `None` while there is more to do, or to wait for.
    pub(super) fn outcome(
        &self,
        agreed: &RecoveryPlan,
        is_late: bool,
    ) -> Option<Result<(), RecoverError>> {
        if !is_all_led(self.survey, self.findings) {
            let mut overdue = self.last_copies.iter().filter(|_| is_late);
            let unclaimed = overdue.find_map(|(finding, survivor)| {
                let parent = finding.group.shard()?;
                Some(RecoverError::Unclaimed(
                    parent,
                    self.unclaimed(parent, survivor)?,
                ))
            });
            return (unclaimed.or_else(|| self.obstacle(agreed))).map(Err);
        }
        if !agreed.is_under_way() {
            return Some(Err(RecoverError::NothingLost));
        }
        if let Some(shard) = self.uncharted() {
            return is_late.then_some(Err(RecoverError::Uncharted(shard)));
        }
        match self.map.shards().iter().find(|it| !self.has_slots(it.id)) {
            Some(shard) => is_late.then_some(Err(RecoverError::Unborn(shard.id))),
            None => Some(Ok(())),
        }
    }
}

/// Whether a child that has a leader and no slots is being sent its rows, which takes as long as a split.
pub(super) fn is_sending_rows_to_a_child(survey: &Survey) -> bool {
    let Some(map) = &survey.map else {
        return false;
    };
    let leaders = Vec::from_iter(moment::leaders(survey).map(|(_, shard)| shard));
    let unborn = leaders.iter().filter(|it| it.slots.is_none());
    let mut children = unborn.filter_map(|it| map.shard(it.shard));
    children.any(|child| leaders.iter().any(|it| it.has_rows_for(child)))
}
