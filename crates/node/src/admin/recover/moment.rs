//! Finds out whether the last copies had kept up, and if not, to which moment the cluster goes back.
//!
//! The oracle records how far each shard's log had got with every decision, and each shard records the
//! same of the oracle's. So whichever side is behind, the other shows it.

use std::collections::BTreeMap;
use std::io;

use base::{Address, GroupId, SlotRange, Timestamp};
use multiraft::Position;
use oracle::{Recorded, Ticket};
use placement::{Gap, Incarnation, Report, ShardReport, Survey};
use shard::CopyName;

use super::diagnosis::Scene;
use super::export::{Archive, Export};
use super::fence::Fence;
use super::{RecoverError, RecoveryPlan};

/// What a recovery does with the commits that are later than what a last copy has.
pub enum Later<'a> {
    /// They stay wherever they survive, so a transaction may be left in part. Those of copies that
    /// were set aside are written here.
    Keep(&'a mut dyn Archive),
    /// They are written here, and then discarded at every shard.
    Discard(&'a mut dyn Archive),
}

/// What is lost because a last copy is behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// Every commit after this moment, at every shard.
    After(Timestamp),
    /// Only what that copy lacks, which may be a part of a transaction.
    InPart,
}

impl Loss {
    /// That of the last recovery which lost anything, and when it ended.
    pub(super) fn last_in(incarnation: &Incarnation) -> Option<(Self, Timestamp)> {
        let gaps = (incarnation.gaps.iter()).map(|it| (Self::After(it.cut), it.resumed));
        let losses = gaps.chain([(Self::InPart, incarnation.written_off)]);
        (losses.filter(|it| it.1 > Timestamp::ZERO)).max_by_key(|it| it.1)
    }

    pub(super) fn between(earlier: &Incarnation, later: &Incarnation) -> Option<Self> {
        let last = Self::last_in(later).filter(|it| Some(*it) != Self::last_in(earlier));
        last.map(|(loss, _)| loss)
    }
}

/// How one attempt to judge a fenced cluster has ended.
#[derive(Clone, Copy)]
pub(super) enum Judgement {
    /// A node has not answered.
    Pending,
    Whole,
    KeepLater,
    GoBack(Gap),
}

/// Each shard's leader, and what it says of that shard.
pub(super) fn leaders(survey: &Survey) -> impl Iterator<Item = (&Report, &ShardReport)> {
    survey.reports.values().flat_map(move |report| {
        let leads = move |shard: &&ShardReport| {
            let group = shard.shard.into();
            let terms = survey.reports.values().filter_map(|it| it.replica(group));
            let latest = terms.map(|it| it.term).max();
            (report.replica(group))
                .is_some_and(|it| it.role == multiraft::Role::Leader && Some(it.term) == latest)
        };
        (report.shards.iter().filter(leads)).map(move |shard| (report, shard))
    })
}

