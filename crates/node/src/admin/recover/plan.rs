//! Decides what to do about a diagnosis: what the operator must agree to, and the order that each last
//! copy is given. Nothing here sends a message.

use std::collections::BTreeSet;
use std::time::Duration;

use base::{GroupId, ShardId, Term, Timestamp};
use multiraft::{ForcedRecovery, TERMS_LEAPT};
use oracle::Recorded;
use placement::{Finding, NodeInfo};

use super::diagnosis::Scene;
use super::{Loss, RecoverError};

/// What an operator must agree to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecoveryPlan {
    pub groups: Vec<LastCopy>,
    /// The names of the nodes that will be evicted for good.
    pub evicted: BTreeSet<String>,
    /// The names of the data nodes that wait because their replicas may have diverged from the cluster's.
    pub suspects: BTreeSet<String>,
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

impl RecoveryPlan {
    pub(super) fn is_under_way(&self) -> bool {
        self.is_resumed
            || self.has_forked
            || self.lists_copies
            || !self.groups.is_empty()
            || !self.suspects.is_empty()
    }

    /// Takes in whatever is new in `plan`, once that is confirmed. Returns whether anything was.
    pub(super) fn add(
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
            suspects,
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
        self.suspects.extend(suspects);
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
        self.suspects.retain(|it| !agreed.suspects.contains(it));
        self.has_forked &= !agreed.has_forked;
        self.sets_copies_aside &= !agreed.sets_copies_aside;
        self.loss.take_if(|it| Some(*it) == agreed.loss);
        self
    }
}

impl Scene<'_> {
    pub(super) fn plan(&self) -> RecoveryPlan {
        let describe = |(finding, survivor): &(&Finding<'_>, &NodeInfo)| LastCopy {
            group: finding.group,
            survivor: survivor.name.clone(),
            last_used: (finding.group.shard())
                .map(|shard| self.last_used(|it| it == shard))
                .filter(|it| *it > Timestamp::ZERO),
            misses_commits: finding.misses_commits,
        };
        let lost = self.last_copies.iter().flat_map(|(it, _)| &it.down);
        let evicted = lost.copied().chain(self.silent_nodes());
        RecoveryPlan {
            groups: self.last_copies.iter().map(describe).collect(),
            evicted: evicted.map(|it| it.name.clone()).collect(),
            suspects: self.suspects().map(|it| it.profile.name.clone()).collect(),
            sets_copies_aside: (self.lost_maps.as_ref()).is_some_and(|it| !it.served.is_empty())
                || self.superseded_shards().next().is_some(),
            ..RecoveryPlan::default()
        }
    }

    /// `None` while that group must wait for another. `recorded` is an oracle's that has lost nothing.
    pub(super) fn order_for(
        &self,
        finding: &Finding<'_>,
        survivor: &NodeInfo,
        recorded: Option<&Recorded>,
        wall_clock: Duration,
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
                let lost_maps = self.lost_maps.as_ref();
                (self.map).forced_recovery_commands(lost.clone(), lost_maps, wall_clock)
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
}
