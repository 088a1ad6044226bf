//! Two idle shards, the *donors*, give their slots to a new one. See journal/merges.md.
//!
//! Each donor has one row, and one transfer writes both. A donor *cedes* by an entry in its own log, and
//! the new shard's log decides whether it takes up both or neither. Meanwhile leaders change, the
//! transfer's router hears late, a feed follows both rows, and one group may go back to a last copy.
//! The copying of rows is as in a [`split`](crate::split), and is left out.

#[cfg(test)]
mod tests;

use stateright::{Model, Property};

pub const WHOLE: &str = "a committed transfer has both its rows";
pub const ONE_HOLDER: &str = "no two shards serve one row";
pub const NO_ORPHAN: &str = "some shard has each row";
pub const STABLE_READS: &str = "no commit falls within what a donor's old leader may still serve";
pub const FED_ONCE: &str = "the feed gives each change once";

const DONORS: [usize; 2] = [0, 1];
const MERGED: usize = 2;
const MAX_TIME: u8 = 2;

#[derive(Clone, Copy)]
pub struct Merge {
    pub without: Option<Rule>,
}

/// A rule that can be left out, to show that it is needed and that the checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    NothingIsPreparedAtTheCut,
    AWiderRouteFailsItsTransaction,
    BothLeasesAreWaitedOut,
    ADonorThatHasCededResolvesNothing,
    CursorsStayWithTheirSlots,
    OnlyTheNewShardCallsOff,
    CessionsAreOnTheOraclesRecord,
    DonorsStayUntilEveryCopyHasTheRows,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Title {
    #[default]
    Empty,
    Serving,
    Ceded,
    /// It has logged that it will never serve.
    CalledOff,
    Discarded,
}

/// Each array has a place for each row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Shard {
    title: Title,
    /// In its leader's memory.
    is_locked: [bool; 2],
    is_prepared: [bool; 2],
    version: [Option<u8>; 2],
    lease: u8,
    resolved: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    time: u8,
    shards: [Shard; 3],
    /// Whether the oracle knows how far each donor's log must reach.
    is_recorded: [bool; 2],
    is_on_every_copy: bool,
    has_recovered: bool,
    routes_to_merged: bool,
    is_written: [bool; 2],
    /// How many writes the coordinator has made by the route that begins at each row.
    progress: [usize; 2],
    is_acknowledged: [bool; 2],
    commit: Option<u8>,
    cursors: [u8; 2],
    times_fed: [u8; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Tick,
    LearnOfMerge,
    /// These name a row.
    Write(usize),
    Prepare(usize),
    Commit,
    /// These name a shard.
    Finish(usize),
    Elect(usize),
    Read(usize),
    Resolve(usize),
    Feed(usize),
    Cede(usize),
    Record(usize),
    TakeBack(usize),
    Discard(usize),
    Recover(usize),
    TakeUp,
    CallOff,
    ReachEveryCopy,
}

fn rows_of(shard: usize) -> &'static [usize] {
    match shard {
        MERGED => &DONORS,
        donor => &DONORS[donor..=donor],
    }
}

fn only_if(holds: bool) -> Option<()> {
    holds.then_some(())
}

impl Merge {
    fn drops(&self, rule: Rule) -> bool {
        self.without == Some(rule)
    }

    /// The shard that takes a request for `row`, if it has all the locks that the coordinator counts on.
    fn route(&self, world: &World, row: usize) -> Option<usize> {
        let number = if world.routes_to_merged { MERGED } else { row };
        let (shard, first) = (&world.shards[number], rows_of(number)[0]);
        let covers_another = number == MERGED && world.progress[1] > 0;
        only_if(!covers_another || self.drops(Rule::AWiderRouteFailsItsTransaction))?;
        let locks = shard.is_locked.iter().filter(|it| **it).count();
        (shard.title == Title::Serving && locks == world.progress[first]).then_some(number)
    }

