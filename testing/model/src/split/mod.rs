//! One row changes hands in a split, over a network that loses, repeats and reorders everything.
//!
//! The parent is written to throughout. Its leader may be replaced or give up an attempt at any
//! point, and the map may call the split off. Once the child serves it is just a shard with a new
//! leader, which [`row`](crate::row) covers.

#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};

use stateright::{Model, Property};

pub const ONE_HOLDER: &str = "the child serves only what is split off, and has its last write";
pub const NO_ORPHAN: &str = "what is split off has a child that can take it up";

const MAX_WRITES: u8 = 2;
const MAX_ATTEMPTS: u8 = 2;
/// Of each attempt: a page, each write, and one that is empty.
const MAX_PARCELS: u8 = MAX_WRITES + 2;

#[derive(Clone, Copy)]
pub struct Split {
    pub without: Option<Rule>,
}

/// A rule that can be left out, to show that it is needed and that the checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    WritesFollowTheCopy,
    APageGoesBeforeWaitingWrites,
    TheParentStopsForTheCut,
    ParcelsCountInOrder,
    AttemptsStartEmpty,
    OnlyLaterAttemptsReplace,
    CallingOffBindsTheParent,
    TheMapWaitsForTheParent,
}

/// The number of its last write. `None` if it is deleted, and its tombstone reclaimed.
type Row = Option<u8>;
/// An attempt, and how many of its parcels come before.
type Position = (u8, u8);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    row: Row,
    writes: u8,
    attempts: u8,
    /// In the parent's log.
    split_off: Option<Position>,
    is_called_off: bool,
    /// In its leader's memory.
    split_attempt: Option<SplitAttempt>,
    /// Every parcel ever sent, with what it sets the row to, and every answer.
    parcels: BTreeSet<(Position, Option<Row>)>,
    answers: BTreeSet<Position>,
    child: Child,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct SplitAttempt {
    handed: Position,
    is_awaiting_answer: bool,
    phase: Phase,
    backlog: VecDeque<Row>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Begun,
    Read(Row),
    Copied,
    Stopped,
    /// The entry that splits is on its way to the log.
    Proposed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Child {
    #[default]
    Empty,
    Receiving(Position, Row),
    Serving(Row),
    Discarded,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Write(Row),
    Begin,
    /// The leader is replaced or gives up. What it has proposed and not yet logged never will be.
    Drop,
    ReadPage,
    SendPage,
    SendBacklog,
    HearAnswer,
    Stop,
    /// The child was too slow, so the parent serves again.
    Resume,
    ProposeSplit,
    LogSplit,
    Receive(Position, Option<Row>),
    Inherit,
    CallOff,
    Discard,
}

impl Split {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn leader_steps(&self, split_attempt: &SplitAttempt, world: &World, steps: &mut Vec<Step>) {
        let (attempt, parcels) = split_attempt.handed;
        let is_idle = !split_attempt.is_awaiting_answer;
        let may_send = is_idle && parcels < MAX_PARCELS;
        steps.push(Step::Drop);
        if !is_idle && world.answers.contains(&(attempt, parcels + 1)) {
            steps.push(Step::HearAnswer);
        }
        match split_attempt.phase {
            Phase::Begun => steps.push(Step::ReadPage),
            Phase::Read(_) if may_send => {
                steps.push(Step::SendPage);
                if !self.keeps(Rule::APageGoesBeforeWaitingWrites) {
                    steps.push(Step::SendBacklog);
                }
            }
            Phase::Read(_) => {}
            Phase::Copied => steps.push(Step::Stop),
            Phase::Stopped if is_idle && split_attempt.backlog.is_empty() => {
                steps.extend([Step::Resume, Step::ProposeSplit]);
            }
            Phase::Stopped => steps.push(Step::Resume),
            Phase::Proposed => steps.push(Step::LogSplit),
        }
        if may_send && matches!(split_attempt.phase, Phase::Copied | Phase::Stopped) {
            steps.push(Step::SendBacklog);
        }
    }

    fn receive(&self, child: Child, from: Position, change: Option<Row>) -> Child {
        let (attempt, parcels) = from;
        let row = match child {
            Child::Empty if parcels == 0 => None,
            Child::Receiving(at, row) if at == from => row,
            Child::Receiving(at, row)
                if at.0 == attempt && !self.keeps(Rule::ParcelsCountInOrder) =>
            {
                return Child::Receiving(at, change.unwrap_or(row));
            }
            Child::Receiving(at, row)
                if parcels == 0
                    && (attempt > at.0
                        || attempt < at.0 && !self.keeps(Rule::OnlyLaterAttemptsReplace)) =>
            {
                row.filter(|_| !self.keeps(Rule::AttemptsStartEmpty))
            }
            _ => return child,
        };
        Child::Receiving((attempt, parcels + 1), change.unwrap_or(row))
    }

    fn take_leader_step(&self, world: &mut World, step: Step) -> Option<()> {
        let split_attempt = world.split_attempt.as_mut()?;
        let mut send = |split_attempt: &mut SplitAttempt, change| {
            split_attempt.is_awaiting_answer = true;
            world.parcels.insert((split_attempt.handed, change));
        };
        match (step, split_attempt.phase) {
            (Step::ReadPage, _) => split_attempt.phase = Phase::Read(world.row),
            (Step::SendPage, Phase::Read(row)) => {
                send(split_attempt, row.map(Some));
                split_attempt.phase = Phase::Copied;
            }
            (Step::SendBacklog, _) => {
                let change = split_attempt.backlog.pop_front();
                send(split_attempt, change);
            }
            (Step::HearAnswer, _) => {
                split_attempt.is_awaiting_answer = false;
                split_attempt.handed.1 += 1;
            }
            (Step::Stop, _) => split_attempt.phase = Phase::Stopped,
            (Step::Resume, _) => split_attempt.phase = Phase::Copied,
            (Step::ProposeSplit, _) => split_attempt.phase = Phase::Proposed,
            (Step::LogSplit, _) => {
                let is_barred = world.is_called_off && self.keeps(Rule::CallingOffBindsTheParent);
                world.split_off = Some(split_attempt.handed).filter(|_| !is_barred);
                world.split_attempt = None;
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for Split {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let row = Some(0);
        vec![World {
            row,
            ..World::default()
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let phase = world
            .split_attempt
            .as_ref()
            .map(|split_attempt| split_attempt.phase);
        let is_stopped = matches!(phase, Some(Phase::Stopped | Phase::Proposed))
            && self.keeps(Rule::TheParentStopsForTheCut);
        let is_held = world.split_off.is_none();
        if is_held && !is_stopped && world.writes < MAX_WRITES {
            steps.extend([Some(world.writes + 1), None].map(Step::Write));
        }
        match &world.split_attempt {
            Some(split_attempt) => self.leader_steps(split_attempt, world, steps),
            None if is_held && world.attempts < MAX_ATTEMPTS => steps.push(Step::Begin),
            None => {}
        }
        let parcels = world.parcels.iter();
        steps.extend(parcels.map(|(from, change)| Step::Receive(*from, *change)));
        steps.extend([Step::Inherit, Step::CallOff]);
        if is_held && (world.is_called_off || !self.keeps(Rule::TheMapWaitsForTheParent)) {
            steps.push(Step::Discard);
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        match step {
            Step::Write(row) => {
                (world.row, world.writes) = (row, world.writes + 1);
                let is_noted = |_: &_| self.keeps(Rule::WritesFollowTheCopy);
                if let Some(split_attempt) = world.split_attempt.as_mut().filter(is_noted) {
                    split_attempt.backlog.push_back(row);
                }
            }
            Step::Begin => {
                world.attempts += 1;
                world.split_attempt = Some(SplitAttempt {
                    handed: (world.attempts, 0),
                    is_awaiting_answer: false,
                    phase: Phase::Begun,
                    backlog: VecDeque::new(),
                });
            }
            Step::Drop => world.split_attempt = None,
            Step::Receive(from, change) => {
                world.child = self.receive(world.child, from, change);
                if let Child::Receiving(at, _) = world.child {
                    world.answers.insert(at);
                }
            }
            Step::Inherit => match world.child {
                Child::Receiving(at, row) if Some(at) == world.split_off => {
                    world.child = Child::Serving(row);
                }
                _ => return None,
            },
            Step::CallOff => world.is_called_off = true,
            Step::Discard => world.child = Child::Discarded,
            _ => self.take_leader_step(&mut world, step)?,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_HOLDER, |_, world: &World| match world.child {
                Child::Serving(row) => world.split_off.is_some() && row == world.row,
                _ => true,
            }),
            Property::always(NO_ORPHAN, |_, world: &World| match world.child {
                Child::Serving(_) => true,
                Child::Receiving(at, _) => world.split_off.is_none_or(|handed| handed == at),
                Child::Empty | Child::Discarded => world.split_off.is_none(),
            }),
            Property::sometimes(
                "a second attempt hands on the last write",
                |_, world: &World| {
                    world.attempts == MAX_ATTEMPTS
                        && world.child == Child::Serving(Some(MAX_WRITES))
                },
            ),
        ]
    }
}
