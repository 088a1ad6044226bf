//! Messages for a client that answer none of its requests.
//!
//! A statement's replies are taken back when its transaction is run again. These must be neither lost nor
//! repeated then, so they wait here, outside both the session's undo and the connection's output. The
//! connection sends them between transactions: before it says that it is ready, or at once if it is idle.

use std::cell::RefCell;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

use futures_util::task::AtomicWaker;
use types::SqlError;

/// One such message.
#[derive(Debug, PartialEq)]
pub enum Unsolicited {
    /// A warning about the session as a whole.
    Warning(SqlError),
}

/// The queue of one session. Its clones share it.
#[derive(Clone, Default)]
pub struct UnsolicitedQueue(Rc<Shared>);

#[derive(Default)]
struct Shared {
    messages: RefCell<Vec<Unsolicited>>,
    /// The connection, while it is idle.
    reader: AtomicWaker,
}

impl UnsolicitedQueue {
    pub(crate) fn push(&self, message: Unsolicited) {
        self.0.messages.borrow_mut().push(message);
        self.0.reader.wake();
    }

    pub fn is_empty(&self) -> bool {
        self.0.messages.borrow().is_empty()
    }

    /// Takes all that are waiting, oldest first.
    pub fn take(&self) -> Vec<Unsolicited> {
        self.0.messages.take()
    }

    /// Resolves once a message is waiting.
    pub async fn arrival(&self) {
        poll_fn(|context| {
            self.0.reader.register(context.waker());
            if self.is_empty() {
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
        assert_eq!(queue.take(), [warning("first"), warning("second")]);
        assert!(queue.is_empty());
    }
}