    fn transact(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Write(row) if !world.is_written[row] => {
                let shard = self.route(world, row)?;
                (world.is_written[row], world.shards[shard].is_locked[row]) = (true, true);
                world.progress[rows_of(shard)[0]] += 1;
            }
            Step::Prepare(row) if world.is_written == [true; 2] && world.commit.is_none() => {
                let number = self.route(world, row)?;
                let shard = &mut world.shards[number];
                only_if(world.time >= shard.lease)?;
                shard.is_prepared = shard.is_locked;
                (rows_of(number).iter()).for_each(|&it| world.is_acknowledged[it] = true);
            }
            Step::Commit if world.is_acknowledged == [true; 2] && world.commit.is_none() => {
                world.time += 1;
                world.commit = Some(world.time);
            }
            Step::Finish(number) if world.shards[number].title == Title::Serving => {
                let shard = &mut world.shards[number];
                for row in DONORS {
                    if std::mem::take(&mut shard.is_prepared[row]) {
                        shard.version[row] = Some(world.commit?);
                    }
                }
            }
            _ => return None,
        }
        Some(())
    }

    fn feed(&self, world: &mut World, number: usize) {
        let shard = world.shards[number];
        if number == MERGED && self.drops(Rule::CursorsStayWithTheirSlots) {
            world.cursors[1] = world.cursors[0];
        }
        for &row in rows_of(number) {
            let is_due = |it| world.cursors[row] < it && it <= shard.resolved;
            world.times_fed[row] += u8::from(shard.version[row].is_some_and(is_due));
            world.cursors[row] = world.cursors[row].max(shard.resolved);
        }
    }

    fn merge(&self, world: &mut World, step: Step) -> Option<()> {
        let [lower, upper, merged] = world.shards;
        let has_ceded = [lower, upper].map(|it| it.title == Title::Ceded);
        match step {
            Step::Cede(donor) if merged.title == Title::Empty => {
                let shard = &mut world.shards[donor];
                only_if(!shard.is_prepared[donor] || self.drops(Rule::NothingIsPreparedAtTheCut))?;
                only_if(shard.title == Title::Serving)?;
                (shard.title, shard.is_locked) = (Title::Ceded, [false; 2]);
            }
            Step::Record(donor) if has_ceded[donor] => world.is_recorded[donor] = true,
            Step::TakeUp if merged.title == Title::Empty && has_ceded == [true; 2] => {
                only_if(
                    world.is_recorded == [true; 2]
                        || self.drops(Rule::CessionsAreOnTheOraclesRecord),
                )?;
                let heeds_upper = !self.drops(Rule::BothLeasesAreWaitedOut);
                world.shards[MERGED] = Shard {
                    title: Title::Serving,
                    version: [lower.version[0], upper.version[1]],
                    lease: lower.lease.max(upper.lease * u8::from(heeds_upper)),
                    resolved: lower.resolved.min(upper.resolved),
                    ..merged
                };
            }
            Step::CallOff if merged.title == Title::Empty => {
                world.shards[MERGED].title = Title::CalledOff
            }
            Step::TakeBack(donor) if has_ceded[donor] => {
                only_if(
                    merged.title == Title::CalledOff || self.drops(Rule::OnlyTheNewShardCallsOff),
                )?;
                (world.shards[donor].title, world.is_recorded[donor]) = (Title::Serving, false);
            }
            Step::ReachEveryCopy if merged.title == Title::Serving => world.is_on_every_copy = true,
            Step::Discard(donor) if has_ceded[donor] && merged.title == Title::Serving => {
                only_if(
                    world.is_on_every_copy || self.drops(Rule::DonorsStayUntilEveryCopyHasTheRows),
                )?;
                world.shards[donor].title = Title::Discarded;
            }
            _ => return None,
        }
        Some(())
    }
}

