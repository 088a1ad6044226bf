//! Three transactions pass one row between them, each letting go of it as early as it may.
//!
//! A writer lets go when its outcome arrives, before the store has its version. So does an adder,
//! unless its column is reservable, and then it takes no turn. A commit may take any timestamp above
//! those issued before its prepare, and news of it may come at any time. How readers learn of
//! outcomes, and what a new leader does, is [`commit`](crate::commit)'s business.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use stateright::{Model, Property};

pub const WHOLE: &str = "each snapshot shows the commits up to it, made one by one";
pub const NO_OVERDRAFT: &str = "no snapshot shows less than nothing";
pub const IN_ORDER: &str = "those who took the row as a lock commit in that order";
pub const MUTEX: &str = "whoever looks about under the lock sees all who commit before it";
pub const FOLDS_GO_ON: &str = "only a prepared addition holds up a fold";

const WRITERS: usize = 3;
const LAST_TIMESTAMP: u8 = 3;
const OPENING_BALANCE: i8 = 1;

#[derive(Clone, Copy)]
pub struct HotRow {
    pub without: Option<Rule>,
}

/// A rule that can be left out, to show that it is needed and that the checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    WritersSeeUnstoredVersions,
    ReadersSeeUnstoredVersions,
    ATurnLastsUntilTheOutcome,
    ALookWaitsForPredecessors,
    ALookKeepsTheRowToTheEnd,
    RunningDebitsCount,
    AFoldWaitsForThePrepared,
    AFoldPassesTheRunning,
    TheTimestampFollowsThePrepare,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Manner {
    /// It has the row to itself.
    Write,
    AddInTurn,
    AddBeside,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Unborn,
    Running,
    Prepared,
    /// The oracle has decided, and the shard has not heard.
    Decided,
    /// The shard knows that its addition has committed.
    Unfolded,
    Ended,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Writer {
    stage: Stage,
    amount: i8,
    has_turn: bool,
    /// The new row, if it has the row to itself.
    write: Option<i8>,
    /// The last timestamp that had been issued when it could first ask for its own.
    floor: u8,
    committed: Option<u8>,
    /// Whose commits it saw when it looked about.
    saw: Option<[bool; WRITERS]>,
    /// The additions that must be decided before this one is folded.
    behind: [bool; WRITERS],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    writers: [Writer; WRITERS],
    /// Timestamps and balances, in the order of the log.
    stored: Vec<(u8, i8)>,
    unstored: VecDeque<(u8, i8)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Begin(usize, Manner, i8),
    Look(usize),
    Prepare(usize),
    Decide(usize, Option<u8>),
    Finish(usize),
    Fold(usize),
    Store,
}

impl Writer {
    fn holds(&self) -> bool {
        !matches!(self.stage, Stage::Unborn | Stage::Ended)
    }

    fn is_in_doubt(&self) -> bool {
        matches!(self.stage, Stage::Prepared | Stage::Decided)
    }
}

impl World {
    fn holders(&self) -> impl Iterator<Item = &Writer> {
        self.writers.iter().filter(|it| it.holds())
    }

    fn last_timestamp(&self) -> u8 {
        let committed = self.writers.iter().filter_map(|it| it.committed);
        committed.max().unwrap_or(0)
    }

    /// The balance that the last version at or below `snapshot` has.
    fn version(&self, snapshot: u8, sees_unstored: bool) -> i8 {
        let unstored = self.unstored.iter().filter(|_| sees_unstored);
        let mut versions = self.stored.iter().chain(unstored);
        let version = versions.rfind(|(at, _)| *at <= snapshot);
        version.map_or(OPENING_BALANCE, |(_, balance)| *balance)
    }

    fn true_balance(&self, snapshot: u8) -> i8 {
        let is_seen = |it: &&Writer| it.committed.is_some_and(|at| at <= snapshot);
        let amounts = self.writers.iter().filter(is_seen).map(|it| it.amount);
        OPENING_BALANCE + amounts.sum::<i8>()
    }

    fn next_to_fold(&self) -> Option<usize> {
        let unfolded = (0..WRITERS).filter(|it| self.writers[*it].stage == Stage::Unfolded);
        unfolded.min_by_key(|it| self.writers[*it].committed)
    }

    fn may_fold(&self, writer: usize) -> bool {
        let mut others = self.writers.iter().zip(self.writers[writer].behind);
        !others.any(|(it, is_awaited)| is_awaited && it.holds() && it.stage != Stage::Unfolded)
    }
}

impl HotRow {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn newest(&self, world: &World) -> i8 {
        world.version(u8::MAX, self.keeps(Rule::WritersSeeUnstoredVersions))
    }

    fn read(&self, world: &World, snapshot: u8) -> i8 {
        let before = world.version(snapshot, self.keeps(Rule::ReadersSeeUnstoredVersions));
        let seen = (world.holders()).filter(|it| it.committed.is_some_and(|at| at <= snapshot));
        seen.fold(before, |row, it| it.write.unwrap_or(row + it.amount))
    }

    fn may_begin(&self, world: &World, manner: Manner, amount: i8) -> bool {
        let bars = |it: &Writer| {
            manner == Manner::Write
                || it.write.is_some()
                || (it.has_turn || manner == Manner::AddInTurn)
                    && (it.stage == Stage::Running || self.keeps(Rule::ATurnLastsUntilTheOutcome))
        };
        let counts =
            |it: &&Writer| it.stage != Stage::Running || self.keeps(Rule::RunningDebitsCount);
        let losses = world.holders().filter(counts).map(|it| it.amount.min(0));
        !world.holders().any(bars) && self.newest(world) + losses.sum::<i8>() + amount >= 0
    }

    fn steps_of(&self, world: &World, number: usize, steps: &mut Vec<Step>) {
        let writer = &world.writers[number];
        match writer.stage {
            Stage::Unborn if number > 0 && world.writers[number - 1].stage == Stage::Unborn => {}
            Stage::Unborn => {
                for manner in [Manner::Write, Manner::AddInTurn, Manner::AddBeside] {
                    let amounts = [-1, 2].into_iter();
                    let amounts = amounts.filter(|it| self.may_begin(world, manner, *it));
                    steps.extend(amounts.map(|amount| Step::Begin(number, manner, amount)));
                }
            }
            Stage::Running => {
                let is_alone = world.holders().count() == 1;
                if writer.saw.is_none()
                    && (is_alone || !self.keeps(Rule::ALookWaitsForPredecessors))
                {
                    steps.push(Step::Look(number));
                }
                steps.extend([Step::Prepare(number), Step::Finish(number)]);
            }
            Stage::Prepared => {
                let is_free = |at: &u8| world.writers.iter().all(|it| it.committed != Some(*at));
                let timestamps = (writer.floor + 1..=LAST_TIMESTAMP).filter(is_free);
                let outcomes = timestamps.map(Some).chain([None]);
                steps.extend(outcomes.map(|outcome| Step::Decide(number, outcome)));
            }
            Stage::Decided => steps.push(Step::Finish(number)),
            Stage::Unfolded | Stage::Ended => {}
        }
    }

    fn finish(&self, world: &mut World, number: usize) {
        let is_awaited = |it: Writer| match it.stage {
            Stage::Running => !self.keeps(Rule::AFoldPassesTheRunning),
            _ => it.is_in_doubt() && self.keeps(Rule::AFoldWaitsForThePrepared),
        };
        let behind = world.writers.map(is_awaited);
        let writer = &mut world.writers[number];
        writer.stage = Stage::Ended;
        let Some(at) = writer.committed else { return };
        match writer.write {
            Some(row) => world.unstored.push_back((at, row)),
            None => (writer.stage, writer.behind) = (Stage::Unfolded, behind),
        }
    }
}

impl Model for HotRow {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        (0..WRITERS).for_each(|number| self.steps_of(world, number, steps));
        let foldable = world.next_to_fold().filter(|it| world.may_fold(*it));
        steps.extend(foldable.map(Step::Fold));
        steps.extend(world.unstored.front().map(|_| Step::Store));
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let (mut world, newest) = (before.clone(), self.newest(before));
        match step {
            Step::Begin(number, manner, amount) => {
                world.writers[number] = Writer {
                    stage: Stage::Running,
                    amount,
                    has_turn: manner != Manner::AddBeside,
                    write: (manner == Manner::Write).then_some(newest + amount),
                    floor: before.last_timestamp(),
                    ..Writer::default()
                };
            }
            Step::Look(number) => {
                let writer = &mut world.writers[number];
                writer.saw = Some(before.writers.map(|it| it.committed.is_some()));
                if self.keeps(Rule::ALookKeepsTheRowToTheEnd) && before.holders().count() == 1 {
                    writer.write = writer.write.or(Some(newest + writer.amount));
                }
            }
            Step::Prepare(number) => {
                world.writers[number].stage = Stage::Prepared;
                if self.keeps(Rule::TheTimestampFollowsThePrepare) {
                    world.writers[number].floor = before.last_timestamp();
                }
            }
            Step::Decide(number, outcome) => {
                let writer = &mut world.writers[number];
                (writer.stage, writer.committed) = (Stage::Decided, outcome);
            }
            Step::Finish(number) => self.finish(&mut world, number),
            Step::Fold(number) => {
                let writer = &mut world.writers[number];
                writer.stage = Stage::Ended;
                (world.unstored).push_back((writer.committed?, newest + writer.amount));
            }
            Step::Store => world.stored.extend(world.unstored.pop_front()),
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(WHOLE, |model: &Self, world| {
                (0..=LAST_TIMESTAMP).all(|at| model.read(world, at) == world.true_balance(at))
            }),
            Property::always(NO_OVERDRAFT, |_, world: &World| {
                (0..=LAST_TIMESTAMP).all(|at| world.true_balance(at) >= 0)
            }),
            Property::always(IN_ORDER, |_, world: &World| {
                let in_turn = world.writers.iter().filter(|it| it.has_turn);
                in_turn.filter_map(|it| it.committed).is_sorted()
            }),
            Property::always(MUTEX, |_, world: &World| {
                world.writers.iter().all(|it| match (it.saw, it.committed) {
                    (Some(saw), Some(own)) => {
                        let is_earlier = |other: Writer| other.committed.is_some_and(|at| at < own);
                        saw == world.writers.map(is_earlier)
                    }
                    _ => true,
                })
            }),
            Property::always(FOLDS_GO_ON, |_, world: &World| {
                world.holders().any(Writer::is_in_doubt)
                    || world.next_to_fold().is_none_or(|it| world.may_fold(it))
            }),
        ]
    }
}
