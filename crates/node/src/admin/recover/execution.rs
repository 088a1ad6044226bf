//! Runs a recovery in rounds. Each takes a survey, asks the operator about anything new in the plan, and
//! takes the next steps.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use base::{Address, GroupId, Instant, Timestamp};
use futures_util::future::join_all;
use multiraft::ForcedRecovery;
use placement::messages::{Recover, TIMEOUT};
use placement::{ClusterMap, Finding, Incarnation, LostMaps, NodeInfo, Prognosis, Report, Survey};

use super::diagnosis::{Scene, is_sending_rows_to_a_child};
use super::fence::Fence;
use super::fork::Diverged;
use super::moment::{self, Judgement};
use super::overlap::Overlaps;
use super::suspects::Suspect;
use super::{Later, Loss, RecoverError, RecoveryPlan, export, fork, lost_maps};
use crate::admin::vouch::{PAUSE, RECOVERY_TIMEOUT, Word, is_all_led, what_waits};
use crate::admin::{Admin, VouchError};
use crate::quarantine::{Detain, Release};

/// How long a data node that this run has heard must be silent, before the operator is asked to evict it.
/// It spares a node that is only restarting. No choice between replicas depends on it.
const SILENCE: Duration = Duration::from_secs(10);

/// One run of the command.
struct Recovery<'a, Confirm> {
    admin: &'a Admin,
    confirm: Confirm,
    later: Later<'a>,
    word: Word,
    agreed: RecoveryPlan,
    /// The latest in which nothing had been agreed yet.
    began_in: Option<Incarnation>,
    /// The groups whose survivors have taken their orders.
    done: BTreeSet<GroupId>,
    /// Those that had leaders, when the cluster was last judged.
    slots_seen: Option<Vec<base::SlotRange>>,
    /// The last moment of which every shard then had every commit.
    whole_at: Option<Timestamp>,
    /// When a survey of this run last had a report of each node.
    last_heard: BTreeMap<Address, Instant>,
    /// When a survey last showed a suspect, waiting or setting its replicas aside.
    last_suspect_seen: Instant,
    deadline: Instant,
}

impl Admin {
    /// Asks `confirm` before it gives anything up: once, and again whenever it learns of more to give up,
    /// as it does when the shards cannot be seen until the map is back. Returns all that was agreed.
    ///
    /// Agreeing also [vouches](Self::vouch_for_all) for every node that is running.
    pub async fn recover(
        &self,
        later: Later<'_>,
        confirm: impl FnMut(&RecoveryPlan) -> bool,
    ) -> Result<RecoveryPlan, RecoverError> {
        let began = self.host.now();
        let word = self.take_word().await.map_err(VouchError::from)?;
        let last_heard = word.heard().map(|it| (it.clone(), began)).collect();
        let mut recovery = Recovery {
            admin: self,
            confirm,
            later: match later {
                Later::Keep(archive) => Later::Keep(archive),
                Later::Discard(archive) => Later::Discard(archive),
            },
            word,
            agreed: RecoveryPlan::default(),
            began_in: None,
            done: BTreeSet::new(),
            slots_seen: None,
            whole_at: None,
            last_heard,
            last_suspect_seen: began,
            deadline: self.host.now() + RECOVERY_TIMEOUT,
        };
        let (mut fence, mut overlaps) = (None, Overlaps::default());
        loop {
            let began = self.host.now();
            let survey = self.survey().await.map_err(VouchError::from)?;
            recovery.note(&survey, began);
            let is_late = began > recovery.deadline;
            if let Some(map) = &survey.map
                && let fence = fence.get_or_insert_with(|| Fence::new(&self.host, map))
                && fence.catch_up(&survey).await
            {
                let mut findings = survey.findings(map);
                overlaps.mark(&survey, map, &mut findings);
                let lost_maps = recovery.find_lost_maps(&survey, map, &findings[0]).await?;
                if lost_maps.is_some() {
                    fork::renew(&survey, map, &mut findings[0]);
                }
                let (incarnation, done) = (fence.incarnation(), &recovery.done);
                let must_leap = !done.contains(&GroupId::MAP);
                fork::mark(&survey, map, (incarnation, must_leap), &mut findings);
                let scene = Scene::new(&survey, map, &findings, done, lost_maps, incarnation);
                if recovery.go_round(&scene, fence, is_late).await? {
                    if recovery.agreed.loss == Some(Loss::InPart) {
                        self.reclaim_dropped_storage(recovery.whole_at).await;
                    }
                    return Ok(recovery.agreed);
                }
            }
            if began > recovery.deadline {
                return Err(VouchError::StillWaiting(what_waits(&survey)).into());
            }
            self.rest(began, PAUSE).await;
        }
    }

