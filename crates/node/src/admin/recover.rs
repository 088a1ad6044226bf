//! Brings back every group that has lost its majority for good, from the best copy that is left.
//!
//! 1. The map comes first, since data nodes need it to start. It takes in the newest version that any
//!    running node has, in memory or on its disk, and the lost nodes are evicted. If the oracles have
//!    already gone on without that version, the two are merged (`lost_maps`).
//! 2. Every node is fenced, so that no client is served (`fence`).
//! 3. Each shard's last copy goes on alone. The oracle's comes last, since only the shards know which
//!    timestamps have been used.
//! 4. If a last copy was behind, the later commits are written to a file, and the operator is asked
//!    again (`moment`).
//! 5. The oracles and data nodes restart into a new incarnation, in which each shard discards those
//!    commits before it serves.
//!
//! Each round acts on a fresh survey, so the command may be interrupted and run again.

mod export;
mod fence;
mod fork;
mod lost_maps;
mod moment;
mod overlap;

use std::collections::BTreeSet;

use base::{GroupId, Instant, ShardId, Term, Timestamp};
use multiraft::{ForcedRecovery, Position, Remnant, TERMS_LEAPT};
use oracle::Recorded;
use placement::messages::{Recover, TIMEOUT};
use placement::{
    ClusterMap, Finding, Incarnation, LostMaps, NodeInfo, Prognosis, Role, ShardInfo, ShardReport,
    Standing, Survey, offer_old_copies,
};

pub use self::export::Archive;
use self::fence::Fence;
use self::moment::Judgement;
pub use self::moment::{Later, Loss};
use self::overlap::Overlaps;
use super::vouch::{PAUSE, RECOVERY_TIMEOUT, Word, is_all_led, what_waits};
use super::{Admin, VouchError};

