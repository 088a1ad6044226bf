//! A condition variable for the tasks of one thread.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::task::{Poll, Waker};

use smallvec::SmallVec;

/// Wakes its waiters in the order in which they came, so that a seed replays exactly.
#[derive(Default)]
pub struct Signal {
    notifications: Cell<u64>,
    waiters: RefCell<SmallVec<[Waker; 1]>>,
}

impl Signal {
    /// Makes every waiter look at its condition again.
    #[inline]
    pub fn notify(&self) {
        self.notifications.set(self.notifications.get() + 1);
        if !self.waiters.borrow().is_empty() {
            self.wake_waiters();
        }
    }

    fn wake_waiters(&self) {
        for waiter in self.waiters.borrow_mut().drain(..) {
            waiter.wake();
        }
    }

    /// Waits until `found` returns something, trying now and after each notification.
    pub async fn wait_for<T>(&self, mut found: impl FnMut() -> Option<T>) -> T {
        let mut listed_at = None;
        poll_fn(|context| {
            if let Some(value) = found() {
                return Poll::Ready(value);
            }
            let (now, waker) = (self.notifications.get(), context.waker());
            if listed_at.replace((now, waker.data())) != Some((now, waker.data())) {
                self.waiters.borrow_mut().push(waker.clone());
            }
            Poll::Pending
        })
        .await
    }

    /// Waits until `holds` does, trying now and after each notification.
    pub async fn wait_until(&self, mut holds: impl FnMut() -> bool) {
        self.wait_for(|| holds().then_some(())).await;
    }
}
