//! One transaction's stay at one leader.
//!
//! It has three parts. Its [`TxnState`] goes to the next leader as it is, in a handover or a split.
//! Its [`Holdings`] index its locks, which go as [`HandedLocks`](crate::locks::HandedLocks). The rest
//! is this leader's alone: the next one learns it from the transaction's requests, or starts afresh.

mod last_write;
mod stage;
mod state;

use std::cell::{Cell, Ref, RefCell, RefMut};
use std::sync::Arc;

use base::prefetch::prefetch;
use base::{Signal, Slot, TableId, Timestamp, TxnId};
use oracle::Ticket;
use protocol::{
    Caller, Edit, Effect, LockIncarnation, Principals, Progress, Refusal, Write, WriteBasis,
    Written,
};

pub use self::last_write::{LastWrite, WriteStatus};
pub use self::stage::Stage;
pub use self::state::TxnState;
use super::footprint::Footprint;
use super::own_history::OwnHistory;
use super::undo_log::UndoLog;
use super::{Holdings, Waiting};

pub struct Participant {
    pub txn: TxnId,
    state: RefCell<TxnState>,
    pub holdings: Holdings,
    pub waiting: Waiting,
    /// The number of the part that holds its writes and row locks, once that is on its way to the log.
    part: Cell<Option<u32>>,
    /// The ticket under which its rows have been marked here, even if they no longer are. The oracle may
    /// hold them under that.
    marked_under: Cell<Option<Ticket>>,
    /// For how many sweeps it has been [marked](Stage::Marked).
    marked_sweeps: Cell<u32>,
    /// What else holds locks for its session, as its latest request said.
    companions: RefCell<Option<Arc<[TxnId]>>>,
    /// The principals whom that request may evict, unless it may evict anyone.
    evictable: RefCell<Option<Arc<[u32]>>>,
    /// How many copies of write requests have arrived.
    copies: Cell<u64>,
    /// Sweeps since its coordinator was last heard from.
    silent_sweeps: Cell<u32>,
    /// Whether its coordinator has been heard from since its first write. Until then that may be a
    /// late copy, of a transaction that is over and so can be in no deadlock.
    is_known_to_live: Cell<bool>,
    /// Whether its client may have been told that it holds its locks, as a blind one's never is.
    is_interactive: Cell<bool>,
    /// Bytes used by its unspilled rows.
    pub footprint: Footprint,
    /// Bytes used by its row locks, its undo log and its history.
    pub notes_footprint: Footprint,
    pub fingerprints_footprint: Footprint,
    pub changed: Signal,
}

impl Participant {
    pub fn new(txn: TxnId, lock_incarnation: LockIncarnation) -> Self {
        Self {
            txn,
            state: TxnState::new(txn, lock_incarnation).into(),
            holdings: Holdings::default(),
            waiting: Waiting::default(),
            part: Cell::default(),
            marked_under: Cell::default(),
            marked_sweeps: Cell::default(),
            companions: RefCell::default(),
            evictable: RefCell::default(),
            copies: Cell::default(),
            silent_sweeps: Cell::default(),
            is_known_to_live: Cell::default(),
            is_interactive: Cell::default(),
            footprint: Footprint::of_rows(),
            notes_footprint: Footprint::default(),
            fingerprints_footprint: Footprint::default(),
            changed: Signal::default(),
        }
    }

    /// Stands for a transaction that only asks whether it could have a lock.
    pub fn onlooker(txn: TxnId, seniority: TxnId) -> Self {
        let mut onlooker = Self::new(txn, LockIncarnation::default());
        onlooker.state.get_mut().seniority = seniority;
        onlooker
    }

    /// Covers what a change of its stage touches.
    pub fn prefetch_stage(&self) {
        prefetch(&self.state);
        prefetch(&self.changed);
    }