    /// Only space is at stake, so the recovery has succeeded whatever comes of this.
    async fn reclaim_dropped_storage(&self, whole_at: Option<Timestamp>) {
        let reclaim = async {
            let coordinator = self.access().await.ok()?.coordinator;
            while (engine::reclaim_dropped_storage(&coordinator, whole_at).await).is_err() {
                self.host.sleep(PAUSE).await;
            }
            Some(())
        };
        if !matches!(
            self.host.timeout(RECOVERY_TIMEOUT, Box::pin(reclaim)).await,
            Ok(Some(()))
        ) {
            tracing::warn!("tables that were dropped just before this recovery keep their space");
        }
    }

    /// What the last recovery that lost anything gave up, and when it ended.
    pub async fn last_loss(&self) -> Option<(Loss, Timestamp)> {
        let survey = self.survey().await.ok()?;
        let mut fence = Fence::new(&self.host, survey.map.as_ref()?);
        fence.catch_up(&survey).await;
        Loss::last_in(fence.incarnation())
    }

    async fn order(
        &self,
        survey: &Survey,
        to: &NodeInfo,
        group: GroupId,
        order: ForcedRecovery,
    ) -> bool {
        let boot = survey.of(to).expect("a survivor has reported").boot;
        let request = Recover { boot, group, order };
        let reply = self.links.to(&to.address).call(&request, TIMEOUT).await;
        reply.unwrap_or(false)
    }
}

