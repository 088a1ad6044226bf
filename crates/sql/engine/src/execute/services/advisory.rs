//! Advisory locks: locks on keys that have no rows, spread over the shards like any others.

use base::{Key, TableId};
use coordinator::{Aim, Change, Holdings, IfHeld, Lock, Mode, Transaction, Written};
use types::{Advice, Advisory, Sharing, SqlState, Value, key};

use crate::effects::Effect;
use crate::execute::Context;
use crate::{Cause, Failure, SessionState};

/// About what one lock of a session takes at its coordinator.
const LOCK_BYTES: usize = 2 << 10;

impl SessionState {
    pub(crate) async fn unlock_all(&self) -> Result<(), Failure> {
        self.locks_charge.borrow_mut().set(0);
        Ok(self.locks.unlock_all().await?)
    }

    /// Releases locks that were taken by a run of a statement which is to leave no trace.
    pub(crate) async fn give_back_locks(
        &self,
        locks: impl IntoIterator<Item = (Key, Mode)>,
    ) -> Result<(), Failure> {
        for (key, mode) in locks {
            self.locks.unlock(key.clone(), mode).await?;
            self.effects.note(Effect::GaveBackSessionLock(key, mode));
        }
        self.count_locks();
        Ok(())
    }

    /// A statement that gets `40001` leaves no trace, whichever of its routines took a lock. Its client
    /// would take that again, and release it only once. A call that has committed is not to be run again.
    pub(crate) async fn leave_no_lock<T>(
        &self,
        outcome: Result<T, Failure>,
        earlier: Holdings,
    ) -> Result<T, Failure> {
        if let Err(failure) = &outcome
            && failure.error.state == SqlState::SERIALIZATION_FAILURE
            && failure.cause != Cause::Refused
            && !self.effects.has_committed()
        {
            Box::pin(self.give_back_locks(self.locks.gained_since(&earlier))).await?;
        }
        outcome
    }

    fn count_locks(&self) {
        (self.locks_charge.borrow_mut()).set(self.locks.count() * LOCK_BYTES);
    }
}

impl Context<'_> {
    pub(super) async fn advise(&self, call: Advisory, name: &[Value]) -> Result<Value, Failure> {
        if name.contains(&Value::Null) {
            return Ok(Value::Null);
        }
        let database = Value::Integer(self.session_state.database_oid.0.into());
        let parts = Value::Integer(name.len() as i64);
        let key = key::encode(
            TableId::ADVISORY_LOCKS,
            name.iter().chain([&database, &parts]),
        );
        let (mode, kind) = match call.sharing {
            Sharing::Shared => (Mode::Share, "ShareLock"),
            Sharing::Exclusive => (Mode::Update, "ExclusiveLock"),
        };
        let if_held = match call.advice {
            Advice::Lock | Advice::LockForTransaction => IfHeld::Wait,
            Advice::Try | Advice::TryForTransaction | Advice::Unlock => IfHeld::Skip,
        };
        let (locks, mut txn) = (&self.session_state.locks, self.txn().await);
        let is_done = match call.advice {
            Advice::LockForTransaction | Advice::TryForTransaction => {
                let aim = Aim::Key;
                let lock = Lock { mode, aim, if_held };
                let written = txn.write(vec![(key, Change::Lock(lock))]).await?;
                written != [Written::Skipped]
            }
            Advice::Lock | Advice::Try => {
                self.lock_for_session(txn.live()?, key, mode, if_held)
                    .await?
            }
            Advice::Unlock => {
                let was_held = locks.unlock(key, mode).await?;
                if was_held {
                    self.session_state.effects.note(Effect::ReleasedSessionLock);
                }
                was_held
            }
        };
        self.session_state.count_locks();
        if call.advice != Advice::Unlock {
            self.note_explicit_lock();
        }
        if call.advice == Advice::Unlock && !is_done {
            let message = format!("you don't own a lock of type {kind}");
            self.run.notices.borrow_mut().push(message);
        }
        Ok(match if_held {
            IfHeld::Wait | IfHeld::Evict { .. } => void(),
            IfHeld::Fail | IfHeld::Skip => is_done.into(),
        })
    }

    /// False if it was skipped.
    async fn lock_for_session(
        &self,
        txn: &Transaction,
        key: Key,
        mode: Mode,
        if_held: IfHeld,
    ) -> Result<bool, Failure> {
        let (locks, room) = (
            &self.session_state.locks,
            self.executor.memory.room_for_locks(),
        );
        room.check(LOCK_BYTES, (locks.count() + 1) * LOCK_BYTES)?;
        let is_taken = locks.lock(txn, key.clone(), mode, if_held).await?;
        if is_taken {
            (self.session_state.effects).note(Effect::TookSessionLock(key.clone(), mode));
            self.note_untold_session_lock(&key, mode);
            (self.statement()).inspect(|statement| statement.note_locked(key, mode));
        }
        Ok(is_taken)
    }

    pub(super) async fn unlock_all(&self) -> Result<Value, Failure> {
        self.session_state.unlock_all().await?;
        self.session_state.effects.note(Effect::ReleasedSessionLock);
        Ok(void())
    }
}

pub(super) fn void() -> Value {
    "".into()
}
