//! A forced recovery among carried commits, after a shard or the oracle has lost two disks, or both have.
//!
//! Two transfers commit in turn, each with a half at either shard. A group that is lost goes on from any
//! prefix of its log. `recover` then has the shards lead, brings back the oracle, and compares the
//! positions that each side has recorded of the other. If one is behind, it lists all that is later than
//! the least resolved timestamp, and discards it. Last, each shard takes over and catches up.

use crate::search::Model;

const SHARDS: usize = 2;
/// Each transfer's number is its timestamp.
const TRANSFERS: u8 = 2;

pub const TORN: &str = "a transfer is left in part";
pub const LOST: &str = "a transfer is lost, and the operator is told that nothing is";
pub const RETURNS: &str = "a transfer that was discarded comes back";
pub const UNLISTED: &str = "a half that a surviving disk has is discarded without being listed";
pub const DEADLOCK: &str = "the shards and the oracle wait for each other";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    DropRowsWithoutAPosition,
    CarryWithoutAPosition,
    FinishWithoutTheOraclesPosition,
    LeadOnlyAfterATakeover,
    ListOnlyWhatShardsHave,
    ReplayWhatWasDiscarded,
    TrustALeaderThatIsBehind,
}

pub struct Recovery {
    pub fault: Option<Fault>,
}

#[derive(Clone, Copy, PartialEq, Hash)]
enum Entry {
    MayCarry,
    /// A half, and how long the oracle's log was when the shard heard of it.
    Half {
        transfer: u8,
        heard: usize,
    },
    Resolve(u8),
}

#[derive(Clone, Copy, PartialEq, Hash)]
enum Command {
    /// With the length of each shard's log as it promised.
    Commit {
        transfer: u8,
        positions: [usize; SHARDS],
    },
    /// The shard's halves up to `resolved` are dropped.
    Logged {
        shard: usize,
        resolved: u8,
        position: usize,
    },
}

#[derive(Clone, Default, Hash)]
pub struct State {
    shards: [Vec<Entry>; SHARDS],
    oracle: Vec<Command>,
    /// How many transfers have been acknowledged.
    committed: u8,
    is_over: bool,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    StartCarrying(usize),
    Commit,
    LogHalf(usize),
    Resolve(usize),
    Report(usize),
    /// How much is left of the first shard's log and of the oracle's, if they are lost, and whether the
    /// leaders of the shards that are not still have their marks.
    Recover {
        shard: Option<usize>,
        oracle: Option<usize>,
        has_marks: bool,
    },
}

impl State {
    fn halves(&self, shard: usize) -> impl Iterator<Item = (u8, usize)> {
        self.shards[shard].iter().filter_map(|entry| match *entry {
            Entry::Half { transfer, heard } => Some((transfer, heard)),
            _ => None,
        })
    }

    fn has_logged(&self, shard: usize, transfer: u8) -> bool {
        self.halves(shard).any(|it| it.0 == transfer)
    }

    fn resolved(&self, shard: usize) -> u8 {
        let resolved = |entry: &Entry| match entry {
            Entry::Resolve(through) => *through,
            _ => 0,
        };
        self.shards[shard].iter().map(resolved).max().unwrap_or(0)
    }

    fn holds(&self, of: usize, wanted: u8) -> bool {
        self.oracle
            .iter()
            .fold(false, |is_held, command| match *command {
                Command::Commit { transfer, .. } => is_held || transfer == wanted,
                Command::Logged {
                    shard, resolved, ..
                } => is_held && (shard != of || resolved < wanted),
            })
    }

    /// Whether the oracle or a shard has recorded a position that the other's log does not reach.
    fn is_behind(&self) -> bool {
        let lacks = |shard: usize, position| self.shards[shard].len() < position;
        let has_lost_an_entry = self.oracle.iter().any(|command| match *command {
            Command::Commit { positions, .. } => (0..SHARDS).any(|it| lacks(it, positions[it])),
            Command::Logged {
                shard, position, ..
            } => lacks(shard, position),
        });
        has_lost_an_entry
            || (0..SHARDS)
                .flat_map(|it| self.halves(it))
                .any(|it| it.1 > self.oracle.len())
    }
}

