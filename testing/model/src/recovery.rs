//! A forced recovery from a copy that may be behind, in every order of a few steps.
//!
//! Two transactions run on two slots. The first writes both. The second writes only the upper, having
//! read the lower with no lock. Each may be an addition, which is finished in memory before it is folded
//! into the log. The upper slot may move to a new shard. At any step one copy of one group stops hearing
//! from its peers, and in every state the checks ask what a recovery from that copy would keep.
//!
//! Raft is taken on trust: logging is one step, and a position is a count.

use stateright::{Model, Property};

type Timestamp = u8;
type Position = u8;

const TRANSACTIONS: [usize; 2] = [0, 1];
/// The shard of the lower slot, that of the upper, and the one to which the upper may move.
const SHARDS: [usize; 3] = [0, 1, 2];
const CHILD: usize = 2;
const MAX_RESOLVES: u8 = 2;

#[derive(Clone, Copy)]
pub struct Recovery {
    pub without: Option<Rule>,
}

/// A rule that can be left out, to show that it is needed and that the checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    DecisionsRecordTheirPrepares,
    FinishesRecordTheOracle,
    AForgottenPartIsBehind,
    ResolvingFoldsAdditions,
    ResolvingNeedsTheLead,
    ChildrenInheritNoMoreThanWasResolved,
    HistoryWaitsForEveryVoter,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Part {
    #[default]
    Absent,
    Prepared,
    Stored(Timestamp),
    Dropped,
}

