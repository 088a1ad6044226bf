//! What one session is doing.
//!
//! Its connection tells it of each batch, statement and transaction. The clock is read once for each:
//! a call's time runs from the end of the one before, or from its batch's arrival. Calls are counted
//! only once they can no longer be taken back, so that one which is run again unseen counts once.

use std::cell::{Cell, OnceCell, RefCell};
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use base::{Instant, Timestamp, TxnId};

use crate::reruns::Reruns;
use crate::traffic::CONSOLE_MARK;
use crate::{
    Load, Pid, Recorder, Scope, SessionRow, Signal, State, Statement, StatementCounts, StatementKey,
};

/// As PostgreSQL's `track_activity_query_size` is by default.
const MAX_SHOWN_BYTES: usize = 1024;
/// A longer pipeline is counted in parts. If it is then run again, its earlier parts count twice.
const MAX_UNCOUNTED_CALLS: usize = 256;
/// An idle session keeps room for this many.
const USUAL_CALLS: usize = 16;
/// Functions can raise any SQLSTATE. Past this many kinds, the rest count as one.
const MAX_ERROR_CODES: usize = 256;

pub struct Activity {
    recorder: Rc<Recorder>,
    role: u32,
    /// The name that its role had at its login.
    user: Box<str>,
    pub(crate) database: u32,
    /// When it logged in, by both clocks.
    connected: (Instant, Duration),
    client: OnceCell<Client>,
    progress: RefCell<Progress>,
    /// A timestamp from before it drew any numbers that may still be on their way to a shard.
    pub(crate) open_draw: Cell<Option<Timestamp>>,
}

/// A session's connection.
pub struct Client {
    pub pid: Pid,
    pub address: Option<SocketAddr>,
    pub signal: Box<dyn Fn(Signal)>,
    /// Those that may hold locks for it, or wait for any.
    pub transactions: Box<dyn Fn() -> Vec<TxnId>>,
}

/// Of a statement that has succeeded.
#[derive(Clone, Copy)]
pub struct Outcome {
    pub rows: u64,
    pub round_trips: u64,
    /// Whether it is part of a blind transaction.
    pub is_fast: bool,
}

/// Which statements are logged as slow, and how.
#[derive(Clone, Copy)]
pub struct SlowLog {
    pub threshold: Duration,
    pub shows_literals: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    Commit,
    Rollback,
}

#[derive(Default)]
struct Progress {
    state: State,
    state_changed: Instant,
    /// The time up to here has been charged to some call.
    mark: Instant,
    transaction_began: Option<Instant>,
    is_fast: bool,
    /// The last statement that began.
    shown: Option<(Rc<Statement>, StatementKey, Instant)>,
    /// Its text, if literals were taken out of that.
    original: String,
    application: String,
    calls: Vec<Call>,
    /// How many of `calls` have been begun in this run. The rest were taken back.
    begun: usize,
    reruns: Reruns,
}

struct Call {
    statement: Rc<Statement>,
    key: StatementKey,
    began: Instant,
    slow: Option<SlowLog>,
    spent: Duration,
    retries: u64,
    slow_path_reason: Option<&'static str>,
    outcome: Option<Outcome>,
}

impl Activity {
    pub fn new(recorder: &Rc<Recorder>, (role, user): (u32, &str), database: u32) -> Rc<Self> {
        let now = recorder.host.now();
        Rc::new(Self {
            recorder: recorder.clone(),
            role,
            user: user.into(),
            database,
            connected: (now, recorder.host.wall_clock()),
            client: OnceCell::new(),
            open_draw: Cell::default(),
            progress: RefCell::new(Progress {
                state_changed: now,
                ..Progress::default()
            }),
        })
    }

