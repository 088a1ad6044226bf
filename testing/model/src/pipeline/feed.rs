//! A change feed gives each transaction of a batch by itself, though they share one commit.
//!
//! Every transaction adds one to the same row. A lone one commits first, then a batch of three, then another
//! lone one. The batch stores only the row's last version, and its earlier members are given timestamps from
//! the gap below its commit. The stream of changes may stop anywhere before the next commit, even in that
//! gap. The consumer can die at any point, and goes on from its own position or from the slot's.

use std::collections::VecDeque;

use stateright::{Model, Property};

pub const IN_ORDER: &str = "the consumer applies each transaction once, in order, with its own row";
pub const NOTHING_PASSED: &str = "no position passes a transaction that the consumer lacks";

/// Each commit, as the timestamps of its transactions. The last is that of the commit itself.
const COMMITS: [&[u8]; 3] = [&[2], &[5, 7, 9], &[11]];
/// Those that the oracle has issued to shards which resolve. None is in a gap.
const ISSUED: [u8; 3] = [3, 10, 12];
const MAX_IN_FLIGHT: usize = 2;

/// A rule that can be left out, to show that it is needed and that the checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    NoMomentInAGapIsPassed,
    ConfirmedMembersAreNotGivenAgain,
    ConfirmedMembersAreStillReplayed,
    OverwrittenUpdatesAreLogged,
}

pub struct Feed {
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Message {
    Transaction { commit: u8, row: u8 },
    Keepalive(u8),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    /// Where the decoder began.
    start: u8,
    /// The commit that it has come to, and the transaction of that.
    next: (usize, usize),
    /// The row as the transactions that it has replayed of that commit have left it.
    replayed: u8,
    in_flight: VecDeque<Message>,
    /// What the slot has stored.
    confirmed: u8,
    /// The consumer's position, and the rows that it has applied.
    position: u8,
    applied: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Decode,
    /// The stream has no more commits up to this moment.
    Resolve(u8),
    Deliver,
    Confirm,
    /// The consumer that names its own position trusts the feed to repeat nothing.
    Restart {
        names_its_position: bool,
    },
}

fn transactions_through(moment: u8) -> usize {
    let all = COMMITS.iter().copied().flatten();
    all.filter(|commit| **commit <= moment).count()
}

fn timestamp_of(commit: &[u8]) -> u8 {
    commit[commit.len() - 1]
}

impl Feed {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn decode(&self, world: &mut World) -> Option<()> {
        let (place, member) = world.next;
        let members = *COMMITS.get(place)?;
        let (commit, is_last) = (members[member], member + 1 == members.len());
        let is_news = commit > world.start || !self.keeps(Rule::ConfirmedMembersAreNotGivenAgain);
        if member == 0 {
            world.replayed = transactions_through(commit - 1) as u8;
        }
        if is_last || !self.keeps(Rule::OverwrittenUpdatesAreLogged) {
            world.replayed = transactions_through(timestamp_of(members)) as u8;
        } else if is_news || self.keeps(Rule::ConfirmedMembersAreStillReplayed) {
            world.replayed += 1;
        }
        let row = world.replayed;
        (world.in_flight).extend(is_news.then_some(Message::Transaction { commit, row }));
        world.next = match is_last {
            true => (place + 1, 0),
            false => (place, member + 1),
        };
        Some(())
    }

    fn resolve(&self, world: &mut World, moment: u8) -> Option<()> {
        let (place, member) = world.next;
        let next = COMMITS.get(place).map_or(u8::MAX, |it| timestamp_of(it));
        let is_real = ISSUED.contains(&moment) || COMMITS.map(timestamp_of).contains(&moment);
        let may_tell = is_real || !self.keeps(Rule::NoMomentInAGapIsPassed);
        (member == 0 && moment < next && may_tell).then_some(())?;
        world.in_flight.push_back(Message::Keepalive(moment));
        Some(())
    }
}

impl World {
    fn deliver(&mut self) -> Option<()> {
        let moment = match self.in_flight.pop_front()? {
            Message::Keepalive(moment) => moment,
            Message::Transaction { commit, row } => {
                let may_be_repeated = self.start < commit && commit <= self.position;
                self.applied.extend((!may_be_repeated).then_some(row));
                commit
            }
        };
        self.position = self.position.max(moment);
        Some(())
    }

    fn restart(&mut self, start: u8) {
        let passed = COMMITS.iter().filter(|it| timestamp_of(it) <= start);
        (self.start, self.next, self.replayed) = (start, (passed.count(), 0), 0);
        self.in_flight.clear();
    }
}

impl Model for Feed {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::Deliver, Step::Confirm]);
        steps.extend([false, true].map(|names_its_position| Step::Restart { names_its_position }));
        if world.in_flight.len() < MAX_IN_FLIGHT {
            steps.push(Step::Decode);
            steps.extend((1..=ISSUED[2]).map(Step::Resolve));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        match step {
            Step::Decode => self.decode(&mut world)?,
            Step::Resolve(moment) => self.resolve(&mut world, moment)?,
            Step::Deliver => world.deliver()?,
            Step::Confirm => world.confirmed = world.position,
            Step::Restart { names_its_position } => world.restart(match names_its_position {
                true => world.position,
                false => world.confirmed,
            }),
        }
        Some(world)
    }

    /// Without a rule, a transaction could be applied any number of times.
    fn within_boundary(&self, world: &World) -> bool {
        world.applied.len() <= transactions_through(u8::MAX) + 1
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IN_ORDER, |_, world: &World| {
                (world.applied.iter().zip(1..)).all(|(row, expected)| *row == expected)
            }),
            Property::always(NOTHING_PASSED, |_, world: &World| {
                world.applied.len() >= transactions_through(world.position)
            }),
            Property::sometimes(
                "it ends after a restart within the batch",
                |_, world: &World| {
                    world.start == COMMITS[1][0]
                        && world.applied.len() == transactions_through(u8::MAX)
                },
            ),
        ]
    }
}