/// What one copy of a shard's log adds up to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Shard {
    end: Position,
    parts: [Part; 2],
    resolved: Timestamp,
    oracle_position: Position,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Record {
    #[default]
    Undecided,
    Committed(Timestamp),
    Aborted,
    Forgotten,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Oracle {
    end: Position,
    records: [Record; 2],
    positions: [Position; 3],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum LastCopy {
    #[default]
    KeepsUp,
    Shard(usize, Shard),
    Oracle(Oracle),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    clock: Timestamp,
    shards: [Shard; 3],
    oracle: Oracle,
    /// The shard and position of each transaction's prepare, by slot.
    prepares: [[Option<(usize, Position)>; 2]; 2],
    /// The additions, by slot, whose commits a leader knows and has yet to log.
    ripe: [[bool; 2]; 2],
    commits: [Option<Timestamp>; 2],
    second_read_first: bool,
    /// What the parent keeps for its child, once it has split.
    split_off: Option<Shard>,
    last_copy: LastCopy,
    horizon: Timestamp,
    resolves: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Prepare(usize, usize),
    Commit(usize),
    Abort(usize),
    Ripen(usize, usize),
    Finish(usize, usize),
    Forget(usize),
    Resolve(usize),
    /// The copy that is cut off logs a resolved timestamp, as a leader that does not know it is deposed.
    ResolveAlone,
    Split,
    RaiseHorizon,
    LeaveShardBehind(usize),
    LeaveOracleBehind,
}

fn slots_of(txn: usize) -> std::ops::Range<usize> {
    txn..2
}

impl State {
    fn holder(&self, slot: usize) -> usize {
        match (slot, self.split_off) {
            (1, Some(_)) => CHILD,
            _ => slot,
        }
    }

    fn part(&self, txn: usize, slot: usize) -> Part {
        self.shards[self.holder(slot)].parts[txn]
    }

    fn tick(&mut self) -> Timestamp {
        self.clock += 1;
        self.clock
    }

    /// Each slot's rows as the recovery finds them. A child whose copy has none is sent them again, and a
    /// parent's copy from before the split lets go of them.
    fn survivor(&self, slot: usize) -> Shard {
        match self.last_copy {
            LastCopy::Shard(CHILD, copy)
                if slot == 1 && copy.end == 0 && self.split_off.is_some() =>
            {
                self.split_off.unwrap_or(copy)
            }
            LastCopy::Shard(shard, copy) if shard == self.holder(slot) => copy,
            _ => self.shards[self.holder(slot)],
        }
    }
}

impl Recovery {
    fn has(self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn finish(self, state: &mut State, txn: usize, slot: usize) {
        let shard = &mut state.shards[state.holder(slot)];
        shard.parts[txn] = state.commits[txn].map_or(Part::Dropped, Part::Stored);
        shard.end += 1;
        if self.has(Rule::FinishesRecordTheOracle) {
            shard.oracle_position = state.oracle.end;
        }
        state.ripe[txn][slot] = false;
    }

    fn decide(self, state: &mut State, txn: usize, commits: bool) {
        state.commits[txn] = commits.then(|| state.tick());
        state.oracle.records[txn] = state.commits[txn].map_or(Record::Aborted, Record::Committed);
        state.oracle.end += 1;
        let prepares = state.prepares[txn].into_iter().flatten();
        for (shard, position) in
            prepares.filter(|_| commits && self.has(Rule::DecisionsRecordTheirPrepares))
        {
            state.oracle.positions[shard] = state.oracle.positions[shard].max(position);
        }
    }

    fn resolve(self, state: &mut State, slot: usize) {
        let now = state.tick();
        for txn in TRANSACTIONS {
            let is_skipped = state.ripe[txn][slot] && !self.has(Rule::ResolvingFoldsAdditions);
            if state.part(txn, slot) == Part::Prepared
                && state.commits[txn].is_some()
                && !is_skipped
            {
                self.finish(state, txn, slot);
            }
        }
        let shard = &mut state.shards[state.holder(slot)];
        (shard.resolved, shard.end) = (now, shard.end + 1);
        state.resolves += 1;
    }

    fn split(self, state: &mut State) {
        let mut child = state.shards[1];
        if !self.has(Rule::ChildrenInheritNoMoreThanWasResolved) {
            child.resolved = state.tick();
        }
        child.end = 1;
        (state.shards[CHILD], state.split_off) = (child, Some(child));
        state.shards[1].end += 1;
        state.oracle.positions[1] = state.shards[1].end;
        state.oracle.end += 1;
    }

    /// The moment to which a recovery goes back, if it must, and the slots at which each commit is kept.
    fn recover(self, state: &State) -> (Option<Timestamp>, [[bool; 2]; 2]) {
        let shards = [0, 1].map(|slot| state.survivor(slot));
        let (oracle, is_behind) = match state.last_copy {
            LastCopy::KeepsUp => (state.oracle, false),
            LastCopy::Oracle(copy) => (copy, shards.iter().any(|it| it.oracle_position > copy.end)),
            LastCopy::Shard(shard, copy) => {
                let is_forgotten = |txn: &usize| {
                    state.oracle.records[*txn] == Record::Forgotten
                        && shards.iter().any(|it| it.parts[*txn] == Part::Prepared)
                };
                let lacks_outcome = TRANSACTIONS.iter().any(is_forgotten);
                let lacks_outcome = lacks_outcome && self.has(Rule::AForgottenPartIsBehind);
                (
                    state.oracle,
                    state.oracle.positions[shard] > copy.end || lacks_outcome,
                )
            }
        };
        let cut = is_behind.then(|| shards[0].resolved.min(shards[1].resolved));
        let is_kept = |txn: usize, shard: Shard| match (shard.parts[txn], cut) {
            (Part::Stored(at), _) => cut.is_none_or(|cut| at <= cut),
            (Part::Prepared, None) => matches!(oracle.records[txn], Record::Committed(_)),
            _ => false,
        };
        (
            cut,
            TRANSACTIONS.map(|txn| shards.map(|it| is_kept(txn, it))),
        )
    }
}

impl Model for Recovery {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for txn in TRANSACTIONS {
            let is_undecided = state.oracle.records[txn] == Record::Undecided;
            let prepared = slots_of(txn).filter(|slot| state.part(txn, *slot) == Part::Prepared);
            let count = prepared.clone().count();
            for slot in
                slots_of(txn).filter(|slot| is_undecided && state.prepares[txn][*slot].is_none())
            {
                actions.push(Action::Prepare(txn, slot));
            }
            for slot in prepared.filter(|_| !is_undecided) {
                actions.push(Action::Finish(txn, slot));
                actions.extend(state.commits[txn].map(|_| Action::Ripen(txn, slot)));
            }
            match is_undecided {
                true if count == slots_of(txn).len() => {
                    actions.extend([Action::Commit(txn), Action::Abort(txn)])
                }
                false if count == 0 && state.oracle.records[txn] != Record::Forgotten => {
                    actions.push(Action::Forget(txn))
                }
                _ => {}
            }
        }
        if state.resolves < MAX_RESOLVES {
            actions.extend([Action::Resolve(0), Action::Resolve(1)]);
            actions
                .extend((!self.has(Rule::ResolvingNeedsTheLead)).then_some(Action::ResolveAlone));
        }
        actions.extend(state.split_off.is_none().then_some(Action::Split));
        actions.push(Action::RaiseHorizon);
        if state.last_copy == LastCopy::KeepsUp {
            actions.extend(SHARDS.map(Action::LeaveShardBehind));
            actions.push(Action::LeaveOracleBehind);
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        match action {
            Action::Prepare(txn, slot) => {
                state.second_read_first |= txn == 1 && state.commits[0].is_some();
                let holder = state.holder(slot);
                let shard = &mut state.shards[holder];
                (shard.parts[txn], shard.end) = (Part::Prepared, shard.end + 1);
                state.prepares[txn][slot] = Some((holder, shard.end));
            }
            Action::Commit(txn) => self.decide(&mut state, txn, true),
            Action::Abort(txn) => self.decide(&mut state, txn, false),
            Action::Ripen(txn, slot) => state.ripe[txn][slot] = true,
            Action::Finish(txn, slot) => self.finish(&mut state, txn, slot),
            Action::Forget(txn) => {
                state.oracle.records[txn] = Record::Forgotten;
                state.oracle.end += 1;
            }
            Action::Resolve(slot) => self.resolve(&mut state, slot),
            Action::ResolveAlone => {
                let now = state.tick();
                let LastCopy::Shard(_, copy) = &mut state.last_copy else {
                    return None;
                };
                copy.resolved = now;
                state.resolves += 1;
            }
            Action::Split => self.split(&mut state),
            Action::RaiseHorizon => {
                let resolved = |slot| match self.has(Rule::HistoryWaitsForEveryVoter) {
                    true => last.survivor(slot).resolved,
                    false => last.shards[last.holder(slot)].resolved,
                };
                state.horizon = state.horizon.max(resolved(0).min(resolved(1)));
            }
            Action::LeaveShardBehind(shard) => {
                state.last_copy = LastCopy::Shard(shard, state.shards[shard])
            }
            Action::LeaveOracleBehind => state.last_copy = LastCopy::Oracle(state.oracle),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("no transaction is left in part", |model, state| {
                let [lower, upper] = model.recover(state).1[0];
                lower == upper
            }),
            Property::<Self>::always("no commit outlives one that it read", |model, state| {
                let [first, second] = model.recover(state).1;
                !(state.second_read_first && second[1]) || first[0]
            }),
            Property::<Self>::always("just the commits up to the cut are kept", |model, state| {
                let (cut, kept) = model.recover(state);
                // A decision that only the lost oracles had, and that no shard acted on, leaves no trace.
                let is_witnessed = |txn: usize| match state.last_copy {
                    LastCopy::Oracle(copy) => {
                        cut.is_some() || copy.records[txn] != Record::Undecided
                    }
                    _ => true,
                };
                TRANSACTIONS
                    .into_iter()
                    .filter(|txn| is_witnessed(*txn))
                    .all(|txn| {
                        let is_due =
                            state.commits[txn].is_some_and(|at| cut.is_none_or(|cut| at <= cut));
                        kept[txn][1] == is_due
                    })
            }),
            Property::<Self>::always("the history of the cut is there", |model, state| {
                model
                    .recover(state)
                    .0
                    .is_none_or(|cut| cut >= state.horizon)
            }),
            Property::<Self>::sometimes(
                "a cut keeps one commit and discards another",
                |model, state| {
                    let (cut, kept) = model.recover(state);
                    cut.is_some()
                        && state.commits.iter().all(Option::is_some)
                        && kept[0][1] != kept[1][1]
                },
            ),
        ]
    }
}

#[cfg(test)]
mod tests {
    use stateright::{Checker, HasDiscoveries};

    use super::*;

    #[test]
    fn the_rules_hold() {
        let checker = Recovery { without: None }.checker().spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }

    #[test]
    fn each_rule_is_needed() {
        use Rule::*;
        for rule in [
            DecisionsRecordTheirPrepares,
            FinishesRecordTheOracle,
            AForgottenPartIsBehind,
            ResolvingFoldsAdditions,
            ResolvingNeedsTheLead,
            ChildrenInheritNoMoreThanWasResolved,
            HistoryWaitsForEveryVoter,
        ] {
            let model = Recovery {
                without: Some(rule),
            };
            let checker = model.checker().finish_when(HasDiscoveries::AnyFailures);
            let found = checker.spawn_dfs().join().discoveries();
            assert!(
                found.keys().any(|it| !it.starts_with("a cut keeps")),
                "{rule:?} is not needed"
            );
        }
    }
}
