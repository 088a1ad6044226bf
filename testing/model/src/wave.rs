//! Two transactions add to one row side by side, and still commit in the order of their numbers.
//!
//! A proxy locks the row, draws for both and prepares. An outsider locks, draws and commits in the ordinary
//! way. A lock may be lost until it is prepared, the proxy may be aborted at any step, and decisions reach
//! the oracle in any order, or never. The members' own additions are taken to keep nobody out.
//!
//! [`order`] has more members, who name only some of each other. [`turns`] has several rows, and shows that nobody starves.

pub mod order;
pub mod turns;

use crate::search::Model;

const OUTSIDER: usize = 2;
const PROXY: usize = 3;

/// Each drops one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    DrawBeforeTheLock,
    DecideBeforeTheProxyPrepares,
    OutliveTheProxy,
    NameNoEarlierMember,
}

pub struct Wave(pub Option<Fault>);

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Lock(usize),
    LoseLock,
    Draw(usize),
    Prepare(usize),
    Ask,
    Stamp(usize),
    AbortProxy,
    Release,
}

/// Each array has the two members, the outsider and the proxy.
#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    holder: Option<usize>,
    has_locked: [bool; 4],
    has_prepared: [bool; 4],
    has_record: [bool; 4],
    numbers: [u8; 4],
    counter: u8,
    have_asked: bool,
    last_committed: u8,
    is_out_of_order: bool,
}

impl Wave {
    fn allows(&self, it: &State, step: Step) -> bool {
        let drops = |fault| self.0 == Some(fault);
        match step {
            Step::Lock(who) => it.holder.is_none() && !it.has_locked[who],
            Step::LoseLock => it.holder.is_some_and(|who| !it.has_prepared[who]),
            Step::Draw(PROXY) => {
                it.numbers[0] == 0 && (it.has_locked[PROXY] || drops(Fault::DrawBeforeTheLock))
            }
            Step::Draw(who) => it.numbers[who] == 0 && it.has_locked[who],
            Step::Prepare(who) => it.holder == Some(who),
            Step::Ask => {
                it.numbers[0] > 0
                    && (it.has_prepared[PROXY] || drops(Fault::DecideBeforeTheProxyPrepares))
            }
            Step::Stamp(who) if it.has_record[who] => false,
            Step::Stamp(OUTSIDER) => it.has_prepared[OUTSIDER] && it.numbers[OUTSIDER] > 0,
            Step::Stamp(_) => {
                it.have_asked && (!it.has_record[PROXY] || drops(Fault::OutliveTheProxy))
            }
            Step::AbortProxy => true,
            Step::Release => it.holder.is_some_and(|who| it.has_record[who]),
        }
    }

    fn take(&self, mut it: State, step: Step) -> State {
        match step {
            Step::Lock(who) => (it.holder, it.has_locked[who]) = (Some(who), true),
            Step::LoseLock | Step::Release => it.holder = None,
            Step::Draw(who) => {
                for drawer in if who == PROXY { 0..2 } else { who..who + 1 } {
                    it.counter += 1;
                    it.numbers[drawer] = it.counter;
                }
            }
            Step::Prepare(who) => it.has_prepared[who] = true,
            Step::Ask => it.have_asked = true,
            Step::Stamp(who) => {
                it.has_record[who] = true;
                it.has_record[0] |= who == 1 && self.0 != Some(Fault::NameNoEarlierMember);
                it.is_out_of_order = it.numbers[who] < it.last_committed;
                it.last_committed = it.numbers[who];
            }
            Step::AbortProxy => it.has_record[PROXY] = true,
        }
        it
    }
}

impl Model for Wave {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
        let own =
            [OUTSIDER, PROXY].map(|who| [Step::Lock(who), Step::Draw(who), Step::Prepare(who)]);
        let others = [Step::LoseLock, Step::Ask, Step::AbortProxy, Step::Release];
        let all = (own.into_iter().flatten().chain(others)).chain((0..PROXY).map(Step::Stamp));
        for step in all.filter(|step| self.allows(state, *step)) {
            next(step, self.take(*state, step));
        }
    }

    fn violation(&self, state: &State) -> Option<&'static str> {
        (state.is_out_of_order).then_some("numbers drawn under one lock are out of order")
    }
}

#[cfg(test)]
mod tests {
    use super::Fault::*;
    use super::*;
    use crate::search::shortest;

    #[test]
    fn a_wave_keeps_the_order_of_numbers_with_all_of_its_rules_and_only_so() {
        assert_eq!(shortest(&Wave(None)).violation, None);
        for fault in [
            DrawBeforeTheLock,
            DecideBeforeTheProxyPrepares,
            OutliveTheProxy,
            NameNoEarlierMember,
        ] {
            assert!(
                shortest(&Wave(Some(fault))).violation.is_some(),
                "{fault:?}"
            );
        }
    }
}
