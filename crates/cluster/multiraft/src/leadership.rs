//! A state machine's handle on one term of leading, and the queues behind it.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use base::{GroupId, Host, Signal, Term, codec};
use serde::Serialize;

use crate::agenda::Agenda;
use crate::context::Context;
use crate::message::{Position, push_bytes};

/// A buffer that a longer command has grown is not kept.
const MAX_SCRATCH_BYTES: usize = 16 << 10;

/// The leadership ended first. A proposal may or may not commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this replica no longer leads its group")]
pub struct Deposed;

/// Good for one term. Once ended, it is ended for ever.
#[derive(Clone)]
pub struct Leadership(Rc<LeadershipState>);

struct LeadershipState {
    group: GroupId,
    term: Term,
    previous_term: Term,
    host: Host,
    agenda: Rc<Agenda>,
    lazy_delay: Duration,
    max_entry_bytes: usize,
    max_command_bytes: usize,
    drafts: RefCell<VecDeque<Draft>>,
    /// Whether the drafts are to be logged as soon as there is room. Otherwise a timer will see to them.
    are_drafts_due: Cell<bool>,
    /// Whether the commands that are being queued may wait for that timer.
    is_lazy: Cell<bool>,
    is_timer_set: Cell<bool>,
    /// Where a command is encoded, since its length goes before it.
    scratch: Cell<Vec<u8>>,
    /// Shared by all who have asked for a confirmation since the last round left.
    next_round: RefCell<Option<Outcome>>,
    is_copying: Cell<bool>,
    applied: Cell<Position>,
    /// The index up to which this replica's own log is synced.
    synced: Cell<u64>,
    sync_ended: Signal,
    end: Outcome,
}

/// A command on its way through the log.
#[derive(Clone)]
pub struct Appended {
    state: Rc<LeadershipState>,
    outcome: Outcome,
}

impl Appended {
    /// Whether one entry holds both commands, so that they resolve together.
    pub fn shares_entry_with(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.outcome.0, &other.outcome.0)
    }

    /// Resolves once it is committed, applied and in the store.
    pub async fn committed(self) -> Result<Position, Deposed> {
        self.outcome.clone().wait().await?;
        Ok(self.outcome.0.position.get())
    }

    /// Resolves once the leader has synced it, and never if the leader is deposed first.
    pub async fn synced(self) -> Position {
        let is_synced = |it: &Position| (1..=self.state.synced.get()).contains(&it.index);
        let position = || Some(self.outcome.0.position.get()).filter(is_synced);
        self.state.sync_ended.wait_for(position).await
    }
}

/// Commands that will share a log entry.
#[derive(Default)]
pub(crate) struct Draft {
    pub commands: Vec<u8>,
    pub outcome: Outcome,
}

/// A result that any number of callers wait for.
#[derive(Clone, Default)]
pub(crate) struct Outcome(Rc<Announcement>);

#[derive(Default)]
struct Announcement {
    result: Cell<Option<Result<(), Deposed>>>,
    /// Where the proposals were logged, once they have been.
    position: Cell<Position>,
    made: Signal,
}

impl Leadership {
    pub fn term(&self) -> Term {
        self.0.term
    }

    /// The term of the last entry before this term's. No leader since that one's has served.
    pub fn previous_term(&self) -> Term {
        self.0.previous_term
    }

    /// False once this replica knows that it no longer leads. It may be the last to know.
    pub fn is_current(&self) -> bool {
        self.0.end.0.result.get().is_none()
    }

    /// Queues `command` now, behind those of earlier calls, whether or not the future is polled.
    /// Resolves once it is committed, applied and in the store.
    ///
    /// The queue drains only as fast as the group commits, so callers bound what they have
    /// outstanding, and keep each command within [`base::Limits::command_bytes`].
    pub fn propose(&self, command: Vec<u8>) -> impl Future<Output = Result<(), Deposed>> + use<> {
        self.queue(&command).wait()
    }

    /// The same as [`propose`](Self::propose), but also says which entry holds the command.
    pub fn append(
        &self,
        command: Vec<u8>,
    ) -> impl Future<Output = Result<Position, Deposed>> + use<> {
        self.submit(command).committed()
    }

    /// The same, for a caller that also wants to hear when this replica has synced the command.
    pub fn submit(&self, command: Vec<u8>) -> Appended {
        let (state, outcome) = (self.0.clone(), self.queue(&command));
        Appended { state, outcome }
    }

    /// The same for a command that is yet to be encoded. A short one costs no allocation.
    pub fn submit_value(&self, command: &impl Serialize) -> Appended {
        let mut bytes = self.0.scratch.take();
        codec::encode_into(command, &mut bytes);
        let (state, outcome) = (self.0.clone(), self.queue(&bytes));
        if bytes.capacity() <= MAX_SCRATCH_BYTES {
            bytes.clear();
            self.0.scratch.set(bytes);
        }
        Appended { state, outcome }
    }

    /// Lets the commands that `work` proposes wait a few milliseconds, so that many share an entry.
    /// They keep their places in the one queue, and go at once with any later command that is not lazy.
    pub fn lazily<T>(&self, is_lazy: bool, work: impl FnOnce() -> T) -> T {
        let before = self.0.is_lazy.replace(is_lazy);
        let outcome = work();
        self.0.is_lazy.set(before);
        outcome
    }

