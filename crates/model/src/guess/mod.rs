//! A statement meets one row at a timestamp other than its snapshot, and takes it for the same.
//!
//! It either goes ahead of its snapshot on a guess, or has its snapshot refreshed afterwards. One
//! rival changes the row, with a commit timestamp that it may take before anything else. The shard's
//! leader may be replaced, and the old one goes on answering.

#[cfg(test)]
mod tests;

use stateright::{Model, Property};

pub const FRESH: &str = "a statement sees what was acknowledged before it began";
pub const AT_SNAPSHOT: &str = "a row that is shown is the row at the snapshot, then and ever after";

type Timestamp = u8;

/// How far past the present a deposed leader's lease reaches.
const LEASE: Timestamp = 2;

#[derive(Clone, Copy)]
pub struct Shortcut {
    pub kind: Kind,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// It reads the newest version, and nothing else at its snapshot.
    LoneRead,
    /// It locks the row, or passes it over, and its transaction goes on to read at the snapshot.
    FirstWrite,
    /// It has read the row at its guess, and checks that at the snapshot.
    Refresh,
}

/// A rule that can be left out, to show that it is needed and that the checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    TheLeaseCoversTheSnapshot,
    PreparedRowsAreInDoubt,
    NewerRowsConflict,
    PassedRowsAreReadAgain,
    ChecksRaiseTheFloor,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    time: Timestamp,
    leader: Leader,
    /// As it was when it was replaced, with its lease.
    deposed: Option<(Leader, Timestamp)>,
    /// The rival's commit timestamp, and whether its home has logged that.
    proposal: Option<Timestamp>,
    is_committed: bool,
    statement: Statement,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Leader {
    row: Row,
    floor: Timestamp,
    /// The floor that the rival was told when it prepared.
    told: Timestamp,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Row {
    #[default]
    Old,
    LockedByTheStatement,
    Prepared,
    New(Timestamp),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Statement {
    guess: Option<Timestamp>,
    /// Once it has begun: whether the rival had been acknowledged by then.
    must_see: Option<bool>,
    snapshot: Option<Timestamp>,
    /// Whether a leader showed it the new row, and under what lease.
    answer: Option<(bool, Timestamp)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Guess,
    Begin,
    TakeSnapshot,
    Visit { is_deposed: bool, matches: bool },
    Propose,
    Prepare,
    Commit(Timestamp),
    Finish(Timestamp),
    Failover,
}

impl World {
    fn timestamp(&mut self) -> Option<Timestamp> {
        self.time += 1;
        Some(self.time)
    }

    fn is_new_at(&self, time: Timestamp) -> bool {
        self.is_committed && self.proposal <= Some(time)
    }
}

impl Shortcut {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Whether the client is shown the new row or the old, if it is shown either.
    fn shown(&self, world: &World) -> Option<bool> {
        let ((is_new, lease), snapshot) = world.statement.answer.zip(world.statement.snapshot)?;
        (snapshot <= lease || !self.keeps(Rule::TheLeaseCoversTheSnapshot)).then_some(is_new)
    }

    /// What a leader answers, unless the statement must then do without its shortcut.
    fn visit(&self, leader: &mut Leader, statement: Statement, matches: bool) -> Option<bool> {
        let guess = statement.guess?;
        leader.floor = leader.floor.max(guess);
        if self.kind == Kind::Refresh && self.keeps(Rule::ChecksRaiseTheFloor) {
            leader.floor = leader.floor.max(statement.snapshot?);
        }
        let is_new = match leader.row {
            Row::Prepared if self.keeps(Rule::PreparedRowsAreInDoubt) => return None,
            Row::New(at) if at > guess && self.kind != Kind::LoneRead => {
                // A refresh has shown the row as it was at the guess.
                return (!self.keeps(Rule::NewerRowsConflict))
                    .then_some(self.kind != Kind::Refresh);
            }
            row => matches!(row, Row::New(_)),
        };
        if self.kind == Kind::FirstWrite {
            if !matches && self.keeps(Rule::PassedRowsAreReadAgain) {
                return None;
            }
            if matches && leader.row == Row::Old {
                leader.row = Row::LockedByTheStatement;
            }
        }
        Some(is_new)
    }
}

impl Model for Shortcut {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let (statement, leader) = (world.statement, world.leader);
        match (statement.guess, statement.must_see) {
            (None, _) => steps.push(Step::Guess),
            (_, None) => steps.push(Step::Begin),
            _ => {
                steps.extend(statement.snapshot.is_none().then_some(Step::TakeSnapshot));
                for (is_deposed, matches) in [false, true]
                    .into_iter()
                    .flat_map(|it| [(it, false), (it, true)])
                {
                    let visit = Step::Visit {
                        is_deposed,
                        matches,
                    };
                    steps.extend(statement.answer.is_none().then_some(visit));
                }
            }
        }
        match (leader.row, world.proposal) {
            (Row::Old, _) => steps.push(Step::Prepare),
            (Row::Prepared, Some(at)) if world.is_committed => steps.push(Step::Finish(at)),
            (Row::Prepared, Some(at)) if at > leader.told => steps.push(Step::Commit(at)),
            _ => {}
        }
        let is_too_low = leader.row == Row::Prepared && world.proposal <= Some(leader.told);
        steps.extend((world.proposal.is_none() || is_too_low).then_some(Step::Propose));
        steps.extend(world.deposed.is_none().then_some(Step::Failover));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        match step {
            Step::Guess => world.statement.guess = world.timestamp(),
            Step::Begin => world.statement.must_see = Some(world.is_committed),
            Step::TakeSnapshot => world.statement.snapshot = world.timestamp(),
            Step::Visit {
                is_deposed,
                matches,
            } => {
                // The present leader can always extend its lease.
                let (leader, lease) = match (is_deposed, &mut world.deposed) {
                    (true, deposed) => deposed.as_mut().map(|(leader, lease)| (leader, *lease))?,
                    (false, _) => (&mut world.leader, world.time + LEASE),
                };
                let is_new = self.visit(leader, world.statement, matches)?;
                world.statement.answer = Some((is_new, lease));
            }
            Step::Propose => world.proposal = world.timestamp(),
            Step::Prepare => {
                (world.leader.row, world.leader.told) = (Row::Prepared, world.leader.floor)
            }
            Step::Commit(_) => world.is_committed = true,
            Step::Finish(at) => world.leader.row = Row::New(at),
            Step::Failover => {
                let lease = world.time + LEASE;
                world.deposed = Some((world.leader, lease));
                world.leader.floor = lease;
                if world.leader.row == Row::LockedByTheStatement {
                    world.leader.row = Row::Old;
                }
            }
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FRESH, |model: &Self, world: &World| {
                model.shown(world) != Some(false) || world.statement.must_see == Some(false)
            }),
            Property::always(AT_SNAPSHOT, |model: &Self, world: &World| {
                let shown = model.shown(world).zip(world.statement.snapshot);
                model.kind == Kind::LoneRead
                    || shown.is_none_or(|(is_new, snapshot)| is_new == world.is_new_at(snapshot))
            }),
            Property::sometimes(
                "a deposed leader's answer is shown",
                |model: &Self, world: &World| {
                    let leases = (world.statement.answer).zip(world.deposed);
                    model.shown(world).is_some() && leases.is_some_and(|(it, old)| it.1 == old.1)
                },
            ),
        ]
    }
}