impl Scene<'_> {
    /// The fence must be up at every node, and the oracle have a leader.
    pub(super) async fn judge(
        &self,
        fence: &Fence,
        oracle: &oracle::Client,
        (later, set_aside): (&mut Later<'_>, &[(Address, CopyName)]),
        mut confirm: impl FnMut(RecoveryPlan) -> Result<(), RecoverError>,
    ) -> Result<Judgement, RecoverError> {
        let incarnation = fence.incarnation();
        let mut shards = Vec::from_iter(leaders(self.survey));
        shards.retain(|(_, it)| it.slots.is_some());
        let is_fenced = |(node, _): &(&Report, _)| node.generation == incarnation.generation;
        let (true, Ok(recorded)) = (shards.iter().all(is_fenced), oracle.recorded().await) else {
            return Ok(Judgement::Pending);
        };
        // While a primary leaps, the other two may elect one of themselves.
        if recorded.oracle.term < self.findings[1].term {
            return Ok(Judgement::Pending);
        }
        let mut ask = |loss, changes| {
            let loss = Some(loss);
            confirm(RecoveryPlan {
                loss,
                changes,
                ..RecoveryPlan::default()
            })
        };
        let reports = Vec::from_iter(shards.iter().map(|(_, it)| *it));
        let mut behind = incarnation.last_copies.clone();
        behind.retain(|group, end| {
            *group == Incarnation::FORK
                || is_behind(group, end, &recorded, &reports)
                || self.is_unrecorded_parent(*group, *end, &recorded)
        });
        let archive = match later {
            _ if behind.is_empty() => return Ok(Judgement::Whole),
            Later::Keep(_) => return ask(Loss::InPart, 0).map(|()| Judgement::KeepLater),
            Later::Discard(archive) => archive,
        };
        let cut = match common_moment(incarnation, &reports) {
            Err(_) if is_a_child_about_to_inherit(self.survey) => return Ok(Judgement::Pending),
            cut => cut?,
        };
        let whole_through = whole_through(incarnation, &behind, &reports);
        (archive.begin(Some(cut), whole_through.unwrap_or(Timestamp(u64::MAX))))
            .map_err(unwritten)?;
        let export = Export::new(&fence.links, *archive, cut);
        let changes = export.run(set_aside, &shards, true).await;
        let Some(changes) = changes.map_err(unwritten)? else {
            return Ok(Judgement::Pending);
        };
        ask(Loss::After(cut), changes)?;
        let Ok(resumed) = oracle.now().await.map(|it| it.timestamp) else {
            return Ok(Judgement::Pending);
        };
        archive.finish().map_err(unwritten)?;
        // A coordinator may still be asking for a decision whose rows are about to be dropped.
        Ok(match oracle.forget(Ticket(resumed)).await {
            Ok(()) => Judgement::GoBack(Gap { cut, resumed }),
            Err(_) => Judgement::Pending,
        })
    }

    /// For a cluster that does not go back: writes down what the copies that were set aside have of their
    /// own. Returns how many changes those are, if every node has answered.
    pub(super) async fn list_set_aside(
        &self,
        fence: &Fence,
        (Later::Keep(archive) | Later::Discard(archive)): &mut Later<'_>,
        set_aside: &[(Address, CopyName)],
    ) -> Result<Option<usize>, RecoverError> {
        if set_aside.is_empty() {
            return Ok(Some(0));
        }
        // With no fork, they have finished no commit that the oracles lack. But they may have prepared one.
        let cut = (fence.incarnation().fork()).unwrap_or(Timestamp(u64::MAX));
        archive.begin(None, Timestamp::ZERO).map_err(unwritten)?;
        let export = Export::new(&fence.links, *archive, cut);
        let shards = Vec::from_iter(leaders(self.survey).filter(|(_, it)| it.slots.is_some()));
        let changes = (export.run(set_aside, &shards, false).await).map_err(unwritten)?;
        if changes > Some(0) {
            archive.finish().map_err(unwritten)?;
        }
        Ok(changes)
    }

    /// If no copy is known to be behind: the last moment up to which that is proof, unless it is for all.
    pub(super) fn unproven_after(&self, incarnation: &Incarnation) -> Option<Timestamp> {
        incarnation.last_copies.get(&GroupId::ORACLE)?;
        let served = leaders(self.survey)
            .map(|it| it.1)
            .filter(|it| it.slots.is_some());
        whole_through(incarnation, &BTreeMap::new(), &Vec::from_iter(served))
    }

    /// The moment at which the best copy of every shard is whole.
    pub(super) fn likely_cut(&self, incarnation: &Incarnation) -> Option<Timestamp> {
        let best = |shard| {
            let copies = self.reports().filter(move |it| it.shard == shard);
            copies.map(|it| whole_at(incarnation, it)).max()
        };
        let cut = self.map.shards().iter().map(|it| best(it.id)).min()?;
        cut.filter(|it| *it > Timestamp::ZERO)
    }

    /// An oracle that has gone on from its last copy may have lost its record of how far the shards had
    /// got, and an idle shard would never tell it again. Returns whether it has that record now.
    pub(super) async fn put_on_record(
        &self,
        incarnation: &Incarnation,
        oracle: &oracle::Client,
    ) -> bool {
        let ends = &incarnation.last_copies;
        let reached = |(node, shard): (&Report, &ShardReport)| {
            let replica = node.replica(shard.shard.into())?;
            let (group, term, index) = (replica.group, replica.term, replica.applied);
            // If this run is interrupted, the next must not take a last copy's own leap for a loss.
            let position = ends
                .get(&group)
                .copied()
                .unwrap_or(Position { term, index });
            (shard.slots.is_some() && position != Position::ORIGIN).then_some((group, position))
        };
        let positions = Vec::from_iter(leaders(self.survey).filter_map(reached));
        !ends.contains_key(&GroupId::ORACLE)
            || base::planted!("leave-idle-shards-off-the-record")
            || oracle.report(&positions).await.is_ok()
    }

    /// A parent is put on record before its child inherits. If the oracle has lost that, nothing shows
    /// that a last copy with no known `end`, such as one that leads, has kept up.
    pub(super) fn is_unrecorded_parent(
        &self,
        group: GroupId,
        end: Position,
        recorded: &Recorded,
    ) -> bool {
        let has_child = |parent| {
            let newest = self.map.split_of(parent).map(|it| &it.child);
            (self.map.descendants_of(parent).chain(newest)).any(|it| self.has_slots(it.id))
        };
        end == Position::ORIGIN
            && !recorded.shards.contains_key(&group)
            && group.shard().is_some_and(has_child)
    }
}

