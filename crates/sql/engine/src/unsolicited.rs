//! Messages for a client that answer none of its requests.
//!
//! A statement's replies are taken back when its transaction is run again. These must be neither lost nor
//! repeated then, so they wait here, outside both the session's undo and the connection's output. The
//! connection sends them between transactions: before it says that it is ready, or at once if it is idle.
//!
//! A *dismissal* is no such message. A driver takes an error before ReadyForQuery for the answer to its
//! request, which may have committed. So the connection heeds one only once it is idle.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

use futures_util::task::AtomicWaker;
use types::SqlError;

use crate::{Charge, Notification};

/// One such message.
pub enum Unsolicited {
    /// A warning about the session as a whole.
    Warning(SqlError),
    /// A notification, with the charge for the memory that it takes while it waits.
    Notification(Rc<Notification>, Charge),
}

/// The queue of one session. Its clones share it.
#[derive(Clone, Default)]
pub struct UnsolicitedQueue(Rc<Shared>);

#[derive(Default)]
struct Shared {
    waiting: RefCell<Waiting>,
    /// The connection, while it is idle.
    reader: AtomicWaker,
}

#[derive(Default)]
struct Waiting {
    /// Oldest first. Empty after a dismissal.
    messages: VecDeque<Unsolicited>,
    /// What the notifications among them are charged for.
    bytes: usize,
    dismissal: Option<Box<SqlError>>,
}

impl Unsolicited {
    fn charged_bytes(&self) -> usize {
        match self {
            Self::Notification(_, charge) => charge.bytes(),
            Self::Warning(_) => 0,
        }
    }
}

impl UnsolicitedQueue {
    /// For a session that has missed a message, and must end with this error. All that is waiting is
    /// dropped, and so is all that comes later.
    pub fn dismiss(&self, last_words: SqlError) {
        let mut waiting = self.0.waiting.borrow_mut();
        *waiting = Waiting {
            dismissal: (waiting.dismissal.take()).or_else(|| Some(last_words.into())),
            ..Waiting::default()
        };
        self.0.reader.wake();
    }

    pub fn dismissal(&self) -> Option<SqlError> {
        self.0.waiting.borrow().dismissal.as_deref().cloned()
    }

    pub(crate) fn push(&self, message: Unsolicited) {
        let mut waiting = self.0.waiting.borrow_mut();
        if waiting.dismissal.is_some() {
            return;
        }
        waiting.bytes += message.charged_bytes();
        waiting.messages.push_back(message);
        self.0.reader.wake();
    }

    /// Drops the waiting notifications that are not wanted.
    pub(crate) fn retain_notifications(&self, is_wanted: impl Fn(&Notification) -> bool) {
        let Waiting {
            messages, bytes, ..
        } = &mut *self.0.waiting.borrow_mut();
        messages.retain(|it| !matches!(it, Unsolicited::Notification(it, _) if !is_wanted(it)));
        *bytes = messages.iter().map(Unsolicited::charged_bytes).sum();
    }

    /// The memory that the waiting notifications take.
    pub(crate) fn bytes(&self) -> usize {
        self.0.waiting.borrow().bytes
    }

    pub(crate) fn add_to_footprint(&self, footprint: &mut base::prefetch::Footprint) {
        footprint.add(&*self.0);
    }

    pub fn len(&self) -> usize {
        self.0.waiting.borrow().messages.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Takes the oldest message.
    pub fn pop(&self) -> Option<Unsolicited> {
        let mut waiting = self.0.waiting.borrow_mut();
        let message = waiting.messages.pop_front()?;
        waiting.bytes -= message.charged_bytes();
        if waiting.messages.is_empty() {
            waiting.messages.shrink_to_fit();
        }
        Some(message)
    }

    /// Resolves once a message is waiting, or the session has been dismissed.
    pub async fn arrival(&self) {
        poll_fn(|context| {
            self.0.reader.register(context.waker());
            if self.is_empty() && self.dismissal().is_none() {
                Poll::Pending
            } else {
                Poll::Ready(())
            }
        })
        .await;
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::task::{Context, Wake, Waker};

    use types::SqlState;

    use super::*;

    #[derive(Default)]
    struct Flag(AtomicBool);

    impl Wake for Flag {
        fn wake(self: Arc<Self>) {
            self.0.store(true, Ordering::Relaxed);
        }
    }

    #[test]
    fn a_message_wakes_the_idle_reader_and_is_taken_once_in_order() {
        let warning = |text| Unsolicited::Warning(SqlError::new(SqlState::WARNING, text));
        let (queue, flag) = (UnsolicitedQueue::default(), Arc::<Flag>::default());
        let (waker, mut arrival) = (Waker::from(flag.clone()), pin!(queue.arrival()));
        let mut context = Context::from_waker(&waker);
        assert!(arrival.as_mut().poll(&mut context).is_pending());
        queue.clone().push(warning("first"));
        queue.push(warning("second"));
        assert!(flag.0.load(Ordering::Relaxed));
        assert!(arrival.poll(&mut context).is_ready());
        for text in ["first", "second"] {
            assert!(matches!(queue.pop(), Some(Unsolicited::Warning(it)) if it.message == text));
        }
        assert!(queue.is_empty());
    }
}
