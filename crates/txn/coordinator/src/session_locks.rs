//! Locks that outlive transactions: a session's advisory locks.
//!
//! Each is held by a *standing* transaction of its own, which locks one key, holds no snapshot and
//! never prepares. So it is queued for, handed over, kept alive and abandoned like any other.
//!
//! Like any other it also dies with its leader, and then another session may take the key. So each
//! transaction of the session locks the same keys for itself before it commits, and only then checks
//! that the standing ones still hold them. Its own locks are prepared with it. Whatever the session
//! commits has thus been guarded without a break.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use base::{Key, SharedCell, Signal, TxnId};
use futures_util::future::try_join_all;
use protocol::{Aim, Attest, Change, IfHeld, Lock, Mode, WriteBasis, Written};
use types::{SqlError, SqlState};

use crate::coordinator::Shared;
use crate::traffic::{Meter, RoundTrips};
use crate::{Coordinator, Interruption, Transaction, TxnError};

/// Every write of the session names them all.
const MAX_LOCKS: usize = 4096;
/// How often a session that holds any asks whether it still does.
const CHECK_EVERY: Duration = Duration::from_millis(500);
/// It asks about this many at a time, in rotation. A leader that dies takes all of its locks with it.
const MAX_WATCHED: usize = 64;

#[derive(Clone, Default)]
pub struct SessionLocks(Rc<State>);

/// How often a session held each lock, at some moment.
pub struct Holdings(BTreeMap<(Key, Mode), u64>);

#[derive(Default)]
struct State {
    held: SharedCell<BTreeMap<(Key, Mode), Standing>>,
    is_watched: Cell<bool>,
    is_lost: Cell<bool>,
    changed: Signal,
    /// The transaction that last [joined](Transaction::join) the session.
    latest: Cell<Option<TxnId>>,
    round_trips: RoundTrips,
}

struct Standing {
    holder: Transaction,
    /// How many more times it has been taken than released.
    count: u64,
}

impl SessionLocks {
    /// Whether the session holds any, or has lost one. If so, it must not commit blind.
    pub fn guard_commits(&self) -> bool {
        !self.is_empty() || self.is_lost()
    }

    /// Resolves once a lock is found lost. Nothing that the session writes can then commit.
    pub async fn lost(&self) {
        self.0.changed.wait_until(|| self.is_lost()).await;
    }

    pub fn add_to_footprint(&self, footprint: &mut base::prefetch::Footprint) {
        footprint.add(&*self.0);
    }

    pub fn count(&self) -> usize {
        self.0.held.borrow().len()
    }

    pub fn holdings(&self) -> Holdings {
        let held = self.0.held.borrow();
        Holdings(held.iter().map(|it| (it.0.clone(), it.1.count)).collect())
    }

    /// Each lock, as many times more as it is held now than `earlier`.
    pub fn gained_since(&self, earlier: &Holdings) -> Vec<(Key, Mode)> {
        let gains = self.holdings().0.into_iter().flat_map(|(lock, count)| {
            let gain = count.saturating_sub(earlier.0.get(&lock).copied().unwrap_or(0));
            std::iter::repeat_n(lock, gain as usize)
        });
        gains.collect()
    }

    /// The session's latest transaction, and then those that hold its advisory locks.
    pub fn transactions(&self) -> Vec<TxnId> {
        self.0
            .latest
            .get()
            .into_iter()
            .chain(self.holders())
            .collect()
    }

    /// How many its transactions have made to read or write rows, since this was last asked.
    pub fn take_round_trips(&self) -> usize {
        self.0.round_trips.take()
    }

    fn is_empty(&self) -> bool {
        self.0.held.borrow().is_empty()
    }

    fn is_lost(&self) -> bool {
        self.0.is_lost.get()
    }

    /// Takes a lock, in the course of the transaction `within`. False if it was skipped.
    pub async fn lock(
        &self,
        within: &Transaction,
        key: Key,
        mode: Mode,
        if_held: IfHeld,
    ) -> Result<bool, TxnError> {
        if !base::planted!("take-a-session-lock-while-stale") {
            within.check_fresh()?;
        }
        within.note_sight();
        let name = (key.clone(), mode);
        if let Some(standing) = self.0.held.borrow_mut().get_mut(&name) {
            standing.count += 1;
            return Ok(true);
        }
        if self.count() >= MAX_LOCKS {
            let message = format!("a session cannot hold more than {MAX_LOCKS} advisory locks");
            return Err(SqlError::new(SqlState::OUT_OF_MEMORY, message).into());
        }
        let (shared, aim) = (&within.shared, Aim::Key);
        let change = Change::Lock(Lock { mode, aim, if_held });
        let start = shared.while_holding_locks(shared.oracle.now()).await?;
        let mut holder = Transaction::new(shared, start, WriteBasis::Standing);
        (holder.seniority, holder.lock_timeout) = (within.seniority, within.lock_timeout);
        holder.company = Company::Of(self.holders().into_iter().chain([within.id]).collect());
        if holder.write(vec![(key, change)]).await? == [Written::Skipped] {
            return Ok(false);
        }
        holder.company = Company::Alone;
        let standing = Standing { holder, count: 1 };
        self.0.held.borrow_mut().insert(name, standing);
        if !self.0.is_watched.replace(true) {
            (shared.host).spawn(watch(shared.clone(), Rc::downgrade(&self.0)));
        }
        Ok(true)
    }

    /// False if the session does not hold it.
    pub async fn unlock(&self, key: Key, mode: Mode) -> Result<bool, TxnError> {
        let (name, held) = ((key, mode), &self.0.held);
        let Some(mut standing) = held.borrow_mut().remove(&name) else {
            return Ok(false);
        };
        standing.count -= 1;
        match standing.count {
            0 => self.release(standing).await?,
            _ => drop(held.borrow_mut().insert(name, standing)),
        }
        Ok(true)
    }

