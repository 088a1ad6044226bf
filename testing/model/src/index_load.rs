//! One key of a unique index, which a build loads from a snapshot while two writers keep the index up.
//!
//! Row 0 has the key's value in the snapshot. One writer deletes it, and the other inserts row 1 with the
//! same value. Each may commit or roll back. An entry that the load leaves is for the backfill to settle,
//! which the model does not follow. So it asks only that a committed load be right.

use crate::search::Model;

/// A rule that is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    LeaveNoTombstone,
    LoadOverATombstone,
    LoadAtALockedKey,
    HoldNoKey,
    IgnoreTheHorizon,
    TrustAPreview,
}

pub struct IndexLoad(pub Option<Fault>);

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
enum Stored {
    #[default]
    Nothing,
    Tombstone,
    EntryOf(usize),
}

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
enum Writer {
    #[default]
    Idle,
    /// It has read the key ahead of locking it.
    Previewed(Stored),
    /// With what the key will hold if it commits.
    Locked(Stored),
    Committed,
    Failed,
}

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
enum Loader {
    #[default]
    Idle,
    /// It has found the key untouched.
    Holding,
    Committed,
    Left,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    stored: Stored,
    is_past_the_horizon: bool,
    /// The deleter of row 0, and the inserter of row 1.
    writers: [Writer; 2],
    loader: Loader,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Preview(usize),
    Lock(usize),
    Commit(usize),
    RollBack(usize),
    Collect,
    Capture,
    CommitLoad,
    LoseLoad,
}

impl State {
    fn is_locked(&self) -> bool {
        (self.writers.iter()).any(|it| matches!(it, Writer::Locked(_)))
    }

    fn forget_previews(&mut self) {
        let previewers = (self.writers.iter_mut()).filter(|it| matches!(it, Writer::Previewed(_)));
        previewers.for_each(|it| *it = Writer::Idle);
    }
}

impl IndexLoad {
    fn drops(&self, fault: Fault) -> bool {
        self.0 == Some(fault)
    }

    fn lock(&self, who: usize, found: Stored) -> Writer {
        match (who, found) {
            (0, Stored::Nothing) if self.drops(Fault::LeaveNoTombstone) => Writer::Locked(found),
            (0, Stored::EntryOf(1)) => Writer::Locked(found),
            (0, _) => Writer::Locked(Stored::Tombstone),
            (_, Stored::EntryOf(_)) => Writer::Failed,
            _ => Writer::Locked(Stored::EntryOf(1)),
        }
    }

    fn may_load(&self, it: &State) -> bool {
        let is_unwritten = it.stored == Stored::Nothing
            || it.stored == Stored::Tombstone && self.drops(Fault::LoadOverATombstone);
        is_unwritten
            && (!it.is_locked() || self.drops(Fault::LoadAtALockedKey))
            && (!it.is_past_the_horizon || self.drops(Fault::IgnoreTheHorizon))
    }

    fn after(&self, mut it: State, step: Step) -> Option<State> {
        let is_held =
            it.is_locked() || it.loader == Loader::Holding && !self.drops(Fault::HoldNoKey);
        match step {
            Step::Preview(who) if it.writers[who] == Writer::Idle => {
                it.writers[who] = Writer::Previewed(it.stored)
            }
            Step::Lock(who) if !is_held => {
                let Writer::Previewed(found) = it.writers[who] else {
                    return None;
                };
                it.writers[who] = self.lock(who, found);
            }
            Step::Commit(who) => {
                let Writer::Locked(written) = it.writers[who] else {
                    return None;
                };
                (it.stored, it.writers[who]) = (written, Writer::Committed);
                it.forget_previews();
            }
            Step::RollBack(who) if matches!(it.writers[who], Writer::Locked(_)) => {
                it.writers[who] = Writer::Idle
            }
            Step::Collect if it.stored == Stored::Tombstone => {
                (it.stored, it.is_past_the_horizon) = (Stored::Nothing, true)
            }
            Step::Capture if it.loader == Loader::Idle && self.may_load(&it) => {
                it.loader = Loader::Holding
            }
            Step::Capture if it.loader == Loader::Idle => it.loader = Loader::Left,
            Step::CommitLoad if it.loader == Loader::Holding => {
                (it.stored, it.loader) = (Stored::EntryOf(0), Loader::Committed);
                if !self.drops(Fault::TrustAPreview) {
                    it.forget_previews();
                }
            }
            Step::LoseLoad if it.loader == Loader::Holding => it.loader = Loader::Idle,
            _ => return None,
        }
        Some(it)
    }
}

impl Model for IndexLoad {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
        let of =
            |who| [Step::Preview, Step::Lock, Step::Commit, Step::RollBack].map(|step| step(who));
        let others = [
            Step::Collect,
            Step::Capture,
            Step::CommitLoad,
            Step::LoseLoad,
        ];
        for step in [of(0), of(1), others].concat() {
            if let Some(after) = self.after(*state, step) {
                next(step, after);
            }
        }
    }

    fn violation(&self, it: &State) -> Option<&'static str> {
        let [is_deleted, is_inserted] = it.writers.map(|it| it == Writer::Committed);
        let rows = [!is_deleted, is_inserted];
        let is_right = (0..2).all(|row| rows[row] == (it.stored == Stored::EntryOf(row)));
        (it.loader == Loader::Committed && !is_right).then_some("the index differs from its table")
    }
}

#[cfg(test)]
mod tests {
    use super::Fault::*;
    use super::*;
    use crate::search::shortest;

    #[test]
    fn a_loaded_entry_is_right_with_all_of_the_rules_and_only_so() {
        assert_eq!(shortest(&IndexLoad(None)).violation, None);
        for fault in [
            LeaveNoTombstone,
            LoadOverATombstone,
            LoadAtALockedKey,
            HoldNoKey,
            IgnoreTheHorizon,
            TrustAPreview,
        ] {
            assert!(
                shortest(&IndexLoad(Some(fault))).violation.is_some(),
                "{fault:?}"
            );
        }
    }
}
