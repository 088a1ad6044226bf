//! A client's request to cancel, as a blind commit learns of it. That may run on another thread, and
//! cannot be dropped as a statement can.
//!
//! Since the flag is all that such a commit shares with its session, it also tells the session's
//! statistics under which name the commit waits for locks.

use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Context, Poll};

use base::{Timestamp, TxnId};
use futures_util::task::AtomicWaker;

/// Is raised, from any thread, when a client asks to cancel, until a statement heeds that.
#[derive(Default)]
pub struct CancelFlag {
    is_raised: AtomicBool,
    /// One is enough: a session has one commit at a time.
    waiter: AtomicWaker,
    /// The session's blind transaction, while that is being run in order. Zero stands for none.
    running: AtomicU64,
}

/// Names a session's blind transaction in its [`CancelFlag`], until this is dropped.
pub(crate) struct Running<'a>(&'a CancelFlag);

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.0.running.store(0, Ordering::SeqCst);
    }
}

impl CancelFlag {
    pub fn raise(&self) {
        self.is_raised.store(true, Ordering::SeqCst);
        self.waiter.wake();
    }

    /// Returns whether it was raised.
    pub fn lower(&self) -> bool {
        self.is_raised.swap(false, Ordering::SeqCst)
    }

    pub fn is_raised(&self) -> bool {
        self.is_raised.load(Ordering::SeqCst)
    }

    /// The blind transaction that may now be holding or waiting for locks on its session's behalf.
    pub fn running(&self) -> Option<TxnId> {
        let id = self.running.load(Ordering::SeqCst);
        (id != 0).then_some(TxnId(Timestamp(id)))
    }

    pub(crate) fn note_running(&self, txn: TxnId) -> Running<'_> {
        self.running.store(txn.start().0, Ordering::SeqCst);
        Running(self)
    }

    pub(crate) fn raised(&self) -> impl Future<Output = ()> {
        Raised(self)
    }
}

struct Raised<'a>(&'a CancelFlag);

impl Future for Raised<'_> {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        self.0.waiter.register(context.waker());
        match self.0.is_raised() {
            true => Poll::Ready(()),
            false => Poll::Pending,
        }
    }
}

impl Drop for Raised<'_> {
    /// A waker would keep its task's memory for as long as the session stayed idle.
    fn drop(&mut self) {
        self.0.waiter.take();
    }
}
