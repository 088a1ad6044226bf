//! A reader, which may be answered by a shard's leader or by the one that was deposed.

use crate::shard::{Hold, Shard};
use crate::{BOTH, Outcome, Protocol, Row, Rule, Timestamp, World};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Reader {
    pub snapshot: Option<Timestamp>,
    /// What a shard has answered, and the homes have added to that.
    row: Option<Row>,
    /// For each writer whose home has yet to be asked, the hold that was met.
    doubts: [Hold; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Begin,
    Read(usize, Leader),
    Ask(usize, Leader),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Leader {
    Present,
    Deposed,
}

impl Reader {
    pub fn has_read(&self) -> bool {
        self.row.is_some()
    }

    /// What its client is told, once nothing is in doubt.
    pub fn answer(&self) -> Option<Row> {
        self.row.filter(|_| self.doubts == [Hold::Free; 2])
    }
}

impl Protocol {
    pub(crate) fn reader_steps(&self, world: &World, mut offer: impl FnMut(Step)) {
        let reader = &world.reader;
        if reader.snapshot.is_none() {
            return offer(Step::Begin);
        }
        let present = BOTH.map(|number| (number, &world.shards[number], Leader::Present));
        let deposed = world
            .deposed
            .iter()
            .map(|it| (it.number, &it.shard, Leader::Deposed));
        for (number, shard, leader) in present.into_iter().chain(deposed) {
            let must_wait = shard.deciding.is_some() && self.keeps(Rule::QuestionsWaitForDecisions);
            if reader.row.is_none() {
                offer(Step::Read(number, leader));
            } else if reader.doubts[number] != Hold::Free && !must_wait {
                offer(Step::Ask(number, leader));
            }
        }
    }

    /// The present leader can always extend its lease. The deposed one cannot.
    pub(crate) fn may_turn_to_deposed(&self, world: &World) -> bool {
        let snapshot = world.reader.snapshot.unwrap_or(world.time + 1);
        let is_leased = world
            .deposed
            .as_ref()
            .is_some_and(|it| snapshot <= it.lease);
        world.reader.answer().is_none()
            && (is_leased || !self.keeps(Rule::AnswersStayWithinTheLease))
    }

    pub(crate) fn take_reader_step(&self, world: &mut World, step: Step) {
        let snapshot = world.reader.snapshot.unwrap_or_default();
        match step {
            Step::Begin => world.reader.snapshot = Some(world.timestamp()),
            Step::Read(number, leader) => {
                let shard = leader.of(world, number);
                let (mut row, holds) = (shard.row_at(snapshot), shard.holds);
                for writer in BOTH {
                    let may_pass = world.writers[writer].start > snapshot
                        || !self.keeps(Rule::ReadersAskAboutPreparedRows);
                    match holds[writer] {
                        Hold::Unfolded { at, .. } if at <= snapshot => row[writer] += 1,
                        Hold::Prepared(_) if !may_pass => {
                            world.reader.doubts[writer] = holds[writer]
                        }
                        _ => {}
                    }
                }
                world.reader.row = Some(row);
            }
            Step::Ask(writer, leader) => {
                let home = leader.of(world, writer);
                if home.is_forgotten && self.keeps(Rule::ForgottenProvesNothing) {
                    // It reads again. A deposed leader would only give it the same doubt again.
                    (world.reader.row, world.reader.doubts) = Default::default();
                    world.deposed = None;
                    return;
                }
                if home.decision.is_none() && self.keeps(Rule::HomesNoteSnapshots) {
                    home.note = home.note.max(snapshot);
                }
                let known = home.decision.filter(|_| !home.is_forgotten);
                let is_seen = matches!(known, Some(Outcome::Committed(at)) if at <= snapshot);
                let doubt = std::mem::take(&mut world.reader.doubts[writer]);
                match (doubt, &mut world.reader.row) {
                    (Hold::Prepared(Some(new)), Some(row)) if is_seen => *row = new,
                    (Hold::Prepared(None), Some(row)) if is_seen => row[writer] += 1,
                    _ => {}
                }
            }
        }
    }
}

impl Leader {
    fn of(self, world: &mut World, number: usize) -> &mut Shard {
        match (self, &mut world.deposed) {
            (Self::Deposed, Some(deposed)) => &mut deposed.shard,
            _ => &mut world.shards[number],
        }
    }
}
