//! One row changes hands in a split, over a network that loses, repeats and reorders everything.
//!
//! The source is written to throughout. Its leader may be replaced or give up an attempt at any
//! point, and the map may call the split off. Once the heir serves it is just a shard with a new
//! leader, which [`row`](crate::row) covers.

#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};

use stateright::{Model, Property};

pub const ONE_HOLDER: &str = "the heir serves only what is ceded, and has its last write";
pub const NO_ORPHAN: &str = "what is ceded has an heir that can take it up";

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
    TheSourceStopsForTheCut,
    ParcelsCountInOrder,
    AttemptsStartEmpty,
    OnlyLaterAttemptsReplace,
    CallingOffBindsTheSource,
    TheMapWaitsForTheSource,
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
    /// In the source's log.
    ceded: Option<Position>,
    is_called_off: bool,
    /// In its leader's memory.
    cession: Option<Cession>,
    /// Every parcel ever sent, with what it sets the row to, and every answer.
    parcels: BTreeSet<(Position, Option<Row>)>,
    answers: BTreeSet<Position>,
    heir: Heir,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Cession {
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
    /// The entry that cedes is on its way to the log.
    Proposed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Heir {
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
    /// The heir was too slow, so the source serves again.
    Resume,
    ProposeCede,
    LogCede,
    Receive(Position, Option<Row>),
    Inherit,
    CallOff,
    Discard,
}

impl Split {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn leader_steps(&self, cession: &Cession, world: &World, steps: &mut Vec<Step>) {
        let (attempt, parcels) = cession.handed;
        let is_idle = !cession.is_awaiting_answer;
        let may_send = is_idle && parcels < MAX_PARCELS;
        steps.push(Step::Drop);
        if !is_idle && world.answers.contains(&(attempt, parcels + 1)) {
            steps.push(Step::HearAnswer);
        }
        match cession.phase {
            Phase::Begun => steps.push(Step::ReadPage),
            Phase::Read(_) if may_send => {
                steps.push(Step::SendPage);
                if !self.keeps(Rule::APageGoesBeforeWaitingWrites) {
                    steps.push(Step::SendBacklog);
                }
            }
            Phase::Read(_) => {}
            Phase::Copied => steps.push(Step::Stop),
            Phase::Stopped if is_idle && cession.backlog.is_empty() => {
                steps.extend([Step::Resume, Step::ProposeCede]);
            }
            Phase::Stopped => steps.push(Step::Resume),
            Phase::Proposed => steps.push(Step::LogCede),
        }
        if may_send && matches!(cession.phase, Phase::Copied | Phase::Stopped) {
            steps.push(Step::SendBacklog);
        }
    }

    fn receive(&self, heir: Heir, from: Position, change: Option<Row>) -> Heir {
        let (attempt, parcels) = from;
        let row = match heir {
            Heir::Empty if parcels == 0 => None,
            Heir::Receiving(at, row) if at == from => row,
            Heir::Receiving(at, row)
                if at.0 == attempt && !self.keeps(Rule::ParcelsCountInOrder) =>
            {
                return Heir::Receiving(at, change.unwrap_or(row));
            }
            Heir::Receiving(at, row)
                if parcels == 0
                    && (attempt > at.0
                        || attempt < at.0 && !self.keeps(Rule::OnlyLaterAttemptsReplace)) =>
            {
                row.filter(|_| !self.keeps(Rule::AttemptsStartEmpty))
            }
            _ => return heir,
        };
        Heir::Receiving((attempt, parcels + 1), change.unwrap_or(row))
    }

    fn take_leader_step(&self, world: &mut World, step: Step) -> Option<()> {
        let cession = world.cession.as_mut()?;
        let mut send = |cession: &mut Cession, change| {
            cession.is_awaiting_answer = true;
            world.parcels.insert((cession.handed, change));
        };
        match (step, cession.phase) {
            (Step::ReadPage, _) => cession.phase = Phase::Read(world.row),
            (Step::SendPage, Phase::Read(row)) => {
                send(cession, row.map(Some));
                cession.phase = Phase::Copied;
            }
            (Step::SendBacklog, _) => {
                let change = cession.backlog.pop_front();
                send(cession, change);
            }
            (Step::HearAnswer, _) => {
                cession.is_awaiting_answer = false;
                cession.handed.1 += 1;
            }
            (Step::Stop, _) => cession.phase = Phase::Stopped,
            (Step::Resume, _) => cession.phase = Phase::Copied,
            (Step::ProposeCede, _) => cession.phase = Phase::Proposed,
            (Step::LogCede, _) => {
                let is_barred = world.is_called_off && self.keeps(Rule::CallingOffBindsTheSource);
                world.ceded = Some(cession.handed).filter(|_| !is_barred);
                world.cession = None;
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
        let phase = world.cession.as_ref().map(|cession| cession.phase);
        let is_stopped = matches!(phase, Some(Phase::Stopped | Phase::Proposed))
            && self.keeps(Rule::TheSourceStopsForTheCut);
        let is_held = world.ceded.is_none();
        if is_held && !is_stopped && world.writes < MAX_WRITES {
            steps.extend([Some(world.writes + 1), None].map(Step::Write));
        }
        match &world.cession {
            Some(cession) => self.leader_steps(cession, world, steps),
            None if is_held && world.attempts < MAX_ATTEMPTS => steps.push(Step::Begin),
            None => {}
        }
        let parcels = world.parcels.iter();
        steps.extend(parcels.map(|(from, change)| Step::Receive(*from, *change)));
        steps.extend([Step::Inherit, Step::CallOff]);
        if is_held && (world.is_called_off || !self.keeps(Rule::TheMapWaitsForTheSource)) {
            steps.push(Step::Discard);
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        match step {
            Step::Write(row) => {
                (world.row, world.writes) = (row, world.writes + 1);
                let is_noted = |_: &_| self.keeps(Rule::WritesFollowTheCopy);
                if let Some(cession) = world.cession.as_mut().filter(is_noted) {
                    cession.backlog.push_back(row);
                }
            }
            Step::Begin => {
                world.attempts += 1;
                world.cession = Some(Cession {
                    handed: (world.attempts, 0),
                    is_awaiting_answer: false,
                    phase: Phase::Begun,
                    backlog: VecDeque::new(),
                });
            }
            Step::Drop => world.cession = None,
            Step::Receive(from, change) => {
                world.heir = self.receive(world.heir, from, change);
                if let Heir::Receiving(at, _) = world.heir {
                    world.answers.insert(at);
                }
            }
            Step::Inherit => match world.heir {
                Heir::Receiving(at, row) if Some(at) == world.ceded => {
                    world.heir = Heir::Serving(row);
                }
                _ => return None,
            },
            Step::CallOff => world.is_called_off = true,
            Step::Discard => world.heir = Heir::Discarded,
            _ => self.take_leader_step(&mut world, step)?,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_HOLDER, |_, world: &World| match world.heir {
                Heir::Serving(row) => world.ceded.is_some() && row == world.row,
                _ => true,
            }),
            Property::always(NO_ORPHAN, |_, world: &World| match world.heir {
                Heir::Serving(_) => true,
                Heir::Receiving(at, _) => world.ceded.is_none_or(|handed| handed == at),
                Heir::Empty | Heir::Discarded => world.ceded.is_none(),
            }),
            Property::sometimes(
                "a second attempt hands on the last write",
                |_, world: &World| {
                    world.attempts == MAX_ATTEMPTS && world.heir == Heir::Serving(Some(MAX_WRITES))
                },
            ),
        ]
    }
}
