//! A data node makes way for a shard that others serve, while its own copy alone has a lost commit.
//!
//! Half of that commit is in the replica's store, and half in its log. The node copies both, labels the copy,
//! flushes, erases the replica, saves the merged map and opens the shard. It may crash at any step, and its
//! store then forgets any number of its newest writes. `recover` lists the copy, and may be interrupted,
//! or end while the node is down.

use crate::search::Model;

const MAX_UNFLUSHED: usize = 6;
const RECOVERIES: u8 = 3;

/// Each drops one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    OpenTheReplica,
    OnlyErase,
    LeaveTheLog,
    LabelFirst,
    SaveTheMapFirst,
    CopyAgainThoughLabelled,
    EndBeforeTheNodeHasStarted,
    TakeADraftForAFile,
    ListForEver,
    ForgetAMissedFork,
}

pub struct SetAside(pub Option<Fault>);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Task {
    CopyTheStore,
    CopyTheLog,
    Label,
    Flush,
    EraseTheStore,
    EraseTheLog,
    SaveTheMap,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Work,
    /// So many of the store's unflushed writes survive.
    Crash(usize),
    List,
    Interrupt,
    EndTheRecovery,
    EndWithoutTheNode,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Label {
    #[default]
    None,
    Unlisted,
    /// By the recovery that had so many before it.
    ListedIn(u8),
    Listed,
}

/// Whether something has the half from the store, and the half from the log.
type Halves = [bool; 2];
const WHOLE: Halves = [true; 2];

#[derive(Clone, Copy, Default, Hash)]
struct Store {
    is_erased: bool,
    copy: Halves,
    label: Label,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    /// The store as it was last flushed, and after each later write.
    stores: [Store; MAX_UNFLUSHED],
    unflushed: usize,
    is_log_erased: bool,
    is_map_saved: bool,
    /// How many tasks the node has done since it started.
    done: usize,
    is_open: bool,
    draft: Option<Halves>,
    recoveries: u8,
    /// Whether one has ended that took the node to be up.
    was_asked: bool,
    /// How many finished files have the whole commit.
    files: u8,
}

impl State {
    fn store(&self) -> Store {
        self.stores[self.unflushed]
    }

    fn write(&mut self, change: impl FnOnce(&mut Store)) {
        self.stores[self.unflushed + 1] = self.store();
        self.unflushed += 1;
        change(&mut self.stores[self.unflushed]);
    }

    fn note_listed(&mut self) {
        if let Label::Unlisted | Label::ListedIn(_) = self.store().label {
            let label = Label::ListedIn(self.recoveries);
            self.write(|store| store.label = label);
            self.keep_writes(self.unflushed);
        }
    }

    fn keep_writes(&mut self, count: usize) {
        (self.stores, self.unflushed) = ([self.stores[count]; MAX_UNFLUSHED], 0);
    }
}

pub const DESTROYED: &str = "no disk has the lost commit";
pub const OPENED: &str = "a lost history's replica is opened";
pub const UNLISTED: &str = "a recovery has ended, and no file has the commit";
pub const REPEATED: &str = "two recoveries have listed the commit";

impl SetAside {
    fn drops(&self, rule: Fault) -> bool {
        self.0 == Some(rule)
    }

    fn tasks(&self) -> Vec<Task> {
        use Task::*;
        let keep = [CopyTheStore, CopyTheLog, Label, Flush];
        let mut tasks = [keep, [EraseTheStore, Flush, EraseTheLog, SaveTheMap]].concat();
        match self.0 {
            Some(Fault::OpenTheReplica) => tasks = vec![SaveTheMap],
            Some(Fault::OnlyErase) => tasks = tasks.split_off(keep.len()),
            Some(Fault::LeaveTheLog) => tasks.retain(|it| *it != CopyTheLog),
            Some(Fault::LabelFirst) => tasks[..3].rotate_right(1),
            Some(Fault::SaveTheMapFirst) => tasks.rotate_right(1),
            _ => {}
        }
        tasks
    }