/// What an operator must agree to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecoveryPlan {
    pub groups: Vec<LastCopy>,
    /// The names of the nodes that will be shut out for good.
    pub evicted: BTreeSet<String>,
    /// If the map is to be recovered, the data nodes that do not answer, and may have a newer one.
    pub unheard: BTreeSet<String>,
    /// An earlier run has stopped the cluster, and did not finish.
    pub is_resumed: bool,
    /// Known only once every group has a leader, and present only if a last copy was behind.
    pub loss: Option<Loss>,
    /// How many changes to rows are in the archive: those that `loss` discards, and those of copies that
    /// were set aside.
    pub changes: usize,
    /// About how far the cluster will go back if a last copy is behind. `None` while some shard cannot be seen.
    pub likely_cut: Option<Timestamp>,
    /// With no known `loss`: the oracles were lost too, so commits after this may be gone without a trace.
    pub unproven_after: Option<Timestamp>,
    /// Some shards have commits that the oracles have lost, so the cluster must go back.
    pub has_forked: bool,
    /// Nodes of a lost history will set aside their copies of the shards that others serve.
    pub sets_copies_aside: bool,
    /// Every group has a leader, but copies were set aside whose changes are in no file.
    pub lists_copies: bool,
    /// Another run ended the recovery, and `loss` is what that one chose.
    pub is_overtaken: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LastCopy {
    pub group: GroupId,
    /// The name of the node that has it.
    pub survivor: String,
    /// For a shard, about the latest time at which this copy is known to have been used.
    pub last_used: Option<Timestamp>,
    /// Whether it is known already to lack commits.
    pub misses_commits: bool,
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
         hint: its child's rows are in the folders of the data nodes that are down; keep those"
    )]
    Uncharted(ShardId),
    #[error(
        "shard {0} has split or moved in a history that the oracles have lost, and they have since given \
         one of its nodes' names or addresses to another node, or one of its ids to another shard\n\
         hint: keep every folder. If a new node has such a name or address, `ledgerline node remove` it, and run \
         this again. Otherwise restore a backup"
    )]
    MapsConflict(ShardId),
    #[error(
        "a last copy is behind, and the cluster cannot go back to its time, since {0}\n\
         hint: the cluster stays stopped. Start any node that is missing and run this again, or restore a \
         backup. `--keep-later` goes on with what is left, and may leave transactions in part"
    )]
    NoMoment(&'static str),
    #[error(
        "some shards have commits that the oracles have lost, and the two histories parted too long ago to \
         go back\n\
         hint: restore a backup. `--keep-later` goes on with both \
         histories, and leaves transactions in part"
    )]
    NoSharedMoment,
    #[error(
        "cannot write down what would be discarded: {0}\n\
         hint: nothing has been discarded, and the cluster stays stopped. Run this again, with \
         `--discarded` naming a file that does not exist yet"
    )]
    Unwritten(String),
}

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
        let word = self.take_word().await.map_err(VouchError::from)?;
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
            deadline: self.host.now() + RECOVERY_TIMEOUT,
        };
        let (mut fence, mut overlaps) = (None, Overlaps::default());
        loop {
            let began = self.host.now();
            let survey = self.survey().await.map_err(VouchError::from)?;
            if is_sending_rows_to_a_child(&survey) || lost_maps::is_setting_aside(&survey) {
                recovery.renew_timeout();
            }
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
                let must_leap = !recovery.done.contains(&GroupId::MAP);
                fork::mark(
                    &survey,
                    map,
                    (fence.incarnation(), must_leap),
                    &mut findings,
                );
                let scene = Scene::new(&survey, map, &findings, &recovery.done, lost_maps);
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
        scene.check_witnesses()?;
        if fork::is_reported(scene.survey) {
            return self.take_in_a_fork(scene, fence).await.map(|()| false);
        }
        if scene.awaits_old_copies(&self.done, is_late)? {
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
        match scene.outcome(&self.agreed, is_late) {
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

    async fn has_only_copies_to_list(&self, scene: &Scene<'_>, fence: &Fence) -> bool {
        !self.agreed.is_under_way()
            && !fence.is_up()
            && is_all_led(scene.survey, scene.findings)
            && (export::find_set_aside(scene.survey, &fence.links).await)
                .is_some_and(|it| !it.is_empty())
    }

    async fn take_in_a_fork(
        &mut self,
        scene: &Scene<'_>,
        fence: &mut Fence,
    ) -> Result<(), RecoverError> {
        let Some(moment) = fork::find(scene.survey, fence).await else {
            return Ok(());
        };
        let is_gone =
            moment == Timestamp::ZERO || scene.reports().any(|it| moment < it.timeline.horizon);
        if is_gone && matches!(self.later, Later::Discard(_)) {
            return Err(RecoverError::NoSharedMoment);
        }
        let plan = RecoveryPlan {
            has_forked: true,
            likely_cut: (!is_gone).then_some(moment),
            ..scene.plan()
        };
        if self.agreed.add(plan, &mut self.confirm)? {
            self.renew_timeout();
        } else if scene.is_map_led() {
            fork::note(scene.survey, fence, &scene.findings[1], moment).await;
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
            let lost = scene.last_copies.iter().flat_map(|(it, _)| &it.down);
            let unevicted = Vec::from_iter(lost.filter(|it| it.standing != Standing::Evicted));
            for node in &unevicted {
                let _shown_by_the_next_survey = admin.stand(survey, node, Standing::Evicted).await;
            }
            let ends =
                (scene.last_copies.iter()).map(|(it, node)| (it.group, scene.end_of(it, node)));
            if !unevicted.is_empty() || !fence.raise(survey, ends.collect()).await {
                return;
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
            if let Some(order) = scene.order_for(finding, survivor, recorded.as_ref(), admin)
                && admin.order(survey, survivor, finding.group, order).await
            {
                self.done.insert(finding.group);
                self.renew_timeout();
            }
        }
    }

    /// Decides what is discarded, and lifts the fence. Returns false if a node has kept it from that.
    async fn conclude(
        &mut self,
        scene: &Scene<'_>,
        fence: &mut Fence,
    ) -> Result<bool, RecoverError> {
        if !fence.raise(scene.survey, [].into()).await || lost_maps::is_awaited(scene.survey) {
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
        fence.lift(scene.survey, judgement, now.timestamp);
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

/// Whether a child that has a leader and no slots is being sent its rows, which takes as long as a split.
fn is_sending_rows_to_a_child(survey: &Survey) -> bool {
    let Some(map) = &survey.map else {
        return false;
    };
    let leaders = Vec::from_iter(moment::leaders(survey).map(|(_, shard)| shard));
    let unborn = leaders.iter().filter(|it| it.slots.is_none());
    let mut children = unborn.filter_map(|it| map.shard(it.shard));
    children.any(|child| leaders.iter().any(|it| it.has_rows_for(child)))
}

impl RecoveryPlan {
    fn is_under_way(&self) -> bool {
        self.is_resumed || self.has_forked || self.lists_copies || !self.groups.is_empty()
    }

    /// Takes in whatever is new in `plan`, once that is confirmed. Returns whether anything was.
    fn add(
        &mut self,
        plan: Self,
        confirm: &mut impl FnMut(&Self) -> bool,
    ) -> Result<bool, RecoverError> {
        let news = plan.without(self);
        let only_figures = Self {
            changes: news.changes,
            likely_cut: news.likely_cut,
            ..Self::default()
        };
        if news == only_figures {
            return Ok(false);
        }
        confirm(&news).then_some(()).ok_or(RecoverError::Declined)?;
        let Self {
            groups,
            evicted,
            unheard,
            is_resumed,
            loss,
            changes,
            likely_cut,
            has_forked,
            sets_copies_aside,
            lists_copies,
            is_overtaken: _,
            unproven_after: _,
        } = news;
        self.likely_cut = likely_cut.or(self.likely_cut);
        if loss.is_some() {
            (self.loss, self.changes) = (loss, changes);
        }
        self.groups.extend(groups);
        self.evicted.extend(evicted);
        self.unheard.extend(unheard);
        self.is_resumed |= is_resumed;
        self.has_forked |= has_forked;
        self.sets_copies_aside |= sets_copies_aside;
        self.lists_copies |= lists_copies;
        Ok(true)
    }

    fn without(mut self, agreed: &Self) -> Self {
        let is_agreed = |new: &LastCopy| {
            let mut groups = agreed.groups.iter();
            groups.any(|it| (it.group, &it.survivor) == (new.group, &new.survivor))
        };
        self.groups.retain(|it| !is_agreed(it));
        self.evicted.retain(|it| !agreed.evicted.contains(it));
        self.unheard.retain(|it| !agreed.unheard.contains(it));
        self.has_forked &= !agreed.has_forked;
        self.sets_copies_aside &= !agreed.sets_copies_aside;
        self.loss.take_if(|it| Some(*it) == agreed.loss);
        self
    }
}

/// What one survey shows.
struct Scene<'a> {
    survey: &'a Survey,
    map: &'a ClusterMap,
    findings: &'a [Finding<'a>],
    /// The groups that could be forcibly recovered now, each with its survivor.
    last_copies: Vec<(&'a Finding<'a>, &'a NodeInfo)>,
    lost_maps: Option<LostMaps>,
}

impl<'a> Scene<'a> {
    /// The shards count only once the map has a leader, and all that run have said how they are.
    fn new(
        survey: &'a Survey,
        map: &'a ClusterMap,
        findings: &'a [Finding<'a>],
        done: &BTreeSet<GroupId>,
        lost_maps: Option<LostMaps>,
    ) -> Self {
        let mut scene = Self {
            survey,
            map,
            findings,
            last_copies: Vec::new(),
            lost_maps,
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

    fn lost_groups(&self) -> Vec<GroupId> {
        let lost = (self.findings.iter()).filter(|it| it.prognosis == Prognosis::NoCopy);
        lost.map(|it| it.group).collect()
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

    fn has_heard_every_group(&self) -> bool {
        self.has_heard_every_shard() && self.findings[1].prognosis == Prognosis::Led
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
            misses_commits: finding.misses_commits,
        };
        let lost = self.last_copies.iter().flat_map(|(it, _)| &it.down);
        let is_unheard =
            |it: &&NodeInfo| self.is_last_copy(GroupId::MAP) && self.survey.of(it).is_none();
        let unheard = self.map.nodes_of(Role::Data).filter(is_unheard);
        RecoveryPlan {
            groups: self.last_copies.iter().map(describe).collect(),
            evicted: lost.map(|it| it.name.clone()).collect(),
            unheard: unheard.map(|it| it.name.clone()).collect(),
            sets_copies_aside: (self.lost_maps.as_ref()).is_some_and(|it| !it.served.is_empty())
                || fork::supersedes_a_copy(self.survey, self.map),
            ..RecoveryPlan::default()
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

    /// Where the log of a last copy ends.
    fn end_of(&self, finding: &Finding<'_>, survivor: &NodeInfo) -> Position {
        let last = self.remnant(finding, survivor).map(|it| it.last);
        last.map_or(Position::ORIGIN, |(term, index)| Position { term, index })
    }

    /// `None` while that group must wait for another. `recorded` is an oracle's that has lost nothing.
    fn order_for(
        &self,
        finding: &Finding<'_>,
        survivor: &NodeInfo,
        recorded: Option<&Recorded>,
        admin: &Admin,
    ) -> Option<ForcedRecovery> {
        let (mut seen_term, lost) = (finding.term, finding.down.iter().map(|it| it.id));
        let commands = match finding.group.shard() {
            Some(shard) => {
                let (losses, end) = (
                    self.losses(finding, survivor),
                    self.end_of(finding, survivor),
                );
                // The term leaps at least as often as the sequences do, so that it keeps count of that.
                seen_term = seen_term.max(Term(end.term.0 + (losses as u64 - 1) * TERMS_LEAPT));
                let has_kept_up = recorded.is_some_and(|it| match it.shards.get(&finding.group) {
                    Some(recorded) => end >= *recorded,
                    None => {
                        !self.map.has_laid_out(shard)
                            && self.has_slots(shard)
                            && !self.is_unrecorded_parent(finding.group, end, it)
                    }
                });
                self.unclaimed(shard, survivor).is_none().then_some(())?;
                self.commands_for_shard(shard, if has_kept_up { 0 } else { losses })?
            }
            None if finding.group == GroupId::MAP => {
                // A version that is newer than a leader's is of another history.
                let own = self.survey.of(survivor)?.replica(GroupId::MAP)?;
                (own.role == multiraft::Role::Leader || self.survey.best_informed().is_none())
                    .then_some(())?;
                let (lost_maps, now) = (self.lost_maps.as_ref(), admin.host.wall_clock());
                (self.map).forced_recovery_commands(lost.clone(), lost_maps, now)
            }
            None if self.has_heard_every_shard() => {
                oracle::forced_recovery_commands(self.last_used(|_| true))
            }
            None => return None,
        };
        Some(ForcedRecovery {
            seen_term,
            reached: self.map.reached_replica_set(finding.group),
            lost: lost.collect(),
            commands,
        })
    }

    /// How often the group may have gone on from a last copy since this one's time, counting now. The
    /// copy may be older than an earlier recovery, after which sequences leapt and were drawn from.
    /// That one may have given up members which the copy still names, and so left more than two gone.
    /// Or it shows in a later term: another member's, or that of a child which will take over this count.
    /// The survivor adds those that only the oracles' note of the group's commits shows.
    fn losses(&self, finding: &Finding<'_>, survivor: &NodeInfo) -> usize {
        let remnant = self.remnant(finding, survivor);
        let leaps = |term: Term| (term.0 / TERMS_LEAPT) as usize;
        let missed = leaps(finding.term).saturating_sub(remnant.map_or(0, |it| leaps(it.last.0)));
        let children =
            (finding.group.shard().into_iter()).flat_map(|id| self.map.descendants_of(id));
        let unborn = children.filter(|it| !self.has_slots(it.id));
        let unborn =
            unborn.filter_map(|child| self.shards().find(|it| it.group == child.id.into()));
        let by_terms = unborn.map(|it| leaps(it.term)).fold(missed + 1, usize::max);

        let named = (remnant.into_iter()).flat_map(|it| it.electorates.iter().flatten().copied());
        let mut gone = BTreeSet::from_iter(named.filter(|it| self.map.has_removed(*it)));
        gone.extend(finding.down.iter().map(|it| it.id));
        gone.len().saturating_sub(1).max(by_terms)
    }

    /// The copy may have missed a split. If so, it must let go of the slots that another shard now serves.
    /// But it keeps them for a child that has not inherited, so this is `None` until that is known.
    fn commands_for_shard(&self, id: ShardId, losses: usize) -> Option<Vec<Vec<u8>>> {
        Some(shard::forced_recovery_commands(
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
        let needs_only_a_word = !agreed.is_under_way()
            && self.findings.iter().any(|it| !it.doubted.is_empty())
            && (map == Prognosis::Viable || all(|it| it != Prognosis::Unclear));
        needs_only_a_word.then(|| RecoverError::NotNeeded(what_waits(self.survey)))
    }

    /// `None` while there is more to do, or to wait for.
    fn outcome(&self, agreed: &RecoveryPlan, is_late: bool) -> Option<Result<(), RecoverError>> {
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