/// A parent that splits while the oracle is lost tells its child only once the fence is up. Until then
/// neither holds those slots.
fn is_a_child_about_to_inherit(survey: &Survey) -> bool {
    let has_parent = |child| leaders(survey).any(|(_, it)| it.retained_for.contains(&child));
    leaders(survey).any(|(_, it)| it.slots.is_none() && !it.is_stranded && has_parent(it.shard))
}

/// Whether the last copy of `group`, whose log had this `end`, lacks anything.
fn is_behind(
    group: &GroupId,
    end: &Position,
    recorded: &Recorded,
    shards: &[&ShardReport],
) -> bool {
    if *group == GroupId::ORACLE {
        return shards.iter().any(|it| it.oracle_position > Some(*end))
            && !base::planted!("trust-the-last-oracle");
    }
    let lacks_a_commit = recorded.shards.get(group).is_some_and(|it| it > end);
    let is_unsettled = |it: &&ShardReport| {
        // It would abort a transaction that may have committed, and been finished by the others.
        let is_forgotten = it.oldest_ticket.is_some_and(|it| it < recorded.watermark.0);
        let is_forgotten = is_forgotten && !base::planted!("abort-what-a-last-copy-missed");
        *group == it.shard.into() && (is_forgotten || it.timeline.resolved == Timestamp::ZERO)
    };
    lacks_a_commit && !base::planted!("trust-a-last-copy") || shards.iter().any(is_unsettled)
}

/// The latest moment of which a copy has every commit. What it has of an earlier gap is gone from the others.
fn whole_at(incarnation: &Incarnation, copy: &ShardReport) -> Timestamp {
    let fork = (incarnation.fork()).filter(|_| !base::planted!("go-back-short-of-a-fork"));
    let resolved = fork.into_iter().fold(copy.timeline.resolved, Ord::min);
    let gap = incarnation.gap_ahead_of(resolved);
    let gap = gap.filter(|_| !base::planted!("go-back-into-a-gap"));
    gap.map_or(resolved, |gap| gap.cut.min(resolved))
}

/// The last commit of which the shards are known to have stored every change, unless that is so of all.
fn whole_through(
    incarnation: &Incarnation,
    behind: &BTreeMap<GroupId, Position>,
    shards: &[&ShardReport],
) -> Option<Timestamp> {
    // Only an oracle that has lost nothing can show that a last copy has all of its commits.
    let doubted = match incarnation.last_copies.contains_key(&GroupId::ORACLE) {
        true => &incarnation.last_copies,
        false => behind,
    };
    let partial = (shards.iter())
        .filter(|it| doubted.contains_key(&it.shard.into()) || it.oldest_ticket.is_some());
    let ends = partial
        .map(|it| whole_at(incarnation, it))
        .chain(incarnation.fork());
    ends.min()
}

/// The latest moment at which every slot is whole.
fn common_moment(
    incarnation: &Incarnation,
    shards: &[&ShardReport],
) -> Result<Timestamp, RecoverError> {
    let cut = (shards.iter().map(|it| whole_at(incarnation, it)).min()).unwrap_or_default();
    let width = |it: SlotRange| u64::from(it.last.0 - it.first.0) + 1;
    let held: u64 = shards.iter().filter_map(|it| it.slots).map(width).sum();
    if held != width(SlotRange::ALL) {
        return Err(RecoverError::NoMoment(
            "some rows have no copy that is running",
        ));
    }
    if cut == Timestamp::ZERO || shards.iter().any(|it| cut < it.timeline.horizon) {
        let why = "it is older than the history that the other shards have kept";
        return Err(RecoverError::NoMoment(why));
    }
    Ok(cut)
}

fn unwritten(error: io::Error) -> RecoverError {
    RecoverError::Unwritten(error.to_string())
}