    /// Lists the session, for as long as it lives.
    pub fn attach(self: &Rc<Self>, client: Client) {
        self.recorder
            .sessions
            .borrow_mut()
            .insert(client.pid, Rc::downgrade(self));
        self.recorder
            .totals
            .borrow_mut()
            .databases
            .entry(self.database)
            .or_default()
            .logins += 1;
        assert!(self.client.set(client).is_ok(), "a session has one client");
    }

    pub fn add_to_footprint(self: &Rc<Self>, footprint: &mut base::prefetch::Footprint) {
        let calls = &self.progress.borrow().calls;
        footprint.add(&**self);
        footprint.add_room(calls, calls.capacity().min(USUAL_CALLS / 2));
    }

    /// Takes its session out of the list, for good.
    pub fn unlist(&self) {
        if let Some(client) = self.client.get() {
            self.recorder.sessions.borrow_mut().remove(&client.pid);
        }
    }

    pub fn name_application(&self, name: &str) {
        name.clone_into(&mut self.progress.borrow_mut().application);
    }

    /// The text that is being run, unless only a part of it has been kept.
    pub fn query(&self) -> Option<String> {
        let progress = self.progress.borrow();
        match &*progress.original {
            "" => (progress.shown.as_ref()?.0.whole.as_deref()).map(str::to_owned),
            text => (text.len() + size_of::<char>() <= MAX_SHOWN_BYTES).then(|| text.to_owned()),
        }
    }

    pub fn address(&self) -> Option<SocketAddr> {
        self.client.get()?.address
    }

    /// The client's messages have arrived.
    pub fn begin_batch(&self) {
        let (mut progress, now) = (self.progress.borrow_mut(), self.recorder.host.now());
        (progress.state, progress.state_changed, progress.mark) = (State::Active, now, now);
    }

    /// `original` is its text, if that had literals. It is logged if it proves to be `slow`.
    pub fn begin(
        &self,
        statement: &Rc<Statement>,
        scope: Scope,
        original: &str,
        slow: Option<SlowLog>,
    ) {
        let (progress, key) = (&mut *self.progress.borrow_mut(), statement.key_in(scope));
        if progress.begun >= MAX_UNCOUNTED_CALLS {
            self.count_calls(progress);
        }
        let mut taken_back = progress.calls[progress.begun..].iter();
        match taken_back.position(|it| it.key == key) {
            Some(place) => progress.begun += place + 1,
            None => {
                progress.calls.push(Call {
                    statement: statement.clone(),
                    key,
                    began: progress.mark,
                    slow,
                    spent: Duration::ZERO,
                    retries: 0,
                    slow_path_reason: None,
                    outcome: None,
                });
                progress.begun = progress.calls.len();
            }
        }
        let call = &mut progress.calls[progress.begun - 1];
        call.outcome = None;
        progress.shown = Some((statement.clone(), key, call.began));
        progress.transaction_began.get_or_insert(progress.mark);
        let original = if statement.is_secret { "" } else { original };
        original[..original.floor_char_boundary(MAX_SHOWN_BYTES)]
            .clone_into(&mut progress.original);
    }

    /// The running statement has succeeded. One that is fast has only been noted down, and is not
    /// worth a look at the clock: its time goes to its commit.
    pub fn end(&self, outcome: Outcome) {
        let progress = &mut *self.progress.borrow_mut();
        progress.is_fast |= outcome.is_fast;
        if !outcome.is_fast {
            progress.charge(self.recorder.host.now());
        }
        if let Some(call) = progress.running() {
            call.outcome.get_or_insert(outcome);
        }
    }

    /// It is about to draw from a sequence. `issued` is the latest timestamp that it knows to have been issued.
    pub fn note_draw(&self, issued: Timestamp) {
        let latest = &self.recorder.latest_timestamp;
        latest.update(|latest| latest.max(issued));
        self.open_draw.update(|open| open.or(Some(latest.get())));
    }

