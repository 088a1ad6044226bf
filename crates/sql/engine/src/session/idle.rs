//! What happens to a session while it waits for its client: messages arrive for it, or it must end.

use std::cell::Cell;
use std::future::pending;

use base::LocalFuture;
use coordinator::TxnError;
use futures_lite::future::or;
use types::{SqlError, SqlState};

use super::{Block, Session};
use crate::Failure;

impl Session {
    pub fn unsolicited(&self) -> &crate::UnsolicitedQueue {
        &self.session_state.unsolicited
    }

    /// Whether there may be unsolicited messages to send before its client is told that it is ready.
    pub fn may_have_news(&self) -> bool {
        self.state.block == Block::Idle
            && (self.session_state.listener.is_active() || !self.unsolicited().is_empty())
    }

    /// Waits until the notifications that have committed by now are among its unsolicited messages.
    pub async fn catch_up_on_notifications(&self) {
        if self.session_state.listener.is_active() {
            self.engine.executor().hub().catch_up().await;
        }
    }

    /// Resolves to its last words, once it has been idle for too long or has lost an advisory lock or its
    /// temporary objects. Most sessions can suffer none of these, and pay nothing.
    /// No timeout ends it once `is_idle` is false.
    pub fn expiry<'a>(&'a self, is_idle: &'a Cell<bool>) -> Option<LocalFuture<'a, SqlError>> {
        let (timeouts, locks) = (
            self.session_state.variables.timeouts(),
            &self.session_state.locks,
        );
        let (timeout, state, kind) = match self.state.block {
            Block::Idle => (
                timeouts.idle_session,
                SqlState::IDLE_SESSION_TIMEOUT,
                "idle-session",
            ),
            Block::Implicit | Block::Explicit | Block::Failed => (
                timeouts.idle_in_transaction,
                SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                "idle-in-transaction",
            ),
        };
        let lease = self.session_state.draft.borrow().temporary_lease();
        if timeout.is_none() && !locks.guard_commits() && lease.is_none() {
            return None;
        }
        let timing_out = async move {
            match timeout {
                Some(timeout) => self.engine.host().sleep(timeout).await,
                None => pending().await,
            }
            if !is_idle.get() {
                return pending().await;
            }
            let message = format!("terminating connection due to {kind} timeout");
            SqlError::new(state, message)
        };
        let losing = async {
            locks.lost().await;
            Failure::from(TxnError::SessionLockLost).error
        };
        let lapsing = async move {
            match lease {
                Some(lease) => lease.lapsed().await,
                None => pending().await,
            }
        };
        Some(Box::pin(or(or(losing, lapsing), timing_out)))
    }
}
