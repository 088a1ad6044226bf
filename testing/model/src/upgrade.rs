//! Finalizing an upgrade, while any node may be restarted with either release at any step.
//!
//! The operator marks the folders in any order, or only some. The map's leader asks each node in turn, and its
//! entry may commit long after. No node may then be running the old release, nor any folder be open to it.

use crate::search::Model;

const LEADER: usize = 0;
const DATA: usize = 1;
const COORDINATOR: usize = 2;

/// Each drops one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    OverlookAMark,
    AskBeforeItsOwnMark,
    AdmitUntilTheVersionRises,
}

pub struct Upgrade(pub Option<Fault>);

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Mark(usize),
    StartOld(usize),
    StartNew(usize),
    Ask(usize),
    Commit,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    is_new: [bool; 3],
    is_marked: [bool; 2],
    /// What the leader was told, which may no longer be so.
    was_ready: [bool; 3],
    is_raised: bool,
}

impl Upgrade {
    fn allows(&self, it: &State, step: Step) -> bool {
        let drops = |fault| self.0 == Some(fault);
        match step {
            Step::Mark(node) => node != COORDINATOR && it.is_new[node],
            Step::StartOld(COORDINATOR) => {
                !it.is_raised && (!it.is_marked[LEADER] || drops(Fault::AdmitUntilTheVersionRises))
            }
            Step::StartOld(node) => !it.is_marked[node],
            Step::StartNew(_) => true,
            Step::Ask(node) => {
                it.is_new[node]
                    && (node == COORDINATOR || it.is_marked[node] || drops(Fault::OverlookAMark))
                    && (it.is_marked[LEADER] || drops(Fault::AskBeforeItsOwnMark))
            }
            Step::Commit => it.was_ready == [true; 3],
        }
    }
}

impl Model for Upgrade {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
        let of = |node| {
            [
                Step::Mark(node),
                Step::StartOld(node),
                Step::StartNew(node),
                Step::Ask(node),
            ]
        };
        let all = [LEADER, DATA, COORDINATOR]
            .into_iter()
            .flat_map(of)
            .chain([Step::Commit]);
        for step in all.filter(|step| self.allows(state, *step)) {
            let mut it = *state;
            match step {
                Step::Mark(node) => it.is_marked[node] = true,
                Step::StartOld(node) => it.is_new[node] = false,
                Step::StartNew(node) => it.is_new[node] = true,
                Step::Ask(node) => it.was_ready[node] = true,
                Step::Commit => it.is_raised = true,
            }
            next(step, it);
        }
    }

    fn violation(&self, it: &State) -> Option<&'static str> {
        let is_open_to_the_old = it.is_new.contains(&false) || it.is_marked.contains(&false);
        (it.is_raised && is_open_to_the_old)
            .then_some("the old release has a part in the new version")
    }
}

#[cfg(test)]
mod tests {
    use super::Fault::*;
    use super::*;
    use crate::search::shortest;

    #[test]
    fn finalizing_shuts_out_the_old_release_with_all_of_its_rules_and_only_so() {
        assert_eq!(shortest(&Upgrade(None)).violation, None);
        for fault in [
            OverlookAMark,
            AskBeforeItsOwnMark,
            AdmitUntilTheVersionRises,
        ] {
            assert!(
                shortest(&Upgrade(Some(fault))).violation.is_some(),
                "{fault:?}"
            );
        }
    }
}
