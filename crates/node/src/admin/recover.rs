//! Brings back every group that has lost its majority for good, from the best copy that is left.
//!
//! The order matters. The map comes first, since data nodes need it to start, and it takes in the
//! newest version that any running node has. The lost nodes are then evicted, before any shard goes on
//! without them. The oracle comes last, since only the shards know which timestamps have been used.
//!
//! Each round acts on a fresh survey, so the command may be interrupted and run again.

use std::collections::BTreeSet;

use base::{GroupId, ShardId, Timestamp};
use placement::messages::{AskMap, PATIENCE, Recover};
use placement::{
    ClusterMap, Finding, NodeInfo, Prognosis, Role, ShardInfo, ShardReport, Standing, Survey,
};
use replica::Salvage;

use super::vouch::{PAUSE, RECOVERY_PATIENCE, is_all_led, what_waits};
use super::{Admin, VouchError};

/// What an operator must agree to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecoveryPlan {
    pub groups: Vec<LastCopy>,
    /// The names of the nodes that will be shut out for good.
    pub evicted: BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LastCopy {
    pub group: GroupId,
    /// The name of the node that has it.
    pub survivor: String,
    /// For a shard, about the latest time at which this copy is known to have been used.
    pub last_used: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecoverError {
    #[error(transparent)]
    Vouch(#[from] VouchError),
    #[error("every group has a leader, so there is nothing to recover")]
    NothingLost,
    #[error(
        "no group is down to its last copy\n\
         hint: {0}"
    )]
    NotNeeded(String),
    #[error("that was not confirmed, and has not been done")]
    Declined,
    #[error(
        "the copy of shard {0} that is left dates from before a split gave it its rows\n\
         hint: restart the leader of the shard that it split from, which may yet hand them over"
    )]
    Unborn(ShardId),
}

impl Admin {
    /// Asks `confirm` before it gives anything up: once, or again if it learns of more to give up,
    /// as it does when the shards cannot be seen until the map is back. Returns all that was agreed.
    ///
    /// Agreeing also [vouches](Self::vouch_for_all) for every node that is running.
    pub async fn recover(
        &self,
        mut confirm: impl FnMut(&RecoveryPlan) -> bool,
    ) -> Result<RecoveryPlan, RecoverError> {
        let mut word = self.take_word().await.map_err(VouchError::from)?;
        let (mut agreed, mut done) = (RecoveryPlan::default(), BTreeSet::new());
        let mut deadline = self.host.now() + RECOVERY_PATIENCE;
        loop {
            let began = self.host.now();
            let survey = self.survey().await.map_err(VouchError::from)?;
            let is_late = began > deadline;
            if let Some(map) = &survey.map {
                let findings = survey.findings(map);
                let scene = Scene::new(&survey, map, &findings, &done);
                let news = scene.plan().without(&agreed);
                if news != RecoveryPlan::default() {
                    confirm(&news).then_some(()).ok_or(RecoverError::Declined)?;
                    agreed.groups.extend(news.groups);
                    agreed.evicted.extend(news.evicted);
                    deadline = self.host.now() + RECOVERY_PATIENCE;
                    continue;
                }
                if let Some(outcome) = scene.outcome(&agreed, is_late) {
                    return outcome.map(|()| agreed);
                }
                if !agreed.groups.is_empty() {
                    self.use_word(&mut word, &findings).await?;
                    done.extend(self.take_next_steps(&scene).await);
                }
            }
            if is_late {
                return Err(VouchError::StillWaiting(what_waits(&survey)).into());
            }
            self.rest(began, PAUSE).await;
        }
    }

    /// Returns the groups whose survivors have taken their orders.
    async fn take_next_steps(&self, scene: &Scene<'_>) -> Vec<GroupId> {
        let (survey, mut done) = (scene.survey, Vec::new());
        let lost = scene.last_copies.iter().flat_map(|(it, _)| &it.down);
        let unevicted: Vec<_> = lost.filter(|it| it.standing != Standing::Evicted).collect();
        if scene.is_map_led() && !unevicted.is_empty() {
            for node in unevicted {
                let _seen_in_the_next_survey = self.stand(survey, node, Standing::Evicted).await;
            }
            return done;
        }
        for &(finding, survivor) in &scene.last_copies {
            let commands = match finding.group.shard() {
                Some(shard) => scene.commands_for_shard(shard),
                None if finding.group == GroupId::MAP => {
                    let newest = self.newest_map(survey, scene.map).await;
                    newest.salvage_commands(finding.down.iter().map(|it| it.id))
                }
                None if scene.has_heard_every_shard() => {
                    oracle::salvage_commands(scene.last_used(|_| true))
                }
                None => continue,
            };
            let order = Salvage {
                seen_term: finding.term,
                reached: scene.map.reached_roster(finding.group),
                lost: finding.down.iter().map(|it| it.id).collect(),
                commands,
            };
            if self.order(survey, survivor, finding.group, order).await {
                done.push(finding.group);
            }
        }
        done
    }

    async fn order(&self, survey: &Survey, to: &NodeInfo, group: GroupId, order: Salvage) -> bool {
        let boot = survey.of(to).expect("a survivor has reported").boot;
        let request = Recover { boot, group, order };
        let reply = self.links.to(&to.address).call(&request, PATIENCE).await;
        reply.unwrap_or(false)
    }

