//! One row under the oracle's log of decisions: additions, spills, handovers and splits.
//!
//! Two writers each add their own bit to the row. A serializable reader takes a snapshot, reads the
//! row, watches it, and commits. The shard changes leader twice, and the first leader, if deposed, serves
//! for as long as its lease lasts. Sweepers abort anybody at any time, and decisions are forgotten as
//! early as the mark allows. Logging is one step here: [`commit`](crate::commit) covers uncommitted tails.

mod state;

pub use self::state::Kind;
use self::state::{Hold, Leader, OPEN, Outcome, Phase, State, Timestamp, View, WRITERS, Watch};
use crate::search::Model;

#[derive(Clone, Copy, Debug)]
pub struct Row {
    pub kinds: [Kind; 2],
    pub fault: Option<Fault>,
}

/// Each drops one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    FoldPastAPreparedAddition,
    ReadPastAnUnfoldedAddition,
    WatchPastAnUnfoldedAddition,
    ForgetAnUnfoldedAddition,
    DateASpillByItsStart,
    ShowAnOrphanedSpill,
    SkipAPreparedSpill,
    UndoAPreparedSpill,
    PrepareAnOrphanedSpill,
    HandOverWithoutLocks,
    HandOverBelowADeadline,
    SplitWithoutPreparedRows,
    SplitBelowADeadline,
    ParentSpeaksForItsChild,
    ExpireAWatchBeforeItsDeadline,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    Election,
    Handover,
    Split,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Begin(usize),
    Write(usize),
    Prepare(usize),
    Acknowledge(usize),
    Commit(usize),
    Abort(usize),
    Dismiss(usize),
    Undo(usize),
    Finish(usize),
    Fold(usize),
    Forget(usize),
    Change(Change),
    OutlastTheLease,
    Snapshot,
    Read { at_deposed: bool },
    Ask(usize),
    Watch { at_deposed: bool },
    ExpireTheWatch,
    CommitTheReader,
}

const MAX_CHANGES: u8 = 2;

impl Row {
    /// Every pair of kinds.
    pub fn sound() -> Vec<(String, Self)> {
        use Kind::{Add, Lock, Spill};
        let pairs = [
            [Add, Add],
            [Add, Lock],
            [Add, Spill],
            [Lock, Lock],
            [Lock, Spill],
            [Spill, Spill],
        ];
        let named = |kinds: [Kind; 2]| {
            (
                format!("row-{:?}-{:?}", kinds[0], kinds[1]),
                Self { kinds, fault: None },
            )
        };
        pairs.map(named).into()
    }

    pub fn faulty() -> Vec<(String, Self)> {
        use Fault::*;
        let additions = [
            FoldPastAPreparedAddition,
            ReadPastAnUnfoldedAddition,
            WatchPastAnUnfoldedAddition,
            ForgetAnUnfoldedAddition,
        ];
        let spills = [
            DateASpillByItsStart,
            ShowAnOrphanedSpill,
            SkipAPreparedSpill,
            UndoAPreparedSpill,
            PrepareAnOrphanedSpill,
        ];
        let locks = [
            HandOverWithoutLocks,
            HandOverBelowADeadline,
            SplitWithoutPreparedRows,
            SplitBelowADeadline,
            ParentSpeaksForItsChild,
            ExpireAWatchBeforeItsDeadline,
        ];
        let mut all = Vec::new();
        for (kind, faults) in [
            (Kind::Add, &additions[..]),
            (Kind::Spill, &spills),
            (Kind::Lock, &locks),
        ] {
            let named = |&it: &Fault| {
                (
                    format!("{it:?}"),
                    Self {
                        kinds: [kind; 2],
                        fault: Some(it),
                    },
                )
            };
            all.extend(faults.iter().map(named));
        }
        all
    }

    fn planted(&self, fault: Fault) -> bool {
        self.fault == Some(fault)
    }

