//! Brings back every group that has lost its majority for good, from the best copy that is left.
//!
//! The order matters. The map comes first, since data nodes need it to start, and it takes in the
//! newest version that any running node has, in memory or on its disk. The lost nodes are then evicted,
//! a generation begins, and the catalog's epoch leaps, before any shard goes on. The oracle comes last, since
//! only the shards know which timestamps have been used.
//!
//! Each round acts on a fresh survey, so the command may be interrupted and run again.

use std::collections::BTreeSet;
use std::time::Duration;

use base::{Generation, GroupId, ShardId, Term, Timestamp};
use multiraft::{Remnant, Salvage, TERMS_LEAPT};
use placement::messages::{PATIENCE, Recover, Stand};
use placement::{
    ClusterMap, Finding, NodeInfo, Prognosis, Report, Role, ShardInfo, ShardReport, Standing,
    Survey, offer_old_copies,
};

use super::vouch::{PAUSE, RECOVERY_PATIENCE, is_all_led, what_waits};
use super::{Admin, VouchError};

/// How long the leader of a restored map has to find a coordinator that only data nodes can reach.
const SEARCH_FOR_STRAYS: Duration = Duration::from_secs(5);

/// What an operator must agree to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecoveryPlan {
    pub groups: Vec<LastCopy>,
    /// The names of the nodes that will be shut out for good.
    pub evicted: BTreeSet<String>,
    /// If the map is to be recovered, the data nodes that do not answer, and may have a newer one.
    pub unheard: BTreeSet<String>,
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
         hint: only the folders of the nodes that were given up have them all; keep those"
    )]
    Unborn(ShardId),
    #[error(
        "the last copy of shard {0} dates from before a split, and to go on it would have to drop the \
         only rows of shard {1} that any running node has\n\
         hint: start the nodes of shard {1}, on empty folders if their disks are lost, and run this again. \
         If they are running, put back every data node's folder from the same moment"
    )]
    Unclaimed(ShardId, ShardId),
    #[error(
        "to recover shard {0} now might lose rows that a running node has\n\
         hint: {1}"
    )]
    OldCopies(ShardId, String),
    #[error(
        "the last copy of the cluster map may have missed a move or a split, and no node that would \
         know of it answers\n\
         hint: start {0}. If the disks of all of them are lost, start one on an empty folder"
    )]
    Unwitnessed(String),
    #[error(
        "shard {0} has split, and no node that is running has a cluster map that says so\n\
         hint: its heir's rows are in the folders of the data nodes that are down; keep those"
    )]
    Uncharted(ShardId),
    #[error(
        "{0} is running, and has not heard which oracles are given up, so it might still use them\n\
         hint: stop it, or let it reach the oracle that is left, and then run this again"
    )]
    Stray(String),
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
        let (mut led_since, mut is_generation_new) = (None, false);
        loop {
            let began = self.host.now();
            let survey = self.survey().await.map_err(VouchError::from)?;
            if is_sending_rows_to_an_heir(&survey) {
                deadline = began + RECOVERY_PATIENCE;
            }
            let is_late = began > deadline;
            if let Some(map) = &survey.map {
                let findings = survey.findings(map);
                let scene = Scene::new(&survey, map, &findings, &done);
                scene.check_witnesses()?;
                if scene.awaits_old_copies(&done, is_late)? {
                    self.rest(began, PAUSE).await;
                    continue;
                }
                let news = scene.plan().without(&agreed);
                if news != RecoveryPlan::default() {
                    confirm(&news).then_some(()).ok_or(RecoverError::Declined)?;
                    is_generation_new &= news.groups.is_empty();
                    agreed.groups.extend(news.groups);
                    agreed.evicted.extend(news.evicted);
                    agreed.unheard.extend(news.unheard);
                    deadline = self.host.now() + RECOVERY_PATIENCE;
                    continue;
                }
                if let Some(outcome) = scene.outcome(&agreed, is_late) {
                    return outcome.map(|()| agreed);
                }
                if !agreed.groups.is_empty() {
                    self.use_word(&mut word, &findings).await?;
                    led_since = scene.is_map_led().then(|| led_since.unwrap_or(began));
                    let has_searched = led_since.is_some_and(|it| began - it >= SEARCH_FOR_STRAYS);
                    let is_all_told = scene.stray().is_none()
                        && (has_searched || scene.has_heard_every_coordinator());
                    let steps = self.take_next_steps(&scene, is_all_told, &mut is_generation_new);
                    for group in steps.await {
                        done.insert(group);
                        deadline = self.host.now() + RECOVERY_PATIENCE;
                    }
                }
            }
            if is_late {
                return Err(VouchError::StillWaiting(what_waits(&survey)).into());
            }
            self.rest(began, PAUSE).await;
        }
    }

    /// Returns the groups whose survivors have taken their orders. The oracle's waits until all that can
    /// be told know which oracles are given up.
    async fn take_next_steps(
        &self,
        scene: &Scene<'_>,
        is_all_told: bool,
        is_generation_new: &mut bool,
    ) -> Vec<GroupId> {
        let (survey, mut done) = (scene.survey, Vec::new());
        let lost = scene.last_copies.iter().flat_map(|(it, _)| &it.down);
        let unevicted: Vec<_> = lost.filter(|it| it.standing != Standing::Evicted).collect();
        if scene.is_map_led() && !unevicted.is_empty() {
            for node in unevicted {
                *is_generation_new |= self.stand(survey, node, Standing::Evicted).await.is_ok();
            }
            return done;
        }
        let has_shards = (scene.last_copies.iter()).any(|(it, _)| it.group.shard().is_some());
        if has_shards && !*is_generation_new {
            // Whoever has read what is about to be lost must fail, even if no node is given up.
            let begun = self.ask_leader(&survey.oracles, &Stand::EVICT_NOBODY, PATIENCE);
            *is_generation_new = begun.await.is_some();
            return done;
        }
        if has_shards && !self.leap_catalog(scene).await {
            return done;
        }
        if has_shards {
            // So each order bears the generation, which its survivor may have yet to hear of.
            self.links.generation().note(scene.map.generation());
        }
        for &(finding, survivor) in &scene.last_copies {
            let mut seen_term = finding.term;
            let commands = match finding.group.shard() {
                Some(shard) => {
                    let losses = scene.losses(finding, survivor);
                    // The term leaps as often as the sequences do, so that it keeps count of that.
                    let own = scene.remnant(finding, survivor).map_or(0, |it| it.last.0.0);
                    seen_term = seen_term.max(Term(own + (losses as u64 - 1) * TERMS_LEAPT));
                    match scene.commands_for_shard(shard, losses) {
                        Some(commands) if scene.unclaimed(shard, survivor).is_none() => commands,
                        _ => continue,
                    }
                }
                None if finding.group == GroupId::MAP && survey.best_informed().is_none() => {
                    let lost = finding.down.iter().map(|it| it.id);
                    let heard = scene.latest_generation();
                    (scene.map).salvage_commands(lost, heard, self.host.wall_clock())
                }
                None if scene.has_heard_every_shard() && is_all_told => {
                    oracle::salvage_commands(scene.last_used(|_| true))
                }
                None => continue,
            };
            let order = Salvage {
                seen_term,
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

    /// A shard's copy may lack changes to the catalog. So before it serves, whatever was concluded from
    /// the catalog must be put in doubt. An oracle that is itself recovered does that as it goes on.
    async fn leap_catalog(&self, scene: &Scene<'_>) -> bool {
        match scene.findings[1].prognosis {
            Prognosis::LastCopy(_) | Prognosis::NoCopy => true,
            Prognosis::Unclear | Prognosis::Viable => false,
            Prognosis::Led if base::planted!("salvage-within-an-epoch") => true,
            Prognosis::Led => {
                let oracle = oracle::Client::new(&self.host, &self.links, scene.map.oracles());
                oracle.leap_catalog().await.is_ok()
            }
        }
    }
}

/// Whether an heir that has a leader and no slots is being sent its rows, which takes as long as a split.
fn is_sending_rows_to_an_heir(survey: &Survey) -> bool {
    let Some(map) = &survey.map else {
        return false;
    };
    let leaders = Vec::from_iter(survey.reports.values().flat_map(|report| {
        let leads = |it: &&ShardReport| {
            (report.replica(it.shard.into())).is_some_and(|it| it.role == multiraft::Role::Leader)
        };
        report.shards.iter().filter(leads)
    }));
    let unborn = leaders.iter().filter(|it| it.slots.is_none());
    let mut heirs = unborn.filter_map(|it| map.shard(it.shard));
    heirs.any(|heir| leaders.iter().any(|it| it.has_rows_for(heir)))
}

impl RecoveryPlan {
    fn without(mut self, agreed: &Self) -> Self {
        let is_agreed = |new: &LastCopy| {
            let mut groups = agreed.groups.iter();
            groups.any(|it| (it.group, &it.survivor) == (new.group, &new.survivor))
        };
        self.groups.retain(|it| !is_agreed(it));
        self.evicted.retain(|it| !agreed.evicted.contains(it));
        self.unheard.retain(|it| !agreed.unheard.contains(it));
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

    fn has_heard_every_coordinator(&self) -> bool {
        let mut coordinators = self.map.nodes_of(Role::Coordinator);
        coordinators.all(|it| self.survey.of(it).is_some())
    }

    fn reports(&self) -> impl Iterator<Item = &ShardReport> {
        self.survey.reports.values().flat_map(|it| &it.shards)
    }

    fn latest_generation(&self) -> Generation {
        let reports = self.survey.reports.values();
        let ours = reports.filter(|it| it.cluster == Some(self.map.cluster()));
        ours.map(|it| it.generation).max().unwrap_or_default()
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
        let is_unheard =
            |it: &&NodeInfo| self.is_last_copy(GroupId::MAP) && self.survey.of(it).is_none();
        let unheard = self.map.nodes_of(Role::Data).filter(is_unheard);
        RecoveryPlan {
            groups: self.last_copies.iter().map(describe).collect(),
            evicted: lost.map(|it| it.name.clone()).collect(),
            unheard: unheard.map(|it| it.name.clone()).collect(),
        }
    }

    fn is_last_copy(&self, group: GroupId) -> bool {
        self.last_copies.iter().any(|(it, _)| it.group == group)
    }

    /// A shard's holders save the map before they act on it, so one of them must be asked for it.
    fn check_witnesses(&self) -> Result<(), RecoverError> {
        if !self.is_last_copy(GroupId::MAP) {
            return Ok(());
        }
        // An oracle that has restarted may not even have applied the layout.
        if self.survey.reports.keys().all(|it| it.role != Role::Data) {
            return Err(RecoverError::Unwitnessed("the data nodes".into()));
        }
        let is_heard = |node| self.survey.of(self.map.node(node)).is_some();
        let mut shards = self.map.shards().iter();
        let Some(shard) = shards.find(|it| !it.holders().any(is_heard)) else {
            return Ok(());
        };
        let holders = Vec::from_iter(shard.holders().map(|it| self.map.node(it).name.as_str()));
        let holders = format!("{}, which hold shard {}", holders.join(", "), shard.id);
        Err(RecoverError::Unwitnessed(holders))
    }

    /// Whether a shard has yet to be moved back to copies that may be its best. They would be erased
    /// once it was served. The map moves it by itself, but to no node that is drained.
    fn awaits_old_copies(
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

    fn has_started(&self, node: &NodeInfo) -> bool {
        self.survey.of(node).is_some_and(|it| it.starting.is_none())
    }

    /// A node that serves, and whose map is from before the oracles were given up.
    fn stray(&self) -> Option<&NodeInfo> {
        let restored = self.map.recovered_at()?;
        let is_behind = |it: &Report| it.starting.is_none() && it.map_version < restored;
        let mut nodes = self.map.members().filter(|it| it.role != Role::Oracle);
        nodes.find(|it| self.survey.of(it).is_some_and(is_behind))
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

    fn remnant(&self, finding: &Finding<'_>, survivor: &NodeInfo) -> Option<&'a Remnant> {
        let replica = self.survey.of(survivor)?.replica(finding.group)?;
        replica.remnant.as_ref()
    }

    /// How often the group may have gone on from a last copy since this one's time, counting now. The
    /// copy may be older than an earlier recovery, after which sequences leapt and were drawn from.
    /// That one may have given up members which the copy still names, and so left more than two gone.
    /// Or it shows in a later term: another member's, or that of an heir which will take over this count.
    /// The survivor adds those that only the oracles' note of the group's commits shows.
    fn losses(&self, finding: &Finding<'_>, survivor: &NodeInfo) -> usize {
        let remnant = self.remnant(finding, survivor);
        let leaps = |term: Term| (term.0 / TERMS_LEAPT) as usize;
        let missed = leaps(finding.term).saturating_sub(remnant.map_or(0, |it| leaps(it.last.0)));
        let heirs = (finding.group.shard().into_iter()).flat_map(|id| self.map.descendants_of(id));
        let unborn = heirs.filter(|it| !self.has_slots(it.id));
        let unborn = unborn.filter_map(|heir| self.shards().find(|it| it.group == heir.id.into()));
        let by_terms = unborn.map(|it| leaps(it.term)).fold(missed + 1, usize::max);

        let named = (remnant.into_iter()).flat_map(|it| it.electorates.iter().flatten().copied());
        let mut gone = BTreeSet::from_iter(named.filter(|it| self.map.has_removed(*it)));
        gone.extend(finding.down.iter().map(|it| it.id));
        match base::planted!("leap-once-for-all-losses") {
            true => 1,
            false => gone.len().saturating_sub(1).max(by_terms),
        }
    }

    /// The copy may have missed a split. If so, it must let go of the slots that another shard now serves.
    /// But it keeps them for an heir that has not inherited, so this is `None` until that is known.
    fn commands_for_shard(&self, id: ShardId, losses: usize) -> Option<Vec<Vec<u8>>> {
        Some(shard::salvage_commands(
            self.map,
            self.next_holder(id)?,
            losses,
        ))
    }

    /// The nearest shard above `id` that has inherited, if there is one. `None` until that is known.
    fn next_holder(&self, id: ShardId) -> Option<Option<&'a ShardInfo>> {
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
    fn unclaimed(&self, id: ShardId, survivor: &NodeInfo) -> Option<ShardId> {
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
        dropped.find(|it| !self.has_slots(*it) && !base::planted!("relinquish-to-an-untold-heir"))
    }

    /// Only a leader is sure to have applied its whole log, so an heir is recovered before its source.
    fn has_inherited(&self, shard: &ShardInfo) -> Option<bool> {
        let is_listed = self.map.shard(shard.id).is_some();
        if self.map.has_laid_out(shard.id)
            || self.has_slots(shard.id)
            || is_listed && base::planted!("relinquish-to-an-untold-heir")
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

    fn has_slots(&self, id: ShardId) -> bool {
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
        let needs_only_a_word = agreed.groups.is_empty()
            && self.findings.iter().any(|it| !it.doubted.is_empty())
            && (map == Prognosis::Viable || all(|it| it != Prognosis::Unclear));
        needs_only_a_word.then(|| RecoverError::NotNeeded(what_waits(self.survey)))
    }

    /// `None` while there is more to do, or to wait for.
    fn outcome(&self, agreed: &RecoveryPlan, is_late: bool) -> Option<Result<(), RecoverError>> {
        if !is_all_led(self.survey, self.findings) {
            let stray = self
                .stray()
                .filter(|_| is_late && self.is_last_copy(GroupId::ORACLE));
            let stray = stray.map(|it| RecoverError::Stray(it.name.clone()));
            let mut overdue = self.last_copies.iter().filter(|_| is_late);
            let unclaimed = overdue.find_map(|(finding, survivor)| {
                let source = finding.group.shard()?;
                Some(RecoverError::Unclaimed(
                    source,
                    self.unclaimed(source, survivor)?,
                ))
            });
            return (stray.or(unclaimed).or_else(|| self.obstacle(agreed))).map(Err);
        }
        if agreed.groups.is_empty() {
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