impl<Confirm: FnMut(&RecoveryPlan) -> bool> Recovery<'_, Confirm> {
    /// Notes who answered the survey that `began`, and gives more time to any work that is under way.
    fn note(&mut self, survey: &Survey, began: Instant) {
        let heard = survey.reports.keys().map(|it| (it.address.clone(), began));
        self.last_heard.extend(heard);
        if survey.reports.values().any(|it| Suspect::of(it).is_some()) {
            self.last_suspect_seen = began;
        }
        if is_sending_rows_to_a_child(survey) || Suspect::SettingAside.is_any_in(survey) {
            self.renew_timeout();
        }
    }

    /// A node may bring one at any time, so the map may have to leap again.
    async fn find_lost_maps(
        &mut self,
        survey: &Survey,
        map: &ClusterMap,
        of_the_map: &Finding<'_>,
    ) -> Result<Option<LostMaps>, RecoverError> {
        if of_the_map.prognosis != Prognosis::Led {
            return Ok(None);
        }
        let found = lost_maps::gather(&self.admin.links, survey, map).await;
        if let Some(lost) = &found {
            map.merged_with(lost).map_err(RecoverError::MapsConflict)?;
            self.done.remove(&GroupId::MAP);
        }
        Ok(found)
    }

    /// Returns whether the cluster serves again.
    async fn go_round(
        &mut self,
        scene: &Scene<'_>,
        fence: &mut Fence,
        is_late: bool,
    ) -> Result<bool, RecoverError> {
        if self.is_overtaken(fence.incarnation()) {
            self.admin.reopen(fence, &scene.lost_groups()).await?;
            return Ok(true);
        }
        scene.check_releases()?;
        if scene.awaits_a_declaration() || self.may_a_silent_node_return(scene) {
            return Ok(false);
        }
        scene.check_witnesses()?;
        if fork::is_reported(scene.survey) {
            if let Some(moment) = fork::find(scene.survey, fence).await {
                self.take_in_a_fork(scene, fence, moment, &[]).await?;
            }
            return Ok(false);
        }
        if scene.must_compare_histories() {
            let Some(Diverged { nodes, moment }) = fork::compare(scene, fence).await else {
                return Ok(false);
            };
            if let Some(moment) = moment {
                self.take_in_a_fork(scene, fence, moment, &nodes).await?;
                return Ok(false);
            }
        }
        if !scene.has_suspects() && scene.awaits_old_copies(&self.done, is_late)? {
            return Ok(false);
        }
        let is_resumed = fence.is_up() && !self.agreed.is_under_way();
        let plan = RecoveryPlan {
            is_resumed,
            lists_copies: self.has_only_copies_to_list(scene, fence).await,
            likely_cut: scene.likely_cut(fence.incarnation()),
            ..scene.plan()
        };
        if self.agreed.add(plan, &mut self.confirm)? {
            self.renew_timeout();
            return Ok(false);
        }
        let outcome = scene.outcome(&self.agreed, is_late);
        match outcome.filter(|_| !scene.has_suspects()) {
            Some(Ok(())) => self.conclude(scene, fence).await,
            // The shards that have a copy need not wait for one that has none.
            Some(Err(error)) if fence.is_up() && scene.has_heard_every_group() => {
                match self.conclude(scene, fence).await {
                    Ok(false) => Ok(false),
                    Ok(true) | Err(RecoverError::NoMoment(_)) => Err(error),
                    Err(other) => Err(other),
                }
            }
            Some(Err(error)) => Err(error),
            None if self.agreed.is_under_way() => {
                self.admin.use_word(&mut self.word, scene.findings).await?;
                self.take_next_steps(scene, fence).await;
                Ok(false)
            }
            None => Ok(false),
        }
    }

    fn may_a_silent_node_return(&self, scene: &Scene<'_>) -> bool {
        let silent = scene.silent_nodes().into_iter();
        let mut last_heard = silent.filter_map(|it| self.last_heard.get(&it.address));
        last_heard.any(|it| self.admin.host.now() < *it + SILENCE)
    }

    /// Whether a suspect has yet to set its replicas aside, and is doing so or may only be restarting.
    /// One that stays down keeps its mark, and waits for another run.
    fn awaits_a_suspect(&self, scene: &Scene<'_>) -> bool {
        let mut suspects =
            (scene.data_nodes()).filter(|it| self.agreed.suspects.contains(&it.name));
        Suspect::SettingAside.is_any_in(scene.survey)
            || self.admin.host.now() < self.last_suspect_seen + SILENCE
                && suspects.any(|it| !scene.has_started(it))
    }

    async fn has_only_copies_to_list(&self, scene: &Scene<'_>, fence: &Fence) -> bool {
        !self.agreed.is_under_way()
            && !fence.is_up()
            && is_all_led(scene.survey, scene.findings)
            && (export::find_set_aside(scene.survey, &fence.links).await)
                .is_some_and(|it| !it.is_empty())
    }

    /// The histories parted just after this `moment`. The `unaware` nodes have the lost one, and cannot tell.
    async fn take_in_a_fork(
        &mut self,
        scene: &Scene<'_>,
        fence: &mut Fence,
        moment: Timestamp,
        unaware: &[&Report],
    ) -> Result<(), RecoverError> {
        let is_gone =
            moment == Timestamp::ZERO || scene.reports().any(|it| moment < it.timeline.horizon);
        if is_gone && matches!(self.later, Later::Discard(_)) {
            return Err(RecoverError::NoSharedMoment);
        }
        let mut plan = RecoveryPlan {
            has_forked: true,
            likely_cut: (!is_gone).then(|| scene.likely_cut_after_a_fork(moment)),
            ..scene.plan()
        };
        (plan.suspects).extend(unaware.iter().map(|it| it.profile.name.clone()));
        if self.agreed.add(plan, &mut self.confirm)? {
            self.renew_timeout();
        } else if scene.is_map_led() {
            let suspects = Vec::from_iter(scene.suspects().chain(unaware.iter().copied()));
            if self.evict(scene).await && detain(suspects, fence, Some(moment)).await {
                fork::note(scene.survey, fence, &scene.findings[1], moment).await;
            }
        } else {
            self.take_next_steps(scene, fence).await;
        }
        Ok(())
    }

    /// Whether another run has lifted the fence since this one had leave to raise it. If so, notes what
    /// that one gave up.
    fn is_overtaken(&mut self, now: &Incarnation) -> bool {
        if !self.agreed.is_under_way() {
            self.began_in = Some(now.clone());
        } else if let Some(before) = &self.began_in
            && before.generation < now.generation
            && !now.generation.is_fenced()
            && !base::planted!("fence-again-when-overtaken")
        {
            (self.agreed.loss, self.agreed.changes) = (Loss::between(before, now), 0);
            self.agreed.is_overtaken = true;
        }
        self.agreed.is_overtaken
    }

    async fn take_next_steps(&mut self, scene: &Scene<'_>, fence: &mut Fence) {
        let (admin, survey) = (self.admin, scene.survey);
        let mut recorded = None;
        if scene.is_map_led() {
            let ends =
                (scene.last_copies.iter()).map(|(it, node)| (it.group, scene.end_of(it, node)));
            let may_go_on = self.evict(scene).await
                && detain(scene.suspects(), fence, fence.incarnation().fork()).await
                && fence.raise(survey, ends.collect()).await;
            if !may_go_on {
                return;
            }
            if scene.has_suspects() {
                return self.release_suspects(scene, fence).await;
            }
            // Only an oracle that has lost nothing can show that a copy has kept up.
            if !fence
                .incarnation()
                .last_copies
                .contains_key(&GroupId::ORACLE)
            {
                let is_led = scene.findings[1].prognosis == Prognosis::Led;
                match is_led.then(|| self.oracle(scene, fence)) {
                    Some(oracle) => recorded = oracle.recorded().await.ok(),
                    None => return,
                }
                if recorded.is_none() {
                    return;
                }
            }
        }
        for &(finding, survivor) in &scene.last_copies {
            if let Some(order) = scene.order_for(
                finding,
                survivor,
                recorded.as_ref(),
                admin.host.wall_clock(),
            ) && admin.order(survey, survivor, finding.group, order).await
            {
                self.done.insert(finding.group);
                self.renew_timeout();
            }
        }
    }

    /// Evicts the nodes that the operator has given up, and that are still down. Returns whether the
    /// survey showed all of them as evicted already.
    async fn evict(&self, scene: &Scene<'_>) -> bool {
        let lost = scene.last_copies.iter().flat_map(|(it, _)| &it.down);
        let is_given_up = |it: &&NodeInfo| {
            self.agreed.evicted.contains(&it.name) && scene.survey.of(it).is_none()
        };
        let nodes = lost.copied().chain(scene.map.members().filter(is_given_up));
        let due = BTreeMap::from_iter(nodes.map(|it| (it.id, it)));
        let due = Vec::from_iter(due.into_values().filter(|it| !scene.map.has_removed(it.id)));
        for node in &due {
            let standing = placement::Standing::Evicted;
            let _shown_by_the_next_survey = self.admin.stand(scene.survey, node, standing).await;
        }
        due.is_empty()
    }

    /// Tells the suspects which shards go on from their replicas, once that can be chosen.
    async fn release_suspects(&mut self, scene: &Scene<'_>, fence: &Fence) {
        let Some(chosen) = scene.chosen_shards() else {
            return;
        };
        let release = |node: &Report| {
            let order = Release {
                boot: node.boot,
                map_version: scene.map.version(),
                chosen: chosen.clone(),
            };
            fence.links.to(&node.profile.address).call(&order, TIMEOUT)
        };
        if (join_all(scene.suspects().map(release)).await).contains(&Ok(true)) {
            self.renew_timeout();
        }
    }

    /// Decides what is discarded, and lifts the fence. Returns false if a node has kept it from that.
    async fn conclude(
        &mut self,
        scene: &Scene<'_>,
        fence: &mut Fence,
    ) -> Result<bool, RecoverError> {
        let is_fenced = fence.raise(scene.survey, [].into()).await;
        if !is_fenced || self.awaits_a_suspect(scene) {
            return Ok(false);
        }
        let Some(set_aside) = export::find_set_aside(scene.survey, &fence.links).await else {
            return Ok(false);
        };
        let oracle = self.oracle(scene, fence);
        let confirm = |plan| self.agreed.add(plan, &mut self.confirm).map(drop);
        let to_list = (&mut self.later, &set_aside[..]);
        let judgement = scene.judge(fence, &oracle, to_list, confirm).await;
        // A survey is not of one moment, so a split may have ended between the reports of its two halves.
        let slots = Vec::from_iter(moment::leaders(scene.survey).filter_map(|(_, it)| it.slots));
        let is_settled = self.slots_seen.replace(slots) == self.slots_seen;
        let has_time = self.admin.host.now() <= self.deadline;
        let judgement = match judgement {
            Err(RecoverError::NoMoment(_)) if !is_settled && has_time => Judgement::Pending,
            judgement => judgement?,
        };
        match judgement {
            Judgement::Pending => return Ok(false),
            Judgement::GoBack(_) => {}
            Judgement::Whole | Judgement::KeepLater => {
                let listed = scene.list_set_aside(fence, &mut self.later, &set_aside);
                let Some(changes) = listed.await? else {
                    return Ok(false);
                };
                self.agreed.changes = changes;
            }
        }
        // The operator and the export may have taken any time.
        self.renew_timeout();
        if !scene.put_on_record(fence.incarnation(), &oracle).await {
            return Ok(false);
        }
        // Coordinators keep their clients, and so do not restart. This has them drop all that they
        // have concluded from the catalog, and the numbers that they have drawn ahead.
        let now = match base::planted!("recover-within-an-epoch") {
            true => oracle.now().await,
            false => oracle.leap_catalog().await,
        };
        let Ok(now) = now else {
            return Ok(false);
        };
        if let Judgement::Whole = judgement {
            self.agreed.unproven_after = scene.unproven_after(fence.incarnation());
        }
        self.whole_at = (scene.likely_cut(fence.incarnation()))
            .filter(|_| !base::planted!("reclaim-only-by-tombstones"));
        export::note_listed(&fence.links, &set_aside).await;
        fence.lift(
            scene.survey,
            judgement,
            self.agreed.unproven_after,
            now.timestamp,
        );
        self.admin.reopen(fence, &scene.lost_groups()).await?;
        Ok(true)
    }

    fn oracle(&self, scene: &Scene<'_>, fence: &Fence) -> oracle::Client {
        oracle::Client::new(&self.admin.host, &fence.links, scene.map.oracles())
    }

    fn renew_timeout(&mut self) {
        self.deadline = self.admin.host.now() + RECOVERY_TIMEOUT;
    }
}

/// Has each suspect save that it is one. Returns whether all have, so that the evidence may be erased.
async fn detain<'a>(
    suspects: impl IntoIterator<Item = &'a Report>,
    fence: &Fence,
    parted: Option<Timestamp>,
) -> bool {
    let detain = |node: &Report| {
        let (boot, link) = (node.boot, fence.links.to(&node.profile.address));
        link.call(&Detain { boot, parted }, TIMEOUT)
    };
    let answers = join_all(suspects.into_iter().map(detain)).await;
    answers.into_iter().all(|it| it == Ok(true))
}
