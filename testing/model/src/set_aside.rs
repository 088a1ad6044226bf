//! One replica has a commit that the oracles have lost, and only `recover` decides what becomes of it.
//!
//! The node can tell that its replica is suspect only until the recovery erases the oracles' evidence. So
//! `recover` first has the node save a quarantine mark, or evicts it if it is silent. It then chooses: the
//! replica is opened if the shard's other holders are evicted, and is set aside if they answer. They may
//! fall silent and return at any time until they are evicted.
//!
//! Half of the commit is in the replica's store, and half in its log. To set it aside, the node copies both,
//! labels the copy, flushes, erases the replica, removes the mark and opens the shard. It may crash at any
//! step, and its store then forgets any number of its newest writes. `recover` lists the copy, and may be
//! interrupted, or end while the node is down.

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
    RemoveTheMarkFirst,
    CopyAgainThoughLabelled,
    EndBeforeTheNodeHasStarted,
    TakeADraftForAFile,
    ListForEver,
    LeaveASilentNodeUnevicted,
    QuarantineOnlyInMemory,
    TakeSilenceForEviction,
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
    RemoveTheMark,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Work,
    /// So many of the store's unflushed writes survive.
    Crash(usize),
    Quarantine,
    EvictTheNode,
    EraseTheEvidence,
    /// The other holders of the shard fall silent, return, or are evicted.
    Others(Others),
    Choose,
    List,
    Interrupt,
    EndTheRecovery,
    EndWithoutTheNode,
}

/// The shard's other holders, whose log has diverged from this replica's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub enum Others {
    #[default]
    Answering,
    Silent,
    Evicted,
}

/// What `recover` has told this boot of the node.
#[derive(Clone, Copy, PartialEq, Hash)]
enum Choice {
    Open,
    SetAside,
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
    /// Whether the node's quarantine mark is on its disk.
    is_marked: bool,
    /// Whether `recover` has heard the node acknowledge that mark.
    was_quarantined: bool,
    is_evicted: bool,
    is_evidence_erased: bool,
    /// Whether this boot started with nothing to make it suspect its replica.
    is_unsuspecting: bool,
    others: Others,
    choice: Option<Choice>,
    /// How many tasks of setting aside the node has done since it started.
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

    /// Which halves of the commit the replica itself still has.
    fn replica(&self) -> Halves {
        [!self.store().is_erased, !self.is_log_erased]
    }

    fn is_waiting(&self) -> bool {
        !self.is_unsuspecting && !self.is_evicted && self.choice.is_none()
    }