    /// Takes the step, or returns `None` if it cannot be taken.
    fn take(&self, it: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Begin(w) => it.begin(w),
            Step::Write(w) => self.write(it, w),
            Step::Prepare(w) => self.prepare(it, w),
            Step::Acknowledge(w) => it.acknowledge(w),
            Step::Commit(w) => it.commit(w),
            Step::Abort(w) => it.abort(w),
            Step::Dismiss(w) => it.replace_hold(w, Hold::Open, self.abandoned(w)),
            Step::Undo(w) => it.replace_hold(w, Hold::Orphan, Hold::None),
            Step::Finish(w) => self.finish(it, w),
            Step::Fold(w) => self.fold(it, w),
            Step::Forget(w) => self.forget(it, w),
            Step::Change(change) => self.change(it, change),
            Step::OutlastTheLease => it.outlast(),
            Step::Snapshot => it.take_snapshot(),
            Step::Read { at_deposed } => self.read(it, at_deposed),
            Step::Ask(w) => it.ask(w),
            Step::Watch { at_deposed } => self.watch(it, at_deposed),
            Step::ExpireTheWatch => {
                std::mem::take(&mut it.leader.is_watched).then_some(())?;
                if !self.planted(Fault::ExpireAWatchBeforeItsDeadline) {
                    it.reader.watch = Watch::Over;
                }
                Some(())
            }
            Step::CommitTheReader => it.commit_reader(),
        }
    }

    /// What is left of a write that will not commit. A spill's version is in the store until it is undone.
    fn abandoned(&self, w: usize) -> Hold {
        if self.kinds[w] == Kind::Spill {
            Hold::Orphan
        } else {
            Hold::None
        }
    }

    /// Only additions share the row.
    fn write(&self, it: &mut State, w: usize) -> Option<()> {
        let is_free = it.leader.holds[1 - w] == Hold::None || self.kinds == [Kind::Add; 2];
        (it.writers[w].phase == Phase::Begun && is_free).then_some(())?;
        it.leader.holds[w] = Hold::Open;
        it.leader.written[w] = it.leader.as_of(OPEN) | 1 << w;
        it.writers[w].phase = Phase::Written;
        Some(())
    }

    fn prepare(&self, it: &mut State, w: usize) -> Option<()> {
        (it.writers[w].phase == Phase::Written).then_some(())?;
        let is_lenient = self.planted(Fault::PrepareAnOrphanedSpill)
            || self.planted(Fault::HandOverWithoutLocks) && it.has_handed_over;
        match it.leader.holds[w] {
            Hold::Open => it.leader.holds[w] = Hold::Prepared,
            _ => is_lenient.then_some(())?,
        }
        it.writers[w].phase = Phase::Logged;
        Some(())
    }

    /// The current leader may take a forgotten ticket for an abort.
    fn finish(&self, it: &mut State, w: usize) -> Option<()> {
        (it.leader.holds[w] == Hold::Prepared).then_some(())?;
        let (writer, leader) = (it.writers[w], &mut it.leader);
        leader.holds[w] = match (writer.record?, self.kinds[w]) {
            _ if writer.is_forgotten => self.abandoned(w),
            (Outcome::Aborted, _) => self.abandoned(w),
            (Outcome::Committed(at), Kind::Add) => Hold::Unfolded {
                at,
                waits: leader.holds[1 - w] == Hold::Prepared,
            },
            (Outcome::Committed(at), _) => {
                let stamp = if self.planted(Fault::DateASpillByItsStart) {
                    writer.ticket
                } else {
                    at
                };
                leader.versions[w] = (stamp, leader.written[w]);
                Hold::None
            }
        };
        Some(())
    }

    /// An addition that prepared after this one's outcome came will commit above it.
    fn fold(&self, it: &mut State, w: usize) -> Option<()> {
        let Hold::Unfolded { at, waits } = it.leader.holds[w] else {
            return None;
        };
        match it.leader.holds[1 - w] {
            Hold::Prepared if waits && !self.planted(Fault::FoldPastAPreparedAddition) => {
                return None;
            }
            Hold::Unfolded { at: other, .. } if other < at => return None,
            _ => {}
        }
        it.leader.versions[w] = (at, it.leader.as_of(OPEN) | 1 << w);
        it.leader.holds[w] = Hold::None;
        Some(())
    }

    /// An addition is prepared in the log until it is folded.
    fn forget(&self, it: &mut State, w: usize) -> Option<()> {
        let is_settled = match it.leader.holds[w] {
            Hold::None | Hold::Open | Hold::Orphan => true,
            Hold::Prepared => it.has_split && self.planted(Fault::ParentSpeaksForItsChild),
            Hold::Unfolded { .. } => self.planted(Fault::ForgetAnUnfoldedAddition),
        };
        let writer = &mut it.writers[w];
        (is_settled && writer.record.is_some()).then(|| writer.is_forgotten = true)
    }

    /// Outcomes that are only in memory are lost, and asked for again. So are watches.
    fn change(&self, it: &mut State, change: Change) -> Option<()> {
        (it.changes < MAX_CHANGES && (change != Change::Election || it.deposed.is_none()))
            .then_some(())?;
        let Leader {
            holds, is_watched, ..
        } = it.leader;
        let is_planted = |at, fault| change == at && self.planted(fault);
        if change == Change::Election {
            it.deposed = Some((it.leader, OPEN));
        }
        it.leader.holds = WRITERS.map(|w| match holds[w] {
            Hold::Open
                if change == Change::Election
                    || is_planted(Change::Handover, Fault::HandOverWithoutLocks) =>
            {
                self.abandoned(w)
            }
            Hold::Prepared
                if is_planted(Change::Election, Fault::UndoAPreparedSpill)
                    || is_planted(Change::Split, Fault::SplitWithoutPreparedRows) =>
            {
                self.abandoned(w)
            }
            Hold::Unfolded { .. } => Hold::Prepared,
            other => other,
        });
        let is_cut_short = is_planted(Change::Handover, Fault::HandOverBelowADeadline)
            || is_planted(Change::Split, Fault::SplitBelowADeadline);
        it.is_outlasting |= change == Change::Election || is_watched && !is_cut_short;
        it.leader.is_watched = false;
        it.changes += 1;
        it.has_split |= change == Change::Split && self.planted(Fault::ParentSpeaksForItsChild);
        it.has_handed_over |= is_planted(Change::Handover, Fault::HandOverWithoutLocks);
        Some(())
    }

    /// A commit is above its ticket, so a row whose ticket is above the snapshot is passed unasked.
    fn read(&self, it: &mut State, at_deposed: bool) -> Option<()> {
        let (leader, snapshot) = (it.serving(at_deposed)?, it.reader.snapshot);
        it.reader.view.is_none().then_some(())?;
        let mut view = View {
            value: leader.as_of(snapshot),
            in_doubt: [0; 2],
        };
        for w in WRITERS {
            let is_passed =
                it.writers[w].ticket > snapshot || self.planted(Fault::SkipAPreparedSpill);
            match leader.holds[w] {
                Hold::Prepared if is_passed => {}
                Hold::Prepared if self.kinds[w] == Kind::Add => view.in_doubt[w] = 1 << w,
                Hold::Prepared => view.in_doubt[w] = leader.written[w],
                Hold::Unfolded { at, .. }
                    if at <= snapshot && !self.planted(Fault::ReadPastAnUnfoldedAddition) =>
                {
                    view.value |= 1 << w
                }
                Hold::Orphan
                    if self.planted(Fault::ShowAnOrphanedSpill)
                        && it.writers[w].ticket <= snapshot =>
                {
                    view.value = leader.written[w]
                }
                Hold::None | Hold::Open | Hold::Orphan | Hold::Unfolded { .. } => {}
            }
        }
        it.reader.view = Some(view);
        Some(())
    }

    fn watch(&self, it: &mut State, at_deposed: bool) -> Option<()> {
        let (leader, snapshot) = (it.serving(at_deposed)?, it.reader.snapshot);
        (it.reader.value().is_some() && it.reader.watch == Watch::None).then_some(())?;
        let last_commit = |w: usize| -> Timestamp {
            match leader.holds[w] {
                Hold::Unfolded { at, .. } if !self.planted(Fault::WatchPastAnUnfoldedAddition) => {
                    at
                }
                _ => leader.versions[w].0,
            }
        };
        WRITERS
            .iter()
            .all(|&w| last_commit(w) <= snapshot)
            .then_some(())?;
        // A deposed leader's deadline is within its lease, so it has passed if that has.
        (!at_deposed || it.deposed?.1 == OPEN).then_some(())?;
        it.reader.watch = Watch::Running {
            rivals: leader.holds.map(|it| it == Hold::Prepared),
        };
        it.leader.is_watched = !at_deposed;
        Some(())
    }
}

impl Model for Row {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
        let of_writer = [
            Step::Begin,
            Step::Write,
            Step::Prepare,
            Step::Acknowledge,
            Step::Commit,
            Step::Abort,
            Step::Dismiss,
            Step::Undo,
            Step::Finish,
            Step::Fold,
            Step::Forget,
            Step::Ask,
        ];
        let at_leader = |at_deposed| [Step::Read { at_deposed }, Step::Watch { at_deposed }];
        let steps = (of_writer.into_iter().flat_map(|step| WRITERS.map(step)))
            .chain([Change::Election, Change::Handover, Change::Split].map(Step::Change))
            .chain([false, true].into_iter().flat_map(at_leader))
            .chain([
                Step::OutlastTheLease,
                Step::Snapshot,
                Step::ExpireTheWatch,
                Step::CommitTheReader,
            ]);
        for step in steps {
            let mut after = *state;
            if self.take(&mut after, step).is_some() {
                next(step, after);
            }
        }
    }

    fn violation(&self, state: &State) -> Option<&'static str> {
        state.violation()
    }
}
