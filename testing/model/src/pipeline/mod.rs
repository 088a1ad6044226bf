//! A connection commits several of its client's pipelined transactions together, as a *group*.
//!
//! A group is one transaction to the shards and the oracle, so [`commit`](crate::commit) covers its
//! atomicity. This model covers what the client is told, and who may wait for whom. The connection
//! picks any size of group. A group may be refused, and may lose sight of the oracle once it has
//! asked to commit. One rival wants the same two rows.
//!
//! [`feed`] covers what a change feed shows of a group.

pub mod feed;
#[cfg(test)]
mod tests;

use std::ops::Range;

use stateright::{Model, Property};

pub const AS_TOLD: &str = "each transaction takes effect as its client is told, once, and in order";
pub const NO_DEADLOCK: &str = "transactions of one row each are in no deadlock";

const ROWS: usize = 2;

#[derive(Clone, Copy, Debug)]
pub struct Pipeline {
    pub requests: [Request; 3],
    /// Otherwise an error skips all that follows it.
    pub syncs_after_each: bool,
    pub rival: Rival,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    Write(usize),
    /// A write that breaks a constraint.
    Doomed,
    Read,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rival {
    /// It queues for any row.
    Ordinary,
    OlderGroup,
    YoungerGroup,
}

/// A rule that can be left out, to show that it is needed and that the checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    AnswersAwaitTheDecision,
    ReadsAwaitTheDecision,
    OnlyALoneTransactionFails,
    AnUnknownOutcomeEndsTheConnection,
    AnUnknownOutcomeIsNotRetried,
    AGroupNeverQueues,
    OnlyTheYoungerGroupWaits,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    answers: Vec<Answer>,
    is_closed: bool,
    /// The requests that are being committed, and whether the oracle has been asked.
    group: Option<(Range<usize>, bool)>,
    /// Groups that asked to commit and were given up. The oracle may yet commit them.
    strays: Vec<Range<usize>>,
    /// What a read saw ahead of its turn.
    early_read: Option<Vec<usize>>,
    /// The requests that have committed, in order.
    effects: Vec<usize>,
    holders: [Option<Party>; ROWS],
    has_rival_ended: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Answer {
    Done,
    Saw(Vec<usize>),
    Failed,
    Unknown,
    Skipped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Party {
    Group,
    Rival,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Gather(usize),
    Lock(Party, usize),
    Refuse,
    Ask,
    Commit,
    LoseTheOracle,
    CommitAStray,
    Read,
    EndRival,
}

impl World {
    fn release(&mut self, party: Party) {
        for holder in &mut self.holders {
            holder.take_if(|it| *it == party);
        }
    }

    fn end_group(&mut self) -> Option<(Range<usize>, bool)> {
        self.release(Party::Group);
        self.group.take()
    }

    fn is_as_told(&self, requests: &[Request]) -> bool {
        let is_done = |place: &usize| self.answers.get(*place) == Some(&Answer::Done);
        let holds = |(place, answer): (usize, &Answer)| {
            let times = self.effects.iter().filter(|it| **it == place).count();
            match answer {
                Answer::Done => times == 1,
                Answer::Unknown => times <= 1,
                Answer::Skipped => times == 0,
                Answer::Failed => times == 0 && requests[place] == Request::Doomed,
                Answer::Saw(seen) => (0..place).filter(is_done).all(|it| seen.contains(&it)),
            }
        };
        self.answers.iter().enumerate().all(holds)
            && self.effects.iter().copied().filter(is_done).is_sorted()
    }
}

impl Pipeline {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn wants(&self, world: &World, party: Party, row: usize) -> bool {
        let is_needed = match (party, &world.group) {
            (Party::Rival, _) => !world.has_rival_ended,
            (Party::Group, Some((group, _))) => {
                self.requests[group.clone()].contains(&Request::Write(row))
            }
            (Party::Group, None) => false,
        };
        is_needed && world.holders[row] != Some(party)
    }

    /// Whether `party` waits for a row that the other holds. If not, it is refused.
    fn is_waiting(&self, world: &World, party: Party) -> bool {
        let may_wait = match (party, self.rival) {
            (Party::Group, Rival::Ordinary) => !self.keeps(Rule::AGroupNeverQueues),
            (Party::Group, Rival::YoungerGroup) | (Party::Rival, Rival::OlderGroup) => {
                !self.keeps(Rule::OnlyTheYoungerGroupWaits)
            }
            _ => true,
        };
        let is_kept_from = |row| self.wants(world, party, row) && world.holders[row].is_some();
        may_wait && (0..ROWS).any(is_kept_from)
    }

    fn report(&self, world: &mut World, error: Answer) {
        world.answers.push(error);
        if !self.syncs_after_each {
            world.answers.resize(self.requests.len(), Answer::Skipped);
        }
    }

    fn gather(&self, world: &mut World, count: usize) -> Option<()> {
        let group = world.answers.len()..world.answers.len() + count;
        let has_read = self.requests.get(group.clone())?.contains(&Request::Read);
        (world.group.is_none() && !has_read).then(|| world.group = Some((group, false)))
    }

    fn ask(&self, world: &mut World) -> Option<()> {
        let is_short = (0..ROWS).any(|row| self.wants(world, Party::Group, row));
        let (group, has_asked) = world.group.as_mut()?;
        *has_asked = !is_short && !self.requests[group.clone()].contains(&Request::Doomed);
        if *has_asked && !self.keeps(Rule::AnswersAwaitTheDecision) {
            world.answers.resize(group.end, Answer::Done);
        }
        Some(())
    }

    /// A shard refuses the group, or has had the oracle abort it.
    fn refuse(&self, world: &mut World) -> Option<()> {
        let (group, _) = world.end_group()?;
        let is_alone = group.len() == 1 || !self.keeps(Rule::OnlyALoneTransactionFails);
        if is_alone && self.requests[group].contains(&Request::Doomed) {
            self.report(world, Answer::Failed);
        }
        Some(())
    }

    fn lose_the_oracle(&self, world: &mut World) -> Option<()> {
        let (group, _) = world.end_group().filter(|(_, has_asked)| *has_asked)?;
        let is_alone = group.len() == 1 || !self.keeps(Rule::AnUnknownOutcomeEndsTheConnection);
        world.strays.push(group);
        match is_alone {
            _ if !self.keeps(Rule::AnUnknownOutcomeIsNotRetried) && world.strays.len() == 1 => {}
            true => self.report(world, Answer::Unknown),
            false => world.is_closed = true,
        }
        Some(())
    }

    fn read(&self, world: &mut World) -> Option<()> {
        let next = (world.group.as_ref()).map_or(world.answers.len(), |(group, _)| group.end);
        (self.requests.get(next) == Some(&Request::Read)).then_some(())?;
        let seen = world.early_read.take().unwrap_or(world.effects.clone());
        match world.group {
            None => world.answers.push(Answer::Saw(seen)),
            Some(_) if self.keeps(Rule::ReadsAwaitTheDecision) => return None,
            Some(_) => world.early_read = Some(seen),
        }
        Some(())
    }
}

impl Model for Pipeline {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::CommitAStray, Step::EndRival]);
        for row in 0..ROWS {
            steps.extend([Party::Group, Party::Rival].map(|party| Step::Lock(party, row)));
        }
        if !world.is_closed {
            steps.extend((1..=self.requests.len()).map(Step::Gather));
            steps.extend([Step::Refuse, Step::Ask, Step::Commit, Step::Read]);
            steps.push(Step::LoseTheOracle);
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        match step {
            Step::Gather(count) => self.gather(&mut world, count)?,
            Step::Lock(party, row) => {
                (self.wants(&world, party, row))
                    .then(|| world.holders[row].get_or_insert(party))?;
            }
            Step::Refuse => self.refuse(&mut world)?,
            Step::Ask => self.ask(&mut world)?,
            Step::Commit => {
                let (group, _) = world.end_group().filter(|(_, has_asked)| *has_asked)?;
                world.answers.resize(group.end, Answer::Done);
                world.effects.extend(group);
            }
            Step::LoseTheOracle => self.lose_the_oracle(&mut world)?,
            Step::CommitAStray => world.effects.extend(world.strays.pop()?),
            Step::Read => self.read(&mut world)?,
            Step::EndRival => {
                world.release(Party::Rival);
                world.has_rival_ended = true;
            }
        }
        Some(world)
    }

    /// Without a rule, a request could take effect any number of times.
    fn within_boundary(&self, world: &World) -> bool {
        world.effects.len() <= self.requests.len()
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AS_TOLD, |model: &Self, world: &World| {
                world.is_as_told(&model.requests)
            }),
            Property::always(NO_DEADLOCK, |model: &Self, world: &World| {
                !(model.is_waiting(world, Party::Group) && model.is_waiting(world, Party::Rival))
            }),
            Property::sometimes(
                "every request is answered",
                |model: &Self, world: &World| world.answers.len() == model.requests.len(),
            ),
        ]
    }
}