    fn work(&self, it: &mut State) {
        let replica = [!it.store().is_erased, !it.is_log_erased];
        match self.tasks().get(it.done) {
            Some(Task::CopyTheStore) => it.write(|store| store.copy = [replica[0], false]),
            Some(Task::CopyTheLog) => it.write(|store| store.copy[1] = replica[1]),
            Some(Task::Label) => it.write(|store| store.label = Label::Unlisted),
            Some(Task::Flush) => it.keep_writes(it.unflushed),
            Some(Task::EraseTheStore) => it.write(|store| store.is_erased = true),
            Some(Task::EraseTheLog) => it.is_log_erased = true,
            Some(Task::SaveTheMap) => it.is_map_saved = true,
            None => it.is_open = true,
        }
        it.done += 1;
    }

    fn restart(&self, it: &mut State, surviving_writes: usize) {
        it.keep_writes(surviving_writes);
        let (tasks, label) = (self.tasks(), it.store().label);
        let is_copied = label != Label::None && !self.drops(Fault::CopyAgainThoughLabelled);
        let copying = tasks.iter().take_while(|it| **it != Task::Flush).count();
        it.is_open = false;
        it.done = match (it.is_map_saved, is_copied) {
            (true, _) => tasks.len(),
            (false, true) => copying,
            (false, false) => 0,
        };
        if let Label::ListedIn(recovery) = label
            && recovery < it.recoveries
            && !self.drops(Fault::ListForEver)
        {
            it.write(|store| store.label = Label::Listed);
        }
    }

    /// `None` if the step cannot be taken.
    fn after(&self, mut it: State, step: Step) -> Option<State> {
        let require = |is_so: bool| is_so.then_some(());
        require(it.recoveries < RECOVERIES)?;
        match step {
            Step::Work => require(!it.is_open).map(|()| self.work(&mut it))?,
            Step::Crash(surviving_writes) => self.restart(&mut it, surviving_writes),
            Step::List => {
                require(it.is_open || self.drops(Fault::EndBeforeTheNodeHasStarted))?;
                it.draft = Some(Halves::default());
                if let Label::Unlisted | Label::ListedIn(_) = it.store().label {
                    it.draft = Some(it.store().copy);
                }
                if self.drops(Fault::TakeADraftForAFile) {
                    it.note_listed();
                }
            }
            Step::Interrupt => it.draft = None,
            Step::EndTheRecovery => {
                it.files += u8::from(it.draft.take()? == WHOLE);
                it.note_listed();
                (it.recoveries, it.was_asked) = (it.recoveries + 1, true);
                self.restart(&mut it, 0);
            }
            Step::EndWithoutTheNode => {
                (it.recoveries, it.draft) = (it.recoveries + 1, None);
                it.is_map_saved |= self.drops(Fault::ForgetAMissedFork);
                self.restart(&mut it, 0);
            }
        }
        Some(it)
    }
}

impl Model for SetAside {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
        use Step::*;
        let crashes = (0..=state.unflushed).map(Crash);
        for step in crashes.chain([Work, List, Interrupt, EndTheRecovery, EndWithoutTheNode]) {
            if let Some(after) = self.after(*state, step) {
                next(step, after);
            }
        }
    }

    fn violation(&self, it: &State) -> Option<&'static str> {
        let (replica, copy) = ([!it.store().is_erased, !it.is_log_erased], it.store().copy);
        let verdicts = [
            ((0..2).any(|half| !replica[half] && !copy[half]), DESTROYED),
            (it.is_open && replica.contains(&true), OPENED),
            (it.was_asked && it.files == 0, UNLISTED),
            (it.files > 1, REPEATED),
        ];
        verdicts.iter().find(|it| it.0).map(|it| it.1)
    }
}

#[cfg(test)]
mod tests {
    use super::Fault::*;
    use super::*;
    use crate::search::shortest;

    #[test]
    fn a_lost_historys_commit_is_kept_and_listed_once_with_all_of_its_rules_and_only_so() {
        let report = shortest(&SetAside(None));
        assert_eq!(report.violation, None, "{:?}", report.trace);
        for (fault, violation) in [
            (OpenTheReplica, OPENED),
            (OnlyErase, DESTROYED),
            (LeaveTheLog, DESTROYED),
            (LabelFirst, DESTROYED),
            (SaveTheMapFirst, OPENED),
            (CopyAgainThoughLabelled, DESTROYED),
            (EndBeforeTheNodeHasStarted, UNLISTED),
            (TakeADraftForAFile, UNLISTED),
            (ForgetAMissedFork, OPENED),
            (ListForEver, REPEATED),
        ] {
            let found = shortest(&SetAside(Some(fault))).violation;
            assert_eq!(found, Some(violation), "{fault:?}");
        }
    }
}
