//! The commit and read protocol, small enough for every interleaving to be tried.
//!
//! Two writers each add one to two rows, which are on two shards. One reader takes a snapshot and
//! reads either row. Any coordinator may stop for good at any point, and a shard may take any
//! coordinator for dead. One shard may change its leader, and the old one, not knowing, goes on
//! answering readers under its lease. A home may forget a decision that is finished everywhere.
//!
//! A read is compared with the homes' decisions, then and ever after. If each read is right by
//! that one standard then any set of reads is whole, so one read is enough.
//!
//! [`refresh`] is a model of its own, of a snapshot that moves.
//! [`hot_row`] is a model of its own, of how a row passes between writers and adders.
//! [`split`] is a model of its own, of how a row passes from one shard to another.
//!
//! Raft and the oracle are taken on trust: logging is one step, and timestamps are a counter. This
//! crate shares no code with the database, so a change to the protocol must be made here too.
//! [`members`] is a model of its own, of the part of Raft that is ours.

mod checks;
pub mod commit;
#[cfg(test)]
mod decision_tests;
pub mod hot_row;
pub mod members;
mod reader;
pub mod refresh;
pub mod row;
pub mod search;
mod shard;
pub mod split;
pub mod standby;
#[cfg(test)]
mod tests;
mod writer;

use stateright::{Model, Property};

use reader::Reader;
use shard::Shard;
use writer::Writer;

type Timestamp = u8;
/// How many times each writer has added to a row.
type Row = [u8; 2];
/// The numbers of the writers, and of the shards. Each writer's home has its own number.
const BOTH: [usize; 2] = [0, 1];

#[derive(Clone, Copy)]
pub struct Protocol {
    pub footings: [Footing; 2],
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Footing {
    /// It locks each row for itself, and replaces the version of its snapshot.
    Snapshot,
    /// It adds to the newest version, beside any other blind writer.
    Blind,
}

/// A rule that can be left out, to show that it is needed and that the checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    ReadersAskAboutPreparedRows,
    HomesNoteSnapshots,
    QuestionsWaitForDecisions,
    FirstDecisionStands,
    CleanUpAsksTheHome,
    UnknownIsNotAborted,
    NewerVersionsConflict,
    PreparesNeedTheirLocks,
    AnswersStayWithinTheLease,
    PreparesOutlastEarlierLeases,
    DecisionsOutlastEarlierLeases,
    EarlierLeasesAreAFloor,
    FoldsWaitForEarlierArrivals,
    BlindWritersArriveOnce,
    DecisionsOutliveTheirRows,
    ForgottenProvesNothing,
    TimestampsFollowThePrepares,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    Committed(Timestamp),
    Aborted,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    /// The last timestamp that the oracle issued.
    time: Timestamp,
    writers: [Writer; 2],
    shards: [Shard; 2],
    reader: Reader,
    has_failed_over: bool,
    /// Kept only while the reader might still turn to it.
    deposed: Option<Deposed>,
}

/// A leader as it was when it was replaced.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Deposed {
    number: usize,
    lease: Timestamp,
    shard: Shard,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The coordinator of this writer does something.
    Writer(usize, writer::Step),
    /// The leader of this shard does something of its own accord.
    Shard(usize, shard::Step),
    Reader(reader::Step),
    Failover(usize),
}

impl World {
    fn timestamp(&mut self) -> Timestamp {
        self.time += 1;
        self.time
    }

    /// Drops what no step will read again, so that states that are alike are equal.
    fn tidy(&mut self) {
        for (number, shard) in self.shards.iter_mut().enumerate() {
            if !self.writers[number].may_meet_note() {
                shard.note = 0;
            }
        }
        // It answers only the reader, who takes a row once.
        if let Some(Deposed { shard, .. }) = &mut self.deposed {
            (shard.note, shard.earlier_lease) = (0, None);
            if self.reader.has_read() {
                (shard.versions, shard.holds) = Default::default();
            }
        }
    }

    /// The truth, whether or not the home still knows it.
    fn decision(&self, writer: usize) -> Option<Outcome> {
        self.shards[writer].decision
    }
}

impl Protocol {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_blind(&self, writer: usize) -> bool {
        self.footings[writer] == Footing::Blind
    }

    /// The steps that need no writer's coordinator, and no fault.
    fn unaided_steps(&self, world: &World, steps: &mut Vec<Step>) {
        for shard in BOTH {
            self.shard_steps(world, shard, |step| steps.push(Step::Shard(shard, step)));
        }
        self.reader_steps(world, |step| steps.push(Step::Reader(step)));
    }
}

impl Model for Protocol {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        for writer in BOTH {
            self.writer_steps(world, writer, |step| steps.push(Step::Writer(writer, step)));
        }
        self.unaided_steps(world, steps);
        if !world.has_failed_over {
            steps.extend(BOTH.map(Step::Failover));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        match step {
            Step::Writer(writer, step) => self.take_writer_step(&mut world, writer, step),
            Step::Shard(shard, step) => self.take_shard_step(&mut world, shard, step),
            Step::Reader(step) => self.take_reader_step(&mut world, step),
            Step::Failover(shard) => self.fail_over(&mut world, shard),
        }
        if !self.may_turn_to_deposed(&world) {
            world.deposed = None;
        }
        world.tidy();
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        checks::all()
    }
}
