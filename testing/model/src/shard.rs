//! A shard of one row, which is also the home of one writer.

use smallvec::SmallVec;

use crate::writer::Phase;
use crate::{BOTH, Deposed, Outcome, Protocol, Row, Rule, Timestamp, World};

/// How far past the present a deposed leader's lease reaches: room for a commit and then a snapshot.
const LEASE: Timestamp = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Shard {
    /// In the order in which they were written.
    pub versions: SmallVec<[(Timestamp, Row); 2]>,
    pub holds: [Hold; 2],
    pub decision: Option<Outcome>,
    /// The mark has passed its writer, so the decision is not known, and no shard prepares that.
    pub is_forgotten: bool,
    /// A decision on its way to the log.
    pub deciding: Option<Outcome>,
    /// Its writer may not commit at or below this.
    pub note: Timestamp,
    /// Until the oracle is known to have passed it.
    pub earlier_lease: Option<Timestamp>,
}

/// A writer's hold on the row. A row in it is the replacement; without one, it is an addition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Hold {
    #[default]
    Free,
    Locked(Option<Row>),
    Prepared(Option<Row>),
    /// An addition that is known to have committed. It is behind the other writer's if that was
    /// undecided when the news came, and still is.
    Unfolded {
        at: Timestamp,
        is_behind: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// Drops the hold of a writer that it takes for dead.
    Dismiss(usize),
    /// As a home, starts to log the abort that a clean-up has asked for.
    BeginAbort,
    LogDecision,
    Forget,
    /// Acts on news from a writer's coordinator or home.
    Finish(usize, Outcome),
    Fold(usize, Timestamp),
    OutlastEarlierLease(Timestamp),
}

impl Shard {
    pub fn newest(&self) -> (Timestamp, Row) {
        self.versions.last().copied().unwrap_or_default()
    }

    pub fn row_at(&self, snapshot: Timestamp) -> Row {
        let version = self.versions.iter().rfind(|(at, _)| *at <= snapshot);
        version.map(|(_, row)| *row).unwrap_or_default()
    }

    pub fn prepare(&mut self, writer: usize) {
        if let Hold::Locked(change) = self.holds[writer] {
            self.holds[writer] = Hold::Prepared(change);
        }
    }

    fn finish(&mut self, writer: usize, outcome: Outcome) {
        let other = &mut self.holds[1 - writer];
        if let Hold::Unfolded { is_behind, .. } = other {
            *is_behind = false;
        }
        let is_behind = matches!(other, Hold::Locked(_) | Hold::Prepared(_));
        self.holds[writer] = match (self.holds[writer], outcome) {
            (Hold::Prepared(None), Outcome::Committed(at)) => Hold::Unfolded { at, is_behind },
            (Hold::Prepared(Some(row)), Outcome::Committed(at)) => {
                self.versions.push((at, row));
                Hold::Free
            }
            _ => Hold::Free,
        };
    }
}

impl Protocol {
    pub(crate) fn shard_steps(&self, world: &World, number: usize, mut offer: impl FnMut(Step)) {
        let shard = &world.shards[number];
        for writer in BOTH {
            match shard.holds[writer] {
                Hold::Free => {}
                Hold::Locked(_) => offer(Step::Dismiss(writer)),
                Hold::Prepared(_) if world.shards[writer].is_forgotten => {
                    offer(Step::Dismiss(writer));
                }
                Hold::Prepared(_) => match (world.writers[writer].phase, world.decision(writer)) {
                    (Phase::Ended(outcome), _) | (_, Some(outcome)) => {
                        offer(Step::Finish(writer, outcome));
                    }
                    _ if !self.keeps(Rule::CleanUpAsksTheHome) => offer(Step::Dismiss(writer)),
                    _ => {}
                },
                Hold::Unfolded { at, is_behind } => {
                    let other = shard.holds[1 - writer];
                    let is_next = !matches!(other, Hold::Unfolded { at: it, .. } if it < at);
                    if is_next && !(is_behind && self.keeps(Rule::FoldsWaitForEarlierArrivals)) {
                        offer(Step::Fold(writer, at));
                    }
                }
            }
        }
        let is_prepared = |it: &Shard| matches!(it.holds[number], Hold::Prepared(_));
        let is_open = shard.decision.is_none() || !self.keeps(Rule::FirstDecisionStands);
        if world.shards.iter().any(is_prepared) && is_open && self.may_decide(shard) {
            offer(Step::BeginAbort);
        }
        if shard.deciding.is_some() {
            offer(Step::LogDecision);
        }
        let is_logged =
            |it: &Shard| matches!(it.holds[number], Hold::Prepared(_) | Hold::Unfolded { .. });
        let is_needed =
            world.shards.iter().any(is_logged) && self.keeps(Rule::DecisionsOutliveTheirRows);
        if shard.decision.is_some() && !shard.is_forgotten && !is_needed {
            offer(Step::Forget);
        }
        if let Some(lease) = shard.earlier_lease {
            offer(Step::OutlastEarlierLease(lease));
        }
    }

    pub(crate) fn may_decide(&self, home: &Shard) -> bool {
        home.deciding.is_none()
            && (home.earlier_lease.is_none() || !self.keeps(Rule::DecisionsOutlastEarlierLeases))
    }

    pub(crate) fn take_shard_step(&self, world: &mut World, number: usize, step: Step) {
        let shard = &mut world.shards[number];
        match step {
            Step::Dismiss(writer) => shard.finish(writer, Outcome::Aborted),
            Step::BeginAbort => shard.deciding = Some(Outcome::Aborted),
            Step::Forget => shard.is_forgotten = true,
            Step::LogDecision => (shard.decision, shard.note) = (shard.deciding.take(), 0),
            Step::Finish(writer, outcome) => shard.finish(writer, outcome),
            Step::Fold(writer, at) => {
                let (_, mut row) = shard.newest();
                row[writer] += 1;
                shard.versions.push((at, row));
                shard.holds[writer] = Hold::Free;
            }
            Step::OutlastEarlierLease(lease) => {
                shard.earlier_lease = None;
                world.time = world.time.max(lease);
            }
        }
    }

    /// The successor has only what was logged: no bare locks, no notes, and no news of commits.
    pub(crate) fn fail_over(&self, world: &mut World, number: usize) {
        let (shard, lease) = (&mut world.shards[number], world.time + LEASE);
        world.has_failed_over = true;
        world.deposed = Some(Deposed {
            number,
            lease,
            shard: shard.clone(),
        });
        shard.holds = shard.holds.map(|hold| match hold {
            Hold::Free | Hold::Locked(_) => Hold::Free,
            Hold::Prepared(_) => hold,
            Hold::Unfolded { .. } => Hold::Prepared(None),
        });
        shard.deciding = None;
        shard.earlier_lease = Some(lease);
        let has_floor = shard.decision.is_none() && self.keeps(Rule::EarlierLeasesAreAFloor);
        shard.note = if has_floor { lease } else { 0 };
    }
}