    /// Has any commands that were proposed [lazily](Self::lazily) logged now.
    pub fn flush(&self) {
        if self.has_drafts() && !self.0.are_drafts_due.replace(true) {
            self.0.agenda.add(self.0.group);
        }
    }

    /// The last entry that this leader has applied, which is therefore committed.
    pub fn applied(&self) -> Position {
        self.0.applied.get()
    }

    fn queue(&self, command: &[u8]) -> Outcome {
        let fits_a_frame = command.len() <= self.0.max_command_bytes;
        assert!(fits_a_frame, "a command is too long");
        let state = &self.0;
        if !self.is_current() {
            return state.end.clone();
        }
        let mut drafts = state.drafts.borrow_mut();
        let fits = |last: &Draft| last.commands.len() + command.len() <= state.max_entry_bytes;
        if !drafts.back().is_some_and(fits) {
            drafts.push_back(Draft::default());
        }
        if state.is_lazy.get() && drafts.len() == 1 {
            self.set_timer();
        } else {
            state.are_drafts_due.set(true);
            state.agenda.add(state.group);
        }
        let draft = drafts.back_mut().expect("there is a draft with room");
        push_bytes(&mut draft.commands, command);
        draft.outcome.clone()
    }

    fn set_timer(&self) {
        if !self.0.is_timer_set.replace(true) {
            let (leadership, expiry) = (
                self.clone(),
                self.0
                    .host
                    .sleep(base::knobs::time(base::knobs::LAZY_US).unwrap_or(self.0.lazy_delay)),
            );
            self.0.host.spawn(async move {
                expiry.await;
                leadership.0.is_timer_set.set(false);
                leadership.flush();
            });
        }
    }

    /// Resolves once a majority has said, after this call, that it knows of no later term. So no
    /// successor had been elected when the call was made. It touches no disk.
    pub fn confirm(&self) -> impl Future<Output = Result<(), Deposed>> + use<> {
        if !self.is_current() {
            return self.0.end.clone().wait();
        }
        self.0.agenda.add(self.0.group);
        let mut round = self.0.next_round.borrow_mut();
        round.get_or_insert_default().clone().wait()
    }

    /// Says whether the commands are a long copy, which should not share links with other groups.
    pub fn set_copying(&self, is_copying: bool) {
        self.0.is_copying.set(is_copying);
    }

    pub fn ended(&self) -> impl Future<Output = ()> + use<> {
        let end = self.0.end.clone();
        async {
            let _deposed = end.wait().await;
        }
    }
}

/// The driver's side.
impl Leadership {
    pub(crate) fn new(context: &Context, group: GroupId, term: Term, previous_term: Term) -> Self {
        Self(Rc::new(LeadershipState {
            group,
            term,
            previous_term,
            host: context.host.clone(),
            agenda: context.agenda.clone(),
            lazy_delay: context.settings.lazy_delay,
            max_entry_bytes: context.settings.max_entry_bytes,
            max_command_bytes: context.host.limits().command_bytes(),
            drafts: RefCell::default(),
            are_drafts_due: Cell::default(),
            is_lazy: Cell::default(),
            is_timer_set: Cell::default(),
            scratch: Cell::default(),
            next_round: RefCell::default(),
            is_copying: Cell::default(),
            applied: Cell::default(),
            synced: Cell::default(),
            sync_ended: Signal::default(),
            end: Outcome::default(),
        }))
    }

    pub(crate) fn set_synced(&self, index: u64) {
        self.0.synced.set(index);
        self.0.sync_ended.notify();
    }

    pub(crate) fn set_applied(&self, position: Position) {
        self.0.applied.set(position);
    }

    pub(crate) fn is_copying(&self) -> bool {
        self.0.is_copying.get()
    }

    pub(crate) fn has_drafts(&self) -> bool {
        !self.0.drafts.borrow().is_empty()
    }

    pub(crate) fn has_due_drafts(&self) -> bool {
        self.0.are_drafts_due.get()
    }

    pub(crate) fn next_draft_bytes(&self) -> usize {
        (self.0.drafts.borrow().front()).map_or(0, |it| it.commands.len())
    }

    pub(crate) fn has_full_draft(&self) -> bool {
        self.0.drafts.borrow().len() > 1
    }

    /// The next draft, if it is due.
    pub(crate) fn take_draft(&self) -> Option<Draft> {
        let mut drafts = self.0.drafts.borrow_mut();
        let draft = drafts.pop_front_if(|_| self.has_due_drafts())?;
        self.0.are_drafts_due.set(!drafts.is_empty());
        Some(draft)
    }

    pub(crate) fn take_round(&self) -> Option<Outcome> {
        self.0.next_round.take()
    }

    /// Fails all later requests. Those already made may still succeed.
    pub(crate) fn seal(&self) {
        self.0.end.settle(Err(Deposed));
    }

    /// Fails every request that the driver has not taken, and all later ones.
    pub(crate) fn end(&self) {
        self.seal();
        self.0.are_drafts_due.set(false);
        let drafts = self.0.drafts.take().into_iter().map(|draft| draft.outcome);
        for outcome in drafts.chain(self.take_round()) {
            outcome.settle(Err(Deposed));
        }
    }
}

impl Outcome {
    pub fn set_position(&self, position: Position) {
        self.0.position.set(position);
    }

    pub fn settle(&self, result: Result<(), Deposed>) {
        self.0.result.set(Some(result));
        self.0.made.notify();
    }

    async fn wait(self) -> Result<(), Deposed> {
        self.0.made.wait_for(|| self.0.result.get()).await
    }
}
