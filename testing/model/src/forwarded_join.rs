//! A node joins through an oracle that follows, and the map's leader records its key.
//!
//! That key is barred when the node is removed, so it must be one that was proved at the node's address.
//! A namesake elsewhere claims the same address, and the node itself may start again with a new key.
//! A data node, and the oracle once it has lost its seat, pass on any application unchecked.
//! Each application may be delayed for any time, or lost. So the key need not be the node's latest.

use crate::search::Model;

/// Each drops one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    RecordTheConnectionsKey,
    ForwardWithNoCallBack,
    TakeAnyAnswerToTheCallBack,
    TrustAnyNode,
    TrustAnOracleWithNoSeat,
}

pub struct ForwardedJoin(pub Option<Fault>);

/// A process, by the key that its connections prove.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Key {
    Node,
    NodeAnew,
    Namesake,
    Oracle,
    DataNode,
}

const APPLICANTS: [Key; 3] = [Key::Node, Key::NodeAnew, Key::Namesake];

/// How far one applicant's application has got.
#[derive(Clone, Copy, PartialEq, Hash)]
enum Stage {
    Unsent,
    AtTheOracle,
    /// This process has answered the oracle's call to the address.
    AnsweredBy(Key),
    /// It is on its way to the leader, on a connection that proves this key.
    ForwardedBy(Key),
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Advance(usize),
    Lose(usize),
    ForwardUnchecked(usize, Key),
    StartAnew,
    Unseat,
}

#[derive(Clone, Copy, Hash)]
pub struct State {
    applications: [Stage; 3],
    at_the_address: Key,
    is_seated: bool,
    recorded: Option<Key>,
}

pub const WRONG_KEY: &str = "the map has a key for the node that was never proved at its address";

impl ForwardedJoin {
    fn drops(&self, rule: Fault) -> bool {
        self.0 == Some(rule)
    }

    fn advance(&self, it: &mut State, applicant: usize) -> Stage {
        let key = APPLICANTS[applicant];
        match it.applications[applicant] {
            Stage::Unsent => Stage::AtTheOracle,
            Stage::AtTheOracle if self.drops(Fault::ForwardWithNoCallBack) => {
                Stage::ForwardedBy(Key::Oracle)
            }
            Stage::AtTheOracle => Stage::AnsweredBy(it.at_the_address),
            Stage::AnsweredBy(found)
                if found == key || self.drops(Fault::TakeAnyAnswerToTheCallBack) =>
            {
                Stage::ForwardedBy(Key::Oracle)
            }
            Stage::AnsweredBy(_) => Stage::Unsent,
            Stage::ForwardedBy(sender) => {
                let has_seat = it.is_seated || self.drops(Fault::TrustAnOracleWithNoSeat);
                if sender == Key::Oracle && has_seat || self.drops(Fault::TrustAnyNode) {
                    let is_relayed = self.drops(Fault::RecordTheConnectionsKey);
                    it.recorded = Some(if is_relayed { sender } else { key });
                }
                Stage::Unsent
            }
        }
    }
}

impl Model for ForwardedJoin {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        State {
            applications: [Stage::Unsent; 3],
            at_the_address: Key::Node,
            is_seated: true,
            recorded: None,
        }
    }

    fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
        use Step::*;
        let mut steps = vec![StartAnew, Unseat];
        for it in 0..APPLICANTS.len() {
            steps.extend([Advance(it), Lose(it), ForwardUnchecked(it, Key::DataNode)]);
            steps.extend((!state.is_seated).then_some(ForwardUnchecked(it, Key::Oracle)));
        }
        for step in steps {
            let mut it = *state;
            match step {
                Advance(applicant) => it.applications[applicant] = self.advance(&mut it, applicant),
                Lose(applicant) => it.applications[applicant] = Stage::Unsent,
                ForwardUnchecked(applicant, by) => {
                    it.applications[applicant] = Stage::ForwardedBy(by)
                }
                StartAnew => it.at_the_address = Key::NodeAnew,
                Unseat => it.is_seated = false,
            }
            next(step, it);
        }
    }

    fn violation(&self, it: &State) -> Option<&'static str> {
        (![Key::Node, it.at_the_address].contains(&it.recorded?)).then_some(WRONG_KEY)
    }
}

#[cfg(test)]
mod tests {
    use super::Fault::*;
    use super::*;
    use crate::search::shortest;

    #[test]
    fn a_forwarded_join_records_the_nodes_own_key_with_all_of_its_rules_and_only_so() {
        let report = shortest(&ForwardedJoin(None));
        assert_eq!(report.violation, None, "{:?}", report.trace);
        for fault in [
            RecordTheConnectionsKey,
            ForwardWithNoCallBack,
            TakeAnyAnswerToTheCallBack,
            TrustAnyNode,
            TrustAnOracleWithNoSeat,
        ] {
            let found = shortest(&ForwardedJoin(Some(fault))).violation;
            assert_eq!(found, Some(WRONG_KEY), "{fault:?}");
        }
    }
}
