//! Takes the nodes from one [`Incarnation`] to the next: behind the fence, and out again.

use std::collections::BTreeMap;

use base::{Generation, GroupId, Host, Timestamp};
use futures_util::future::join_all;
use multiraft::Position;
use placement::messages::{AskIncarnation, Reincarnate, TIMEOUT};
use placement::{ClusterMap, Finding, Gap, Incarnation, Prognosis, Report, Role, Survey};
use rpc::Links;

use super::moment::{Judgement, leaders};
use crate::admin::vouch::{PAUSE, RECOVERY_TIMEOUT, Word, what_waits};
use crate::admin::{Admin, VouchError};

/// The latest incarnation that a command has found or begun.
pub(super) struct Fence {
    host: Host,
    incarnation: Incarnation,
    /// These speak for it, as a node's do.
    pub links: Links,
}

impl Fence {
    pub fn new(host: &Host, map: &ClusterMap) -> Self {
        let (host, links) = (host.clone(), Links::new(host));
        links.set_cluster(map.cluster());
        let incarnation = Incarnation::first(map.cluster());
        Self {
            host,
            incarnation,
            links,
        }
    }

    pub fn incarnation(&self) -> &Incarnation {
        &self.incarnation
    }

    pub fn is_up(&self) -> bool {
        self.incarnation.generation.is_fenced()
    }

    /// Fetches any later incarnation that a node has. Returns whether it now has the latest.
    pub async fn catch_up(&mut self, survey: &Survey) -> bool {
        let Some(best) = self.keepers(survey).max_by_key(|it| it.generation) else {
            return true;
        };
        if best.generation > self.incarnation.generation
            && let link = self.links.to(&best.profile.address)
            && let Ok(Some(later)) = link.call(&AskIncarnation, TIMEOUT).await
        {
            self.enter(later);
        }
        best.generation <= self.incarnation.generation
    }

    /// Fences the cluster, on record that these last copies end where they do. Returns whether every node
    /// that serves has saved that.
    pub async fn raise(&mut self, survey: &Survey, ends: BTreeMap<GroupId, Position>) -> bool {
        let mut next = self.with_evictions(survey);
        for (group, end) in ends {
            let earliest = next.last_copies.entry(group).or_insert(end);
            *earliest = end.min(*earliest);
        }
        if !self.is_up() {
            next.note_lossless_since(self.incarnation.lossless_since());
        }
        if next != self.incarnation || !self.is_up() {
            next.generation = self.next_generation(survey, true);
            self.enter(next);
        }
        self.spread(survey).await
    }

    /// Begins the incarnation in which clients are served again. No node knows of it until it is spread.
    /// `unproven_after` is the last moment up to which the cluster is known to be whole, unless that is so of all.
    pub fn lift(
        &mut self,
        survey: &Survey,
        judgement: Judgement,
        unproven_after: Option<Timestamp>,
        now: Timestamp,
    ) {
        assert!(self.is_up(), "only a fenced cluster is judged");
        let mut next = self.with_evictions(survey);
        next.generation = self.next_generation(survey, false);
        next.forget_last_copies(
            next.last_copies.contains_key(&GroupId::ORACLE)
                && !matches!(judgement, Judgement::Whole)
                && !base::planted!("leap-only-at-last-copies"),
        );
        match judgement {
            Judgement::Pending => unreachable!("a fence is lifted only once it is judged"),
            Judgement::Whole if let Some(cut) = unproven_after => {
                next.note_unproven(Gap { cut, resumed: now });
            }
            Judgement::Whole if self.incarnation.lacks_witnesses() => {}
            Judgement::Whole => next.note_lossless_since(self.incarnation.lossless_since()),
            Judgement::KeepLater => next.written_off = now,
            Judgement::GoBack(gap) => next.discard(gap),
        }
        self.enter(next);
    }

    /// Returns whether every node that has started is in this incarnation. One that has not will fetch it.
    async fn spread(&self, survey: &Survey) -> bool {
        let order = Reincarnate(self.incarnation.clone());
        let is_evicted = |report: &Report| {
            let mut evicted = survey.map.iter().flat_map(|map| map.nodes());
            evicted.any(|it| it.profile() == report.profile && order.0.evicted.contains(&it.id))
        };
        let behind = (self.keepers(survey))
            .filter(|it| it.generation < order.0.generation && !is_evicted(it));
        let tell = async |report: &Report| {
            let link = self.links.to(&report.profile.address);
            link.call(&order, TIMEOUT).await == Ok(true) || report.starting.is_some()
        };
        join_all(behind.map(tell)).await.into_iter().all(|it| it)
    }

    /// The reports of the cluster's oracles and data nodes.
    fn keepers<'a>(&self, survey: &'a Survey) -> impl Iterator<Item = &'a Report> + use<'a> {
        let cluster = Some(self.incarnation.cluster);
        let ours = survey
            .reports
            .values()
            .filter(move |it| it.cluster == cluster);
        ours.filter(|it| it.profile.role != Role::Coordinator)
    }

    fn with_evictions(&self, survey: &Survey) -> Incarnation {
        let mut next = self.incarnation.clone();
        if let Some(map) = &survey.map {
            let nodes = map.nodes().iter().filter(|it| it.role != Role::Coordinator);
            next.evicted = (nodes.map(|it| it.id).filter(|id| map.has_removed(*id))).collect();
        }
        next
    }

    /// A coordinator may have heard of a generation that no disk has any more.
    fn next_generation(&self, survey: &Survey, is_fenced: bool) -> Generation {
        let cluster = Some(self.incarnation.cluster);
        let ours = survey.reports.values().filter(|it| it.cluster == cluster);
        let latest = (ours.map(|it| it.generation)).fold(self.incarnation.generation, Ord::max);
        latest.next(self.host.wall_clock(), is_fenced)
    }

    fn enter(&mut self, incarnation: Incarnation) {
        self.links.generation().enter(incarnation.generation);
        self.incarnation = incarnation;
    }
}

impl Admin {
    /// Has every node restart into the incarnation of a `fence` that is lifted, and waits until each group
    /// but the `lost` serves. That takes as long as the largest shard needs to roll back.
    pub(super) async fn reopen(&self, fence: &Fence, lost: &[GroupId]) -> Result<(), VouchError> {
        let incarnation = fence.incarnation();
        let mut deadline = self.host.now() + RECOVERY_TIMEOUT;
        loop {
            let began = self.host.now();
            let mut why = "no oracle answers since the nodes were told to restart".into();
            if let Ok(mut survey) = self.survey().await
                && let Some(map) = survey.map.clone()
            {
                fence.spread(&survey).await;
                why = what_waits(&survey);
                // A disk that has this incarnation is no older than this command.
                (survey.reports).retain(|_, it| it.generation >= incarnation.generation);
                let findings = survey.findings(&map);
                self.use_word(&mut Word::for_all_in(&survey), &findings)
                    .await?;
                let is_final = |it: &Finding<'_>| match it.prognosis {
                    Prognosis::NoCopy => lost.contains(&it.group),
                    prognosis => prognosis == Prognosis::Led,
                };
                let mut served = leaders(&survey).filter(|(_, it)| it.slots.is_some());
                if served.any(|(_, it)| incarnation.gap_ahead_of(it.timeline.resolved).is_some()) {
                    deadline = began + RECOVERY_TIMEOUT;
                } else if map.is_established() && findings.iter().all(is_final) {
                    return Ok(());
                }
            }
            if began > deadline {
                return Err(VouchError::StillWaiting(why));
            }
            self.rest(began, PAUSE).await;
        }
    }
}