    pub fn state(&self) -> Ref<'_, TxnState> {
        self.state.borrow()
    }

    /// Its state as the next leader is to find it, unless that needs only what is in the log.
    pub fn hand_over(&self) -> Option<TxnState> {
        // Every field is named, so that none can be added without a thought for the next leader.
        let Self {
            txn: _,
            state,
            // These are handed over by the lock table, and by the log.
            holdings: _,
            part: _,
            // The next leader takes these from its stage, and from the oracle.
            marked_under: _,
            marked_sweeps: _,
            // A request that was under way is sent again, and waits afresh.
            waiting: _,
            companions: _,
            evictable: _,
            copies: _,
            silent_sweeps: _,
            is_known_to_live: _,
            // The next leader assumes it.
            is_interactive: _,
            // These are counted again.
            footprint: _,
            notes_footprint: _,
            fingerprints_footprint: _,
            changed: _,
        } = self;
        let state = state.borrow();
        let stage = match state.stage.clone() {
            // One that was inherited with no handover state may have parts missing.
            _ if state.writes == 0 => return None,
            Stage::Preparing { ticket } | Stage::Prepared { ticket } => Stage::Preparing { ticket },
            Stage::Finishing { .. } | Stage::Gone(_) => return None,
            stage @ (Stage::Writing
            | Stage::Failed(_)
            | Stage::Marked { .. }
            | Stage::Carried { .. }) => stage,
        };
        Some(TxnState {
            stage,
            last_write: state.last_write.interrupted(),
            ..state.clone()
        })
    }

    /// Starts it as one of whose parts an earlier leader has logged one.
    pub fn inherit(&self, prepared: Stage) {
        let mut state = self.state.borrow_mut();
        assert!(state.writes == 0 && matches!(prepared, Stage::Prepared { .. }));
        state.stage = prepared;
        // News of its outcome has likely gone to the old leader, so it is asked for at once.
        self.silent_sweeps.set(u32::MAX);
    }

    /// Carries on from what an earlier leader has [handed over](Self::hand_over).
    pub fn take_up(&self, handed: TxnState) {
        let TxnState { stage, writes, .. } = self.state.replace(handed);
        let next = self.stage();
        let is_sound = match stage {
            Stage::Writing => {
                next.is_running() || matches!(next, Stage::Preparing { .. } | Stage::Carried { .. })
            }
            // It has parts in the log, so it cannot be writing still.
            Stage::Prepared { .. } => matches!(next, Stage::Preparing { .. }),
            _ => false,
        };
        assert!(
            writes == 0 && is_sound,
            "{:?}: {next:?} is handed over to {stage:?}",
            self.txn
        );
        self.is_interactive.set(next.is_running());
        self.marked_under.set(next.mark());
        self.silent_sweeps.set(0);
    }

    #[inline]
    pub fn stage(&self) -> Stage {
        self.state().stage.clone()
    }

    /// Takes one step through two-phase commit.
    pub fn enter(&self, next: Stage) {
        let stage = &mut self.state.borrow_mut().stage;
        assert!(
            stage.may_become(&next),
            "{:?}: {stage:?} to {next:?}",
            self.txn
        );
        self.marked_under.update(|earlier| next.mark().or(earlier));
        *stage = next;
        self.changed.notify();
    }

    /// Ends its being [marked](Stage::Marked), if it is. Its coordinator or the oracle must have shown
    /// that it will not commit on that promise.
    pub fn unmark(&self) {
        if matches!(self.state().stage, Stage::Marked { .. }) {
            self.enter(Stage::Writing);
        }
    }

    /// The ticket under which the oracle may hold its rows.
    pub fn marked_under(&self) -> Option<Ticket> {
        self.marked_under.get()
    }

    /// Says under which ticket the oracle holds its rows, or that it never will.
    pub fn set_marked_under(&self, ticket: Option<Ticket>) {
        self.marked_under.set(ticket);
    }

    /// Counts a sweep in which it is marked, and returns how many there have been.
    pub fn count_marked_sweep(&self) -> u32 {
        self.marked_sweeps.update(|sweeps| sweeps + 1);
        self.marked_sweeps.get()
    }

    /// Whether it has yet to begin to commit.
    pub fn is_running(&self) -> bool {
        self.state().stage.is_running()
    }

    pub fn check_writing(&self) -> Result<(), Refusal> {
        match &self.state().stage {
            Stage::Writing | Stage::Marked { .. } => Ok(()),
            Stage::Failed(why) | Stage::Gone(why) => Err(why.clone()),
            _ => Err(Refusal::LocksLost),
        }
    }

    /// Waits until `found` returns something, for as long as the transaction is writing.
    pub async fn while_writing<T>(&self, found: impl Fn() -> Option<T>) -> Result<T, Refusal> {
        let attempt = || self.check_writing().map(|()| found()).transpose();
        self.changed.wait_for(attempt).await
    }

    /// One of its changes as a reader must heed it, unless it is sure to commit above the reader's
    /// snapshot: it commits above its ticket, and above any snapshot read before it prepared.
    pub fn edit_for(&self, snapshot: Timestamp, effect: impl FnOnce() -> Effect) -> Option<Edit> {
        let stage = &self.state().stage;
        if base::planted!("read-past-a-mark") && stage.mark().is_some() {
            return None;
        }
        let ticket = stage.ticket()?;
        (ticket.0 < snapshot && !base::planted!("skip-prepared-row")).then(|| Edit {
            ticket,
            effect: effect(),
        })
    }

    pub fn part(&self) -> Option<u32> {
        self.part.get()
    }

    /// Its writes and row locks are on their way to the log, in this part. They go only once.
    pub fn note_part(&self, number: u32) {
        assert!(!self.is_running() && self.part.replace(Some(number)).is_none());
    }

    /// Its part is being finished.
    pub fn take_part(&self) -> Option<u32> {
        self.part.take()
    }

    /// The number of the next part that it logs.
    pub fn next_part(&self) -> u32 {
        let last_addition = self
            .holdings
            .additions()
            .iter()
            .filter_map(|it| it.part)
            .max();
        last_addition.max(self.part()).map_or(0, |last| last + 1)
    }

    /// Takes in what a request says of its transaction.
    pub fn describe(&self, request: &mut Write) {
        let mut state = self.state.borrow_mut();
        state.seniority = request.seniority;
        state.principals = request.principals;
        state.is_standing = request.write_basis == WriteBasis::Standing;
        state.history.open(request.views.as_deref());
        self.companions.replace(request.companions.take());
        self.evictable.replace(request.evictable.take());
        (self.is_interactive).set(request.write_basis != WriteBasis::Blind);
    }

    pub fn is_interactive(&self) -> bool {
        self.is_interactive.get()
    }

    pub fn is_earlier_run_of(&self, retry: &Self) -> bool {
        let state = self.state();
        self.txn < retry.txn && state.seniority == retry.state().seniority && !state.is_standing
    }

    pub fn may_evict(&self, holder: &Self) -> bool {
        let Principals(principals) = holder.state().principals;
        let is_listed = |listed: &Arc<[u32]>| principals.iter().any(|it| listed.contains(it));
        holder.is_running() && self.evictable.borrow().as_ref().is_none_or(is_listed)
    }

    pub fn companions(&self) -> Option<Arc<[TxnId]>> {
        self.companions.borrow().clone()
    }

    pub fn is_companion(&self, txn: TxnId) -> bool {
        (self.companions.borrow().as_ref()).is_some_and(|companions| companions.contains(&txn))
    }

    pub fn note_owned(&self, table: TableId) {
        let tables = &mut self.state.borrow_mut().owned_tables;
        if let Err(place) = tables.binary_search(&table) {
            tables.insert(place, table);
        }
    }

    pub fn undo_log_mut(&self) -> RefMut<'_, UndoLog> {
        RefMut::map(self.state.borrow_mut(), |it| &mut it.undo_log)
    }

    pub fn history_mut(&self) -> RefMut<'_, OwnHistory> {
        RefMut::map(self.state.borrow_mut(), |it| &mut it.history)
    }

    /// The memory that its undo log and its history take.
    pub fn undo_bytes(&self) -> usize {
        let state = self.state();
        state.undo_log.bytes() + state.history.bytes()
    }

    /// How many write requests it has begun.
    pub fn writes(&self) -> u32 {
        self.state().writes
    }

    /// Where it stands once it has made that many more requests than `caller` knows of.
    pub fn progress_after(&self, caller: Caller, requests: u32) -> Progress {
        let earlier = caller.progress.map_or(0, |progress| progress.writes);
        Progress {
            lock_incarnation: self.state().lock_incarnation,
            writes: earlier.saturating_add(requests),
        }
    }

    /// Whether that many write requests have run to their end. Having been answered is no proof:
    /// after a dismissal, a late copy of the first may be starting the transaction afresh.
    pub fn has_completed(&self, writes: u32) -> bool {
        let state = self.state();
        let is_midway = !matches!(
            state.last_write.status,
            WriteStatus::Done | WriteStatus::Forgotten
        );
        writes <= state.writes.saturating_sub(is_midway.into())
    }

    /// Makes the request that leads to `progress` the running one, unless a copy of it has run.
    /// A coordinator that sends a further request has given up the promise of the last.
    pub fn begin(&self, progress: Progress) -> bool {
        if progress.writes > self.writes() || base::planted!("unmark-for-a-late-copy") {
            self.unmark();
        }
        let TxnState {
            writes, last_write, ..
        } = &mut *self.state.borrow_mut();
        if *writes == progress.writes && matches!(last_write.status, WriteStatus::Interrupted) {
            base::rare!("shard: a write goes on where an earlier leader left it");
            if base::planted!("restart-an-interrupted-write") {
                last_write.rows.clear();
            }
        } else if *writes >= progress.writes && !base::planted!("repeat-a-repeated-write") {
            base::rare!("shard: a write arrives twice");
            return false;
        } else {
            *writes = progress.writes;
            last_write.rows.clear();
        }
        last_write.status = WriteStatus::Running;
        true
    }

    /// Makes room for so many more changes, so that its lists need not grow step by step.
    pub fn expect_changes(&self, count: usize) {
        if count > 1 {
            self.state.borrow_mut().last_write.rows.reserve_exact(count);
            self.holdings.keys.borrow_mut().reserve_exact(count);
        }
    }

    /// Says what the running request has made of its next row.
    pub fn note_written(&self, slot: Slot, written: Written) {
        self.state
            .borrow_mut()
            .last_write
            .rows
            .push((slot, written));
    }

    /// Says how its latest request has ended.
    pub fn conclude(&self, status: WriteStatus) {
        let mut state = self.state.borrow_mut();
        if state.is_standing && matches!(status, WriteStatus::Done) {
            // It will never wait again, and each of a session's locks names all the earlier ones.
            self.companions.take();
        }
        state.last_write.status = status;
        self.changed.notify();
    }

    /// What the first copy of a request answered, or will. Only the newest copy waits for that.
    pub async fn first_answer(&self, copy: Progress) -> Result<Vec<Written>, Refusal> {
        self.copies.update(|copies| copies + 1);
        self.changed.notify();
        let copies = self.copies.get();
        let answer = || {
            if self.writes() > copy.writes || self.copies.get() > copies {
                // Whoever still wants this answer will ask again.
                return Some(Err(Refusal::NotLeader(None)));
            }
            self.state().last_write.answer()
        };
        self.while_writing(answer).await?
    }

    /// Its coordinator has the answer to the write that led to `progress`.
    pub fn drop_answer(
        &self,
        Progress {
            lock_incarnation,
            writes,
        }: Progress,
    ) {
        let mut state = self.state.borrow_mut();
        let is_last = writes == state.writes || base::planted!("drop-a-later-answer");
        if lock_incarnation == state.lock_incarnation
            && is_last
            && matches!(state.last_write.status, WriteStatus::Done)
        {
            let (rows, status) = (Default::default(), WriteStatus::Forgotten);
            state.last_write = LastWrite { rows, status };
        }
    }

    /// Its coordinator is still at work on it.
    pub fn note_heard_from(&self) {
        self.silent_sweeps.set(0);
        self.is_known_to_live.set(true);
    }

    pub fn is_known_to_live(&self) -> bool {
        self.is_known_to_live.get()
    }

    /// Counts a sweep. Says whether more than `most` have passed in silence, and then counts afresh.
    pub fn is_silent_beyond(&self, most: u32) -> bool {
        let sweeps = self.silent_sweeps.get().saturating_add(1);
        self.silent_sweeps
            .set(if sweeps > most { 0 } else { sweeps });
        sweeps > most
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TXN: TxnId = TxnId(Timestamp(1));

    fn prepared() -> Participant {
        let (participant, ticket) = (
            Participant::new(TXN, LockIncarnation(1)),
            Ticket(Timestamp(2)),
        );
        participant.inherit(Stage::Prepared { ticket });
        participant
    }

    #[test]
    #[should_panic(expected = "to Gone")]
    fn a_prepared_transaction_is_never_dismissed_without_an_outcome() {
        prepared().enter(Stage::Gone(Refusal::LocksLost));
    }

    #[test]
    #[should_panic(expected = "Writing is handed over to Prepared")]
    fn nor_is_it_taken_for_one_that_is_still_writing() {
        prepared().take_up(TxnState::new(TXN, LockIncarnation(2)));
    }
}
