//! A transaction that has read or locked one row moves its snapshot forward, and takes the row for the same.
//!
//! One rival changes the row. The lock may be lost, or given up by a rollback to a savepoint, at any
//! time. The shard's leader may be replaced, and the old one goes on answering.

#[cfg(test)]
mod tests;

use stateright::{Model, Property};

pub const AT_SNAPSHOT: &str = "a row that is shown is the row at the snapshot, then and ever after";

type Timestamp = u8;

/// How far past the present a deposed leader's lease reaches.
const LEASE: Timestamp = 2;

#[derive(Clone, Copy)]
pub struct Refresh {
    /// What the transaction has left of the row: it is [`Row::Free`] if it was only read.
    pub row: Row,
    pub without: Option<Rule>,
}

/// A rule that can be left out, to show that it is needed and that the checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    TheLeaseCoversTheSnapshot,
    PreparedRowsAreInDoubt,
    NewerRowsConflict,
    LocksAreAttested,
    OnlyThePresentLeaderAttests,
    TimestampsFollowThePrepares,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    time: Timestamp,
    row: Row,
    /// The row as the old leader had it, with its lease.
    deposed: Option<(Row, Timestamp)>,
    /// The rival's commit timestamp, and whether the oracle has logged that.
    proposal: Option<Timestamp>,
    is_committed: bool,
    /// The new snapshot, and whether the transaction has moved to it.
    snapshot: Option<Timestamp>,
    has_moved: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Row {
    #[default]
    Free,
    Locked,
    /// By the rival.
    Prepared,
    New,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    TakeSnapshot,
    Check { is_deposed: bool },
    LoseLock,
    Prepare,
    TakeCommitTimestamp,
    Commit,
    Finish,
    Failover,
}

impl World {
    fn timestamp(&mut self) -> Option<Timestamp> {
        self.time += 1;
        Some(self.time)
    }
}

impl Refresh {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Whether a leader would let the snapshot move.
    fn passes(&self, world: &World, is_deposed: bool) -> Option<bool> {
        let (row, lease) = match is_deposed {
            true => world.deposed?,
            // The present leader can always extend its lease.
            false => (world.row, Timestamp::MAX),
        };
        if self.row == Row::Locked {
            let is_trusted = !is_deposed || !self.keeps(Rule::OnlyThePresentLeaderAttests);
            return Some(row == Row::Locked && is_trusted || !self.keeps(Rule::LocksAreAttested));
        }
        let is_covered = world.snapshot? <= lease || !self.keeps(Rule::TheLeaseCoversTheSnapshot);
        let is_unchanged = match row {
            Row::Free | Row::Locked => true,
            Row::Prepared => !self.keeps(Rule::PreparedRowsAreInDoubt),
            Row::New => !self.keeps(Rule::NewerRowsConflict),
        };
        Some(is_covered && is_unchanged)
    }
}

impl Model for Refresh {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            row: self.row,
            ..World::default()
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        match world.snapshot {
            None => steps.push(Step::TakeSnapshot),
            Some(_) => steps.extend([false, true].map(|is_deposed| Step::Check { is_deposed })),
        }
        match world.row {
            Row::Locked => steps.push(Step::LoseLock),
            Row::Free => steps.push(Step::Prepare),
            Row::Prepared if world.is_committed => steps.push(Step::Finish),
            Row::Prepared if world.proposal.is_some() => steps.push(Step::Commit),
            Row::Prepared | Row::New => {}
        }
        let may_take = world.row == Row::Prepared || !self.keeps(Rule::TimestampsFollowThePrepares);
        steps.extend((may_take && world.proposal.is_none()).then_some(Step::TakeCommitTimestamp));
        steps.extend(world.deposed.is_none().then_some(Step::Failover));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        match step {
            Step::TakeSnapshot => world.snapshot = world.timestamp(),
            Step::Check { is_deposed } => world.has_moved |= self.passes(&world, is_deposed)?,
            Step::LoseLock => world.row = Row::Free,
            Step::Prepare => {
                // A successor answers only once the oracle has passed the earlier lease.
                let earlier_lease = world.deposed.map_or(0, |(_, lease)| lease);
                (world.row, world.time) = (Row::Prepared, world.time.max(earlier_lease));
            }
            Step::TakeCommitTimestamp => world.proposal = world.timestamp(),
            Step::Commit => world.is_committed = true,
            Step::Finish => world.row = Row::New,
            Step::Failover => world.deposed = Some((world.row, world.time + LEASE)),
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AT_SNAPSHOT, |_, world: &World| {
                !(world.has_moved && world.is_committed) || world.proposal > world.snapshot
            }),
            Property::sometimes(
                "the snapshot moves, and the rival commits",
                |_, world: &World| world.has_moved && world.is_committed,
            ),
        ]
    }
}