    /// Every row that has a number of its draws has reached its shard, and may have committed by `last_commit`.
    pub fn close_draws(&self, last_commit: Option<Timestamp>) {
        if let Some(start) = self.open_draw.take()
            && let Some(commit) = last_commit.filter(|commit| *commit > start)
        {
            let recorder = &self.recorder;
            recorder.committed_draws.borrow_mut().note(start, commit);
            (recorder.latest_timestamp).update(|latest| latest.max(commit));
        }
    }

    /// Says why the running statement keeps its transaction off the fast path.
    pub fn leave_fast_path(&self, reason: &'static str) {
        if let Some(call) = self.progress.borrow_mut().running() {
            call.slow_path_reason.get_or_insert(reason);
        }
    }

    /// Whether the audit log should be given a `line`, which it may have from a run that was taken back.
    pub fn is_first_run(&self, line: u64) -> bool {
        self.progress.borrow_mut().reruns.is_first_run(line)
    }

    /// The transaction goes back to its start, unseen by its client.
    pub fn retry(&self) {
        let progress = &mut *self.progress.borrow_mut();
        progress.charge(self.recorder.host.now());
        if let Some(call) = progress.running() {
            call.retries += 1;
        }
        (progress.begun, progress.is_fast) = (0, false);
        progress.reruns.take_back();
        self.recorder.totals.borrow_mut().load.retries += 1;
    }

    /// The client is being told of an error with this SQLSTATE.
    pub fn fail(&self, code: &str, is_conflict: bool) {
        let progress = &mut *self.progress.borrow_mut();
        progress.charge(self.recorder.host.now());
        self.count_calls(progress);
        progress.reruns.forget();
        let totals = &mut *self.recorder.totals.borrow_mut();
        totals.databases.entry(self.database).or_default().deadlocks += u64::from(code == "40P01");
        if progress.is_consoles() {
            return;
        }
        totals.load.traffic.conflicts += u64::from(is_conflict);
        let errors = &mut totals.load.errors;
        let has_room = errors.len() < MAX_ERROR_CODES || errors.contains_key(code);
        *errors
            .entry(if has_room { code } else { "other" }.to_owned())
            .or_default() += 1;
    }

    /// The transaction is over, if one had begun. An implicit commit's time goes to its last statement.
    pub fn end_transaction(&self, ending: Ending) {
        let progress = &mut *self.progress.borrow_mut();
        progress.reruns.confirm();
        let Some(began) = progress.transaction_began.take() else {
            return;
        };
        progress.charge(self.recorder.host.now());
        self.count_calls(progress);
        let (totals, is_fast) = (
            &mut *self.recorder.totals.borrow_mut(),
            std::mem::take(&mut progress.is_fast),
        );
        let database = totals.databases.entry(self.database).or_default();
        match ending {
            Ending::Commit if progress.is_consoles() => database.commits += 1,
            Ending::Commit => {
                database.commits += 1;
                totals.load.commits.record(progress.mark - began);
                totals.load.traffic.record(progress.mark - began);
                totals.load.fast_commits += u64::from(is_fast);
            }
            Ending::Rollback => {
                database.rollbacks += 1;
                totals.load.rollbacks += 1;
            }
        }
    }

    /// The client is being answered, and leaves the session in `state`.
    pub fn end_batch(&self, state: State) {
        if state == State::Idle {
            self.end_transaction(Ending::Commit);
        }
        let progress = &mut *self.progress.borrow_mut();
        self.count_calls(progress);
        progress.reruns.confirm();
        progress.calls.shrink_to(USUAL_CALLS);
        (progress.state, progress.state_changed) = (state, progress.mark);
    }

