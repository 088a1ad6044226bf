//! Two replicas have acknowledged a prepare that the third lacks. Its commit may be asked for at any time.
//!
//! Each of the two may lose its disk, read the oracle's record, ask the other how far it has got, and
//! recover. The third is always up, so the shard goes on once either has recovered with it.

use crate::search::Model;

const MAX_LOSSES: u8 = 3;

/// Each drops one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    GoByAnUnsureAnswer,
    VoidNoTicket,
    KeepTheFirstRecord,
    ReadBeforeVoiding,
}

pub struct LostPromise(pub Option<Fault>);

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Commit,
    Lose(usize),
    Start(usize),
    Ask(usize),
    Void(usize),
    ReadAgain(usize),
    Recover(usize),
}

#[derive(Clone, Copy, PartialEq, Hash)]
enum Stage {
    Down,
    Asking,
    Recovered,
}

#[derive(Clone, Copy, Hash)]
struct Replica {
    stage: Stage,
    has_prepare: bool,
    /// Whether the oracle's record had the commit, when this boot last read it.
    knows_of_commit: bool,
    /// Whether the other's latest answer showed the prepare.
    answer: Option<bool>,
    is_in_doubt: bool,
    has_voided: bool,
    has_read_again: bool,
}

const EMPTY: Replica = Replica {
    stage: Stage::Down,
    has_prepare: false,
    knows_of_commit: false,
    answer: None,
    is_in_doubt: false,
    has_voided: false,
    has_read_again: false,
};

#[derive(Clone, Copy, Hash)]
pub struct State {
    replicas: [Replica; 2],
    losses: u8,
    is_committed: bool,
    is_void: bool,
    has_gone_on_without: bool,
}

impl LostPromise {
    fn drops(&self, rule: Fault) -> bool {
        self.0 == Some(rule)
    }

    /// `None` if the step cannot be taken.
    fn after(&self, mut it: State, step: Step) -> Option<State> {
        let require = |is_so: bool| is_so.then_some(());
        match step {
            Step::Commit => {
                require(!it.is_committed && !it.is_void)?;
                it.is_committed = true;
            }
            Step::Lose(own) => {
                require(it.losses < MAX_LOSSES)?;
                (it.replicas[own], it.losses) = (EMPTY, it.losses + 1);
            }
            Step::Start(own) => {
                let own = &mut it.replicas[own];
                require(own.stage == Stage::Down)?;
                (own.stage, own.knows_of_commit) = (Stage::Asking, it.is_committed);
            }
            Step::Ask(own) => {
                let (other, own) = (it.replicas[1 - own], &mut it.replicas[own]);
                require(own.stage == Stage::Asking && other.stage != Stage::Down)?;
                own.answer = Some(other.has_prepare);
                own.is_in_doubt |=
                    other.stage == Stage::Asking && !self.drops(Fault::GoByAnUnsureAnswer);
            }
            Step::Void(own) => {
                require(it.replicas[own].is_in_doubt)?;
                it.replicas[own].has_voided = true;
                it.is_void |= !self.drops(Fault::VoidNoTicket);
            }
            Step::ReadAgain(own) => {
                let own = &mut it.replicas[own];
                require(own.has_voided || own.is_in_doubt && self.drops(Fault::ReadBeforeVoiding))?;
                own.has_read_again = true;
                own.knows_of_commit |= it.is_committed && !self.drops(Fault::KeepTheFirstRecord);
            }
            Step::Recover(own) => {
                let (other, own) = (it.replicas[1 - own], &mut it.replicas[own]);
                let is_in_floor = own.answer?;
                require(own.stage == Stage::Asking)?;
                require(!own.is_in_doubt || own.has_voided && own.has_read_again)?;
                // It catches up to its floor, and waits for `recover` if that lacks a commit.
                require(if is_in_floor {
                    other.has_prepare
                } else {
                    !own.knows_of_commit
                })?;
                (own.stage, own.has_prepare) = (Stage::Recovered, is_in_floor);
                it.has_gone_on_without |= !is_in_floor;
            }
        }
        Some(it)
    }
}

impl Model for LostPromise {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        let promised = Replica {
            stage: Stage::Recovered,
            has_prepare: true,
            ..EMPTY
        };
        State {
            replicas: [promised; 2],
            losses: 0,
            is_committed: false,
            is_void: false,
            has_gone_on_without: false,
        }
    }

    fn steps(&self, it: &State, next: &mut impl FnMut(Step, State)) {
        use Step::{Ask, Commit, Lose, ReadAgain, Recover, Start, Void};
        let of_replica = |own| [Lose, Start, Ask, Void, ReadAgain, Recover].map(|step| step(own));
        for step in (0..2).flat_map(of_replica).chain([Commit]) {
            if let Some(after) = self.after(*it, step) {
                next(step, after);
            }
        }
    }

    fn violation(&self, it: &State) -> Option<&'static str> {
        (it.is_committed && it.has_gone_on_without)
            .then_some("a shard goes on without its part of a commit")
    }
}

#[cfg(test)]
mod tests {
    use super::Fault::*;
    use super::*;
    use crate::search::shortest;

    #[test]
    fn a_lost_promise_never_commits_unnoticed_with_all_of_the_rules_and_only_so() {
        assert_eq!(shortest(&LostPromise(None)).violation, None);
        for fault in [
            GoByAnUnsureAnswer,
            VoidNoTicket,
            KeepTheFirstRecord,
            ReadBeforeVoiding,
        ] {
            let found = shortest(&LostPromise(Some(fault)));
            assert!(found.violation.is_some(), "{fault:?}");
        }
    }
}