    pub async fn unlock_all(&self) -> Result<(), TxnError> {
        let held = self.0.held.take().into_values();
        try_join_all(held.map(|it| self.release(it))).await?;
        Ok(())
    }

    async fn release(&self, mut standing: Standing) -> Result<(), TxnError> {
        standing.holder.let_go().await.map_err(|_| self.lose())
    }

    fn holders(&self) -> Vec<TxnId> {
        let held = self.0.held.borrow();
        held.values().map(|it| it.holder.id).collect()
    }

    /// Fails unless every lock has been held without a break until after this call.
    async fn check(&self, shared: &Shared) -> Result<(), TxnError> {
        self.check_some(shared, 0, 1).await
    }

    /// The same, and it fails too for a loss that was found earlier.
    pub(crate) async fn confirm(&self, shared: &Shared) -> Result<(), TxnError> {
        match self.is_lost() {
            true => Err(TxnError::SessionLockLost),
            false => self.check(shared).await,
        }
    }

    /// As [`check`](Self::check), for every `step`th lock, from the `first`.
    async fn check_some(&self, shared: &Shared, first: usize, step: usize) -> Result<(), TxnError> {
        let ask = |((key, _), Standing { holder, .. }): (&(Key, Mode), &Standing)| {
            let (slot, txn) = (key.slot(), holder.id);
            let progress = holder.progress.get(shared.router.route(slot).slots);
            let progress = progress.expect("it has locked its key");
            async move {
                match shared.router.call_at(slot, Attest { txn, progress }).await {
                    // It may have been released meanwhile.
                    Err(_) if self.holders().contains(&txn) => Err(self.lose()),
                    _ => Ok(()),
                }
            }
        };
        let questions = Vec::from_iter(
            self.0
                .held
                .borrow()
                .iter()
                .skip(first)
                .step_by(step)
                .map(ask),
        );
        try_join_all(questions).await.map(drop)
    }

    fn lose(&self) -> TxnError {
        base::rare!("txn: a session finds an advisory lock lost");
        self.0.is_lost.set(true);
        self.0.changed.notify();
        TxnError::SessionLockLost
    }
}

async fn watch(shared: Rc<Shared>, state: Weak<State>) {
    for round in 0.. {
        shared.host.sleep(CHECK_EVERY).await;
        let Some(locks) = state.upgrade().map(SessionLocks) else {
            return;
        };
        if locks.is_empty() || locks.is_lost() {
            return locks.0.is_watched.set(false);
        }
        let step = locks.count().div_ceil(MAX_WATCHED);
        let _noted = locks.check_some(&shared, round % step, step).await;
    }
}

/// What else holds locks for a transaction's session.
#[derive(Default)]
pub enum Company {
    #[default]
    Alone,
    Session(SessionLocks),
    /// That of a standing transaction while it takes its lock, or of one that acts on behalf of another.
    Of(Arc<[TxnId]>),
}

impl Company {
    pub fn companions(&self) -> Option<Arc<[TxnId]>> {
        match self {
            Self::Session(locks) if !locks.is_empty() => Some(locks.holders().into()),
            Self::Of(companions) => Some(companions.clone()),
            Self::Alone | Self::Session(_) => None,
        }
    }

    /// The session's locks, if a commit must heed them.
    pub fn guards(&self) -> Option<SessionLocks> {
        match self {
            Self::Session(locks) if locks.guard_commits() => Some(locks.clone()),
            _ => None,
        }
    }
}

impl Coordinator {
    /// Starts a transaction that commits by itself, while `own` waits for it. Its waits are those of
    /// `own` to the deadlock detectors, to the lock timeout and to whoever lists a session's waits.
    pub async fn begin_on_behalf_of(&self, own: &Transaction) -> Result<Transaction, TxnError> {
        let mut txn = self.begin().await?;
        let companions = own.company.companions().unwrap_or_default();
        txn.company = Company::Of(companions.iter().copied().chain([own.id]).collect());
        (txn.seniority, txn.lock_timeout) = (own.seniority, own.lock_timeout);
        txn.predecessor = own.predecessor.clone();
        Ok(txn)
    }
}

impl Transaction {
    /// Makes it a transaction of the session that has these locks.
    pub fn join(&mut self, locks: &SessionLocks) {
        self.company = Company::Session(locks.clone());
        locks.0.latest.set(Some(self.id));
        self.meter = Meter::counting(&locks.0.round_trips);
    }

    /// Has the session's locks guard its commit.
    pub(crate) async fn take_up(&mut self, locks: SessionLocks) -> Result<(), TxnError> {
        let lock = |(key, mode): &(Key, Mode)| {
            let (mode, aim, if_held) = (*mode, Aim::Key, IfHeld::Skip);
            (key.clone(), Change::Lock(Lock { mode, aim, if_held }))
        };
        let changes = locks.0.held.borrow().keys().map(lock).collect();
        let is_whole = base::planted!("commit-without-the-sessions-locks")
            || !self.write(changes).await?.contains(&Written::Skipped);
        if !base::planted!("trust-the-sessions-locks") {
            locks.check(&self.shared).await?;
        }
        match (locks.is_lost(), is_whole) {
            (true, _) => Err(TxnError::SessionLockLost),
            // The session's last transaction has failed, and is still letting go.
            (false, false) => Err(TxnError::Interrupted(Interruption::LocksLost)),
            (false, true) => Ok(()),
        }
    }
}