    /// An opened replica discards the commit as the recovery ends.
    fn roll_back(&mut self) {
        self.keep_writes(self.unflushed);
        (self.stores[0].is_erased, self.is_log_erased) = (true, true);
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
pub const OPENED: &str = "a diverged replica is open beside holders that are not evicted";
pub const UNLISTED: &str = "a recovery has ended, and no file has the commit";
pub const REPEATED: &str = "two recoveries have listed the commit";

impl SetAside {
    fn drops(&self, rule: Fault) -> bool {
        self.0 == Some(rule)
    }

    fn tasks(&self) -> Vec<Task> {
        use Task::*;
        let keep = [CopyTheStore, CopyTheLog, Label, Flush];
        let mut tasks = [keep, [EraseTheStore, Flush, EraseTheLog, RemoveTheMark]].concat();
        match self.0 {
            Some(Fault::OpenTheReplica) => tasks = vec![RemoveTheMark],
            Some(Fault::OnlyErase) => tasks = tasks.split_off(keep.len()),
            Some(Fault::LeaveTheLog) => tasks.retain(|it| *it != CopyTheLog),
            Some(Fault::LabelFirst) => tasks[..3].rotate_right(1),
            Some(Fault::RemoveTheMarkFirst) => tasks.rotate_right(1),
            _ => {}
        }
        tasks
    }

    fn work(&self, it: &mut State) {
        let replica = it.replica();
        match self.tasks().get(it.done) {
            Some(Task::CopyTheStore) => it.write(|store| store.copy = [replica[0], false]),
            Some(Task::CopyTheLog) => it.write(|store| store.copy[1] = replica[1]),
            Some(Task::Label) => it.write(|store| store.label = Label::Unlisted),
            Some(Task::Flush) => it.keep_writes(it.unflushed),
            Some(Task::EraseTheStore) => it.write(|store| store.is_erased = true),
            Some(Task::EraseTheLog) => it.is_log_erased = true,
            Some(Task::RemoveTheMark) => it.is_marked = false,
            None => it.is_open = true,
        }
        it.done += 1;
    }

    /// Takes the node's next step towards opening its replica. `None` while it waits for `recover`.
    fn start(&self, it: &mut State) -> Option<()> {
        if !it.is_unsuspecting && it.choice? == Choice::SetAside {
            self.work(it);
        } else {
            (it.is_marked, it.is_open) = (false, true);
        }
        Some(())
    }

    /// What `recover` tells the node. `None` while it cannot choose.
    fn choose(&self, others: Others) -> Option<Choice> {
        match others {
            Others::Answering => Some(Choice::SetAside),
            Others::Evicted => Some(Choice::Open),
            Others::Silent => (self.drops(Fault::TakeSilenceForEviction)).then_some(Choice::Open),
        }
    }

    fn restart(&self, it: &mut State, surviving_writes: usize) {
        it.keep_writes(surviving_writes);
        let (tasks, label) = (self.tasks(), it.store().label);
        let is_copied = label != Label::None && !self.drops(Fault::CopyAgainThoughLabelled);
        let copying = tasks.iter().take_while(|it| **it != Task::Flush).count();
        (it.is_open, it.choice) = (false, None);
        it.is_unsuspecting = it.is_evidence_erased && !it.is_marked;
        it.done = if is_copied { copying } else { 0 };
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
            Step::Work => {
                require(!it.is_open && !it.is_evicted).and_then(|()| self.start(&mut it))?
            }
            Step::Quarantine => {
                require(it.is_waiting())?;
                it.is_marked = !self.drops(Fault::QuarantineOnlyInMemory);
                it.was_quarantined = true;
            }
            Step::EvictTheNode => (it.is_evicted, it.is_open) = (true, false),
            Step::EraseTheEvidence => {
                let is_held = it.was_quarantined || it.is_evicted;
                require(is_held || self.drops(Fault::LeaveASilentNodeUnevicted))?;
                it.is_evidence_erased = true;
            }
            Step::Others(next) => {
                require(it.others != Others::Evicted)?;
                it.others = next;
            }
            Step::Choose => {
                require(it.is_waiting() && it.was_quarantined && it.is_evidence_erased)?;
                it.choice = Some(self.choose(it.others)?);
            }
            Step::Crash(surviving_writes) => self.restart(&mut it, surviving_writes),
            Step::List => {
                require(it.is_open || self.drops(Fault::EndBeforeTheNodeHasStarted))?;
                require(it.is_evidence_erased && !it.is_evicted)?;
                // A replica that was opened has its later commits listed as any leader's are.
                it.draft = Some(it.replica().map(|has_half| has_half && it.is_open));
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
                if it.others == Others::Evicted {
                    it.roll_back();
                }
                self.restart(&mut it, 0);
            }
            Step::EndWithoutTheNode => {
                require(it.is_evidence_erased)?;
                (it.recoveries, it.draft) = (it.recoveries + 1, None);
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
        use Step::{Choose, Crash, EraseTheEvidence, EvictTheNode, Interrupt, List, Work};
        let crashes = (0..=state.unflushed).map(Crash);
        let others = [Others::Answering, Others::Silent, Others::Evicted].map(Step::Others);
        let choosing = [Step::Quarantine, EvictTheNode, EraseTheEvidence, Choose];
        let ending = [
            List,
            Interrupt,
            Step::EndTheRecovery,
            Step::EndWithoutTheNode,
        ];
        for step in (crashes.chain([Work]).chain(others).chain(choosing)).chain(ending) {
            if let Some(after) = self.after(*state, step) {
                next(step, after);
            }
        }
    }

    fn violation(&self, it: &State) -> Option<&'static str> {
        let (replica, copy) = (it.replica(), it.store().copy);
        let is_on_no_disk = (0..2).any(|half| !replica[half] && !copy[half]);
        let has_rivals = it.others != Others::Evicted;
        let verdicts = [
            (is_on_no_disk && it.files == 0, DESTROYED),
            (it.is_open && replica.contains(&true) && has_rivals, OPENED),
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
            (RemoveTheMarkFirst, OPENED),
            (CopyAgainThoughLabelled, DESTROYED),
            (EndBeforeTheNodeHasStarted, UNLISTED),
            (TakeADraftForAFile, UNLISTED),
            (LeaveASilentNodeUnevicted, OPENED),
            (QuarantineOnlyInMemory, OPENED),
            (TakeSilenceForEviction, OPENED),
            (ListForEver, REPEATED),
        ] {
            let found = shortest(&SetAside(Some(fault))).violation;
            assert_eq!(found, Some(violation), "{fault:?}");
        }
    }
}