impl Recovery {
    pub const FAULTS: [(Fault, &'static str); 7] = [
        (Fault::DropRowsWithoutAPosition, TORN),
        (Fault::CarryWithoutAPosition, TORN),
        (Fault::FinishWithoutTheOraclesPosition, TORN),
        (Fault::LeadOnlyAfterATakeover, DEADLOCK),
        (Fault::ListOnlyWhatShardsHave, UNLISTED),
        (Fault::ReplayWhatWasDiscarded, RETURNS),
        (Fault::TrustALeaderThatIsBehind, LOST),
    ];

    fn has(&self, fault: Fault) -> bool {
        self.fault == Some(fault)
    }

    /// A position, unless `fault` leaves it out.
    fn unless(&self, fault: Fault, position: usize) -> usize {
        if self.has(fault) { 0 } else { position }
    }

    fn take(&self, step: Step, state: &mut State) -> Option<()> {
        let unlogged = |shard| (1..=state.committed).find(|it| !state.has_logged(shard, *it));
        match step {
            Step::StartCarrying(shard) => {
                state.shards[shard].is_empty().then_some(())?;
                state.shards[shard].push(Entry::MayCarry);
            }
            Step::Commit => {
                (state.committed < TRANSFERS && !state.shards.iter().any(Vec::is_empty))
                    .then_some(())?;
                state.committed += 1;
                let positions = (state.shards.each_ref())
                    .map(|it| self.unless(Fault::CarryWithoutAPosition, it.len()));
                let transfer = state.committed;
                state.oracle.push(Command::Commit {
                    transfer,
                    positions,
                });
            }
            Step::LogHalf(shard) => {
                let heard = self.unless(Fault::FinishWithoutTheOraclesPosition, state.oracle.len());
                let transfer = unlogged(shard)?;
                state.shards[shard].push(Entry::Half { transfer, heard });
            }
            Step::Resolve(shard) => {
                (unlogged(shard).is_none() && state.resolved(shard) < state.committed)
                    .then_some(())?;
                state.shards[shard].push(Entry::Resolve(state.committed));
            }
            Step::Report(shard) => {
                let resolved = state.resolved(shard);
                state.holds(shard, resolved).then_some(())?;
                let position =
                    self.unless(Fault::DropRowsWithoutAPosition, state.shards[shard].len());
                state.oracle.push(Command::Logged {
                    shard,
                    resolved,
                    position,
                });
            }
            Step::Recover {
                shard,
                oracle,
                has_marks,
            } => {
                let has_unlogged_marks = (0..SHARDS).any(|it| unlogged(it).is_some());
                let is_any_leader_new = !has_marks || shard.is_some();
                let is_in_doubt = match is_any_leader_new {
                    true => !self.has(Fault::TrustALeaderThatIsBehind),
                    false => has_unlogged_marks,
                };
                state.shards[0].truncate(shard.unwrap_or(usize::MAX));
                state.oracle.truncate(oracle.unwrap_or(usize::MAX));
                state.broken = self
                    .recover(state, (shard.is_some(), oracle.is_some()), is_in_doubt)
                    .err();
                state.is_over = true;
            }
        }
        Some(())
    }

    /// `is_in_doubt` says whether some leader has a mark, or cannot know if its predecessor had.
    fn recover(
        &self,
        state: &State,
        (is_shard_lost, is_oracle_lost): (bool, bool),
        is_in_doubt: bool,
    ) -> Result<(), &'static str> {
        let may_carry = |shard: usize| !state.shards[shard].is_empty();
        if is_oracle_lost && may_carry(0) && self.has(Fault::LeadOnlyAfterATakeover) {
            return Err(DEADLOCK);
        }
        let least_resolved = (0..SHARDS).map(|it| state.resolved(it)).min();
        let cut = least_resolved.filter(|_| state.is_behind());
        let is_unproven = is_oracle_lost && (is_in_doubt || is_shard_lost);
        for transfer in 1..=state.committed {
            let is_discarded = cut.is_some_and(|cut| transfer > cut);
            let is_kept = |shard| {
                let is_replayed = may_carry(shard) && state.holds(shard, transfer);
                state.has_logged(shard, transfer) && !is_discarded
                    || is_replayed && (!is_discarded || self.has(Fault::ReplayWhatWasDiscarded))
            };
            let is_unlisted = |shard| {
                state.holds(shard, transfer)
                    && !state.has_logged(shard, transfer)
                    && self.has(Fault::ListOnlyWhatShardsHave)
            };
            match (0..SHARDS).filter(|it| is_kept(*it)).count() {
                1.. if is_discarded => return Err(RETURNS),
                0 if is_discarded && (0..SHARDS).any(is_unlisted) => return Err(UNLISTED),
                0 if !is_discarded && !is_unproven => return Err(LOST),
                0 | SHARDS => {}
                _ => return Err(TORN),
            }
        }
        Ok(())
    }
}

impl Model for Recovery {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
        let mut steps = vec![Step::Commit];
        for shard in 0..SHARDS {
            steps.extend(
                [
                    Step::StartCarrying,
                    Step::LogHalf,
                    Step::Resolve,
                    Step::Report,
                ]
                .map(|it| it(shard)),
            );
        }
        let prefixes = |len: usize| (0..=len).map(Some).chain([None]);
        for shard in prefixes(state.shards[0].len()) {
            let oracles = prefixes(state.oracle.len()).filter(|it| it.is_some() || shard.is_some());
            for oracle in oracles {
                steps.extend([false, true].map(|has_marks| Step::Recover {
                    shard,
                    oracle,
                    has_marks,
                }));
            }
        }
        for step in steps.into_iter().filter(|_| !state.is_over) {
            let mut after = state.clone();
            if self.take(step, &mut after).is_some() {
                next(step, after);
            }
        }
    }

    fn violation(&self, state: &State) -> Option<&'static str> {
        state.broken
    }
}