    /// Data nodes and coordinators hold only committed versions, which the last oracle may lack.
    async fn newest_map(&self, survey: &Survey, known: &ClusterMap) -> ClusterMap {
        let mut newest = known.clone();
        let started = survey.reports.values().filter(|it| it.starting.is_none());
        for report in started.filter(|it| it.profile.role != Role::Oracle) {
            let (link, above) = (self.links.to(&report.profile.address), newest.version());
            if let Ok(Some(map)) = link.call(&AskMap { above }, PATIENCE).await {
                newest = map;
            }
        }
        newest
    }
}

impl RecoveryPlan {
    fn without(mut self, agreed: &Self) -> Self {
        let is_agreed = |new: &LastCopy| {
            let mut groups = agreed.groups.iter();
            groups.any(|it| (it.group, &it.survivor) == (new.group, &new.survivor))
        };
        self.groups.retain(|it| !is_agreed(it));
        self.evicted.retain(|it| !agreed.evicted.contains(it));
        self
    }
}

/// What one survey shows.
struct Scene<'a> {
    survey: &'a Survey,
    map: &'a ClusterMap,
    findings: &'a [Finding<'a>],
    /// The groups that could be salvaged now, each with its survivor.
    last_copies: Vec<(&'a Finding<'a>, &'a NodeInfo)>,
}

impl<'a> Scene<'a> {
    /// The shards count only once the map has a leader, and all that run have said how they are.
    fn new(
        survey: &'a Survey,
        map: &'a ClusterMap,
        findings: &'a [Finding<'a>],
        done: &BTreeSet<GroupId>,
    ) -> Self {
        let mut scene = Self {
            survey,
            map,
            findings,
            last_copies: Vec::new(),
        };
        let is_clear = |it: &Finding<'_>| it.prognosis != Prognosis::Unclear;
        let sees_shards = scene.is_map_led() && scene.shards().all(is_clear);
        for finding in findings.iter().filter(|it| !done.contains(&it.group)) {
            if let Prognosis::LastCopy(survivor) = finding.prognosis
                && (sees_shards || finding.group.shard().is_none())
            {
                scene.last_copies.push((finding, map.node(survivor)));
            }
        }
        scene
    }

    fn shards(&self) -> impl Iterator<Item = &Finding<'a>> {
        self.findings.iter().filter(|it| it.group.shard().is_some())
    }

    fn is_map_led(&self) -> bool {
        self.findings[0].prognosis == Prognosis::Led && self.map.is_established()
    }

    /// A leader has applied all that its shard has committed.
    fn has_heard_every_shard(&self) -> bool {
        let is_final =
            |it: &Finding<'_>| matches!(it.prognosis, Prognosis::Led | Prognosis::NoCopy);
        self.is_map_led() && self.shards().all(is_final)
    }

    fn reports(&self) -> impl Iterator<Item = &ShardReport> {
        self.survey.reports.values().flat_map(|it| &it.shards)
    }

    fn last_used(&self, counts: impl Fn(ShardId) -> bool) -> Timestamp {
        let reports = self.reports().filter(|it| counts(it.shard));
        reports.map(|it| it.last_used).max().unwrap_or_default()
    }

    fn plan(&self) -> RecoveryPlan {
        let describe = |(finding, survivor): &(&Finding<'_>, &NodeInfo)| LastCopy {
            group: finding.group,
            survivor: survivor.name.clone(),
            last_used: (finding.group.shard())
                .map(|shard| self.last_used(|it| it == shard))
                .filter(|it| *it > Timestamp::ZERO),
        };
        let lost = self.last_copies.iter().flat_map(|(it, _)| &it.down);
        RecoveryPlan {
            groups: self.last_copies.iter().map(describe).collect(),
            evicted: lost.map(|it| it.name.clone()).collect(),
        }
    }

    /// The copy may have missed a split. If so, it must let go of the slots that another shard now serves.
    fn commands_for_shard(&self, id: ShardId) -> Vec<Vec<u8>> {
        let own = self
            .map
            .group_of(id)
            .expect("a finding is of a group in the map");
        let has_inherited = |it: &&ShardInfo| {
            self.map.shard(it.id).is_some()
                || (self.reports()).any(|report| report.shard == it.id && report.slots.is_some())
        };
        let above = self
            .map
            .groups()
            .filter(|it| it.slots.first > own.slots.first);
        let next = above.filter(has_inherited).min_by_key(|it| it.slots.first);
        Vec::from_iter(next.map(|next| shard::salvage_command(self.map, next)))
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
        let needs_only_a_word = agreed.groups.is_empty()
            && self.findings.iter().any(|it| !it.doubted.is_empty())
            && (map == Prognosis::Viable || all(|it| it != Prognosis::Unclear));
        needs_only_a_word.then(|| RecoverError::NotNeeded(what_waits(self.survey)))
    }

    /// `None` while there is more to do, or to wait for.
    fn outcome(&self, agreed: &RecoveryPlan, is_late: bool) -> Option<Result<(), RecoverError>> {
        if !is_all_led(self.survey, self.findings) {
            return self.obstacle(agreed).map(Err);
        }
        if agreed.groups.is_empty() {
            return Some(Err(RecoverError::NothingLost));
        }
        let has_slots = |id| {
            self.reports()
                .any(|it| it.shard == id && it.slots.is_some())
        };
        match self.map.shards().iter().find(|it| !has_slots(it.id)) {
            Some(shard) => is_late.then_some(Err(RecoverError::Unborn(shard.id))),
            None => Some(Ok(())),
        }
    }
}