impl World {
    /// A group goes on from a copy that missed its part in the merge. What one that missed prepared
    /// rows must do is the subject of [`recovery`](crate::recovery).
    fn recover(&mut self, number: usize) -> Option<()> {
        only_if(!std::mem::replace(&mut self.has_recovered, true))?;
        let shard = &mut self.shards[number];
        if number == MERGED {
            only_if(shard.title == Title::Serving && !self.is_on_every_copy)?;
            only_if(!self.routes_to_merged || self.is_acknowledged == [false; 2])?;
            *shard = Shard::default();
        } else if shard.title == Title::Ceded && !self.is_recorded[number] {
            shard.title = Title::Serving;
        }
        Some(())
    }

    /// The shard whose word on `row` counts.
    fn holder(&self, row: usize) -> Option<&Shard> {
        let mut shards = [MERGED, row].into_iter().map(|it| &self.shards[it]);
        shards.find(|it| matches!(it.title, Title::Serving | Title::Ceded))
    }

    fn knows_of_write(&self, row: usize, shard: &Shard) -> bool {
        self.commit.is_none() || shard.is_prepared[row] || shard.version[row] == self.commit
    }
}

impl Model for Merge {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::default();
        (DONORS.iter()).for_each(|&it| world.shards[it].title = Title::Serving);
        vec![world]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Tick, LearnOfMerge, Commit, TakeUp, CallOff, ReachEveryCopy]);
        for step in [Write, Prepare, Read, Cede, Record, TakeBack, Discard] {
            steps.extend(DONORS.map(step));
        }
        for step in [Finish, Elect, Resolve, Feed, Recover] {
            steps.extend((0..=MERGED).map(step));
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        let serves = |shard: usize| before.shards[shard].title == Title::Serving;
        let resolves = |shard: usize| {
            serves(shard)
                || before.shards[shard].title == Title::Ceded
                    && self.drops(Rule::ADonorThatHasCededResolvesNothing)
        };
        match step {
            Step::Tick if world.time < MAX_TIME => world.time += 1,
            Step::LearnOfMerge if serves(MERGED) => world.routes_to_merged = true,
            Step::Elect(shard) => world.shards[shard].is_locked = [false; 2],
            Step::Read(donor) if serves(donor) => world.shards[donor].lease = world.time + 1,
            Step::Resolve(shard)
                if resolves(shard) && world.shards[shard].is_prepared == [false; 2] =>
            {
                world.shards[shard].resolved = world.time;
            }
            Step::Feed(shard) if resolves(shard) => self.feed(&mut world, shard),
            Step::Recover(shard) => world.recover(shard)?,
            Step::Write(_) | Step::Prepare(_) | Step::Commit | Step::Finish(_) => {
                self.transact(&mut world, step)?
            }
            _ => self.merge(&mut world, step)?,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn each_row(holds: impl Fn(usize) -> bool) -> bool {
            DONORS.into_iter().all(holds)
        }
        vec![
            Property::always(WHOLE, |_, world: &World| {
                each_row(|row| {
                    world
                        .holder(row)
                        .is_none_or(|it| world.knows_of_write(row, it))
                })
            }),
            Property::always(ONE_HOLDER, |_, world: &World| {
                each_row(|row| {
                    [row, MERGED].map(|it| world.shards[it].title) != [Title::Serving; 2]
                })
            }),
            Property::always(NO_ORPHAN, |_, world: &World| {
                each_row(|row| world.holder(row).is_some())
            }),
            Property::always(STABLE_READS, |_, world: &World| {
                let donors = &world.shards;
                each_row(|row| {
                    world.knows_of_write(row, &donors[row])
                        || world.commit > Some(donors[row].lease)
                })
            }),
            Property::always(FED_ONCE, |_, world: &World| {
                let is_past = |row: usize| world.commit.is_some_and(|it| it <= world.cursors[row]);
                each_row(|row| world.times_fed[row] == u8::from(is_past(row)))
            }),
            Property::sometimes(
                "a transfer at the new shard is fed after a recovery",
                |_, world: &World| {
                    world.has_recovered && world.progress == [2, 0] && world.times_fed == [1, 1]
                },
            ),
        ]
    }
}