    fn count_calls(&self, progress: &mut Progress) {
        if progress.calls.is_empty() {
            return;
        }
        let (totals, mut active) = (&mut *self.recorder.totals.borrow_mut(), Duration::ZERO);
        let begun = std::mem::take(&mut progress.begun);
        for (place, call) in progress.calls[..begun].iter().enumerate() {
            if let Some(slow) = call.slow.filter(|it| call.spent >= it.threshold) {
                let has_original = place + 1 == begun && !progress.original.is_empty();
                let text = match slow.shows_literals {
                    true if has_original => &progress.original,
                    true => &*call.statement.written,
                    false => &*call.statement.general,
                };
                self.log_slow(call, text);
            }
            active += call.spent;
            totals.load.statements.record(call.spent);
            totals.count(call.key, &call.statement, call.counts());
        }
        progress.calls.clear();
        totals.databases.entry(self.database).or_default().active += active;
    }

    #[cold]
    fn log_slow(&self, call: &Call, statement: &str) {
        let (pid, milliseconds) = (
            self.client.get().map(|it| it.pid.0),
            call.spent.as_secs_f64() * 1e3,
        );
        let failed = call.outcome.is_none().then_some(true);
        let (user, from) = (&*self.user, self.address().map(tracing::field::display));
        tracing::info!(target: "slow", statement, user, from, pid, failed, "duration: {milliseconds:.3} ms");
    }

    pub(crate) fn add_to(&self, load: &mut Load, now: Instant) {
        let progress = self.progress.borrow();
        *load.sessions.entry(progress.state).or_default() += 1;
        let age = now - progress.transaction_began.unwrap_or(now);
        load.oldest_transaction = load.oldest_transaction.max(age);
    }

    /// Returns the session as it was, unless it is not that of `role`.
    pub(crate) fn signal(&self, role: u32, signal: Signal) -> Option<SessionRow> {
        let row = self.row().filter(|it| it.role == role)?;
        (self.client.get()?.signal)(signal);
        Some(row)
    }

    pub(crate) fn row(&self) -> Option<SessionRow> {
        let (client, progress) = (self.client.get()?, self.progress.borrow());
        let dated = |at: Instant| self.connected.1 + (at - self.connected.0);
        let shown = progress.shown.as_ref();
        Some(SessionRow {
            pid: client.pid,
            coordinator: String::new(),
            database: self.database,
            role: self.role,
            application: progress.application.clone(),
            address: client.address,
            state: progress.state,
            query: match shown {
                Some((statement, ..)) if progress.original.is_empty() => {
                    statement.written.to_string()
                }
                _ => progress.original.clone(),
            },
            query_id: shown.map(|(_, key, _)| key.query),
            connected: self.connected.1,
            transaction_began: progress.transaction_began.map(dated),
            query_began: shown.map(|(.., began)| dated(*began)),
            state_changed: dated(progress.state_changed),
            transactions: (client.transactions)(),
        })
    }
}

impl Drop for Activity {
    fn drop(&mut self) {
        self.end_transaction(Ending::Rollback);
        self.unlist();
    }
}

impl Progress {
    fn is_consoles(&self) -> bool {
        (self.shown.as_ref()).is_some_and(|it| it.0.written.starts_with(CONSOLE_MARK))
    }

    fn running(&mut self) -> Option<&mut Call> {
        self.calls[..self.begun].last_mut()
    }

    fn charge(&mut self, now: Instant) {
        let spent = now - std::mem::replace(&mut self.mark, now);
        if let Some(call) = self.running() {
            call.spent += spent;
        }
    }
}

impl Call {
    fn counts(&self) -> StatementCounts {
        let either_way = StatementCounts {
            retries: self.retries,
            slow_path_reason: self.slow_path_reason.map(Into::into),
            ..StatementCounts::default()
        };
        let Some(Outcome {
            rows,
            round_trips,
            is_fast,
        }) = self.outcome
        else {
            return StatementCounts {
                errors: 1,
                failed: self.spent,
                ..either_way
            };
        };
        StatementCounts {
            calls: 1,
            rows,
            total: self.spent,
            shortest: self.spent,
            longest: self.spent,
            squares: self.spent.as_secs_f64().powi(2),
            round_trips,
            fast_calls: is_fast.into(),
            ..either_way
        }
    }
}
