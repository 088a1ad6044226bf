//! Lets a task tell whoever runs it that it is only waiting, and may be for a long time.
//!
//! A statement that is queued for another client's lock does no work, so it should not count
//! against the work that a coordinator takes on. Only the shard knows of the wait, many calls away
//! from the connection that cares. So an [`Observer`] is ambient, like a tracing span: it is in
//! force while the future that it watches is polled, and links carry its news between nodes.

use std::cell::RefCell;
use std::future::{pending, poll_fn};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Poll, Waker};
use std::time::Duration;

use futures_lite::future::or;

use crate::Host;

/// A shorter wait is part of ordinary work, and is not worth a message.
pub const BRIEF_WAIT: Duration = Duration::from_millis(20);

thread_local! {
    static CURRENT: RefCell<Option<Observer>> = const { RefCell::new(None) };
}

/// Hears that some work is waiting. It may be told from any thread.
#[derive(Clone, Default)]
pub struct Observer(Arc<News>);

#[derive(Default)]
struct News {
    is_unheard: AtomicBool,
    watcher: Mutex<Option<Waker>>,
}

impl News {
    fn watcher(&self) -> MutexGuard<'_, Option<Waker>> {
        self.watcher.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Observer {
    /// The observer of the future that is being polled, if it has one.
    pub fn current() -> Option<Self> {
        CURRENT.with_borrow(Clone::clone)
    }

    pub fn tell(&self) {
        self.0.is_unheard.store(true, Ordering::SeqCst);
        self.0.watcher().iter().for_each(Waker::wake_by_ref);
    }

    /// Runs `work`, and calls `on_wait` whenever that says that it is waiting. An observer watches one at a time.
    pub async fn watch<F: Future>(&self, work: Pin<&mut F>, on_wait: impl Fn()) -> F::Output {
        // Kept here too, so that most polls take no lock.
        let mut registered: Option<Waker> = None;
        let listening = poll_fn(|context| {
            let (news, waker) = (&self.0, context.waker());
            if !registered.as_ref().is_some_and(|it| it.will_wake(waker)) {
                *news.watcher() = Some(registered.insert(waker.clone()).clone());
            }
            if news.is_unheard.load(Ordering::SeqCst) {
                news.is_unheard.store(false, Ordering::SeqCst);
                on_wait();
            }
            Poll::Pending
        });
        or(observed_by(Some(self.clone()), work), listening).await
    }
}

/// Runs `work` on behalf of a task that `observer` is watching, perhaps on another thread.
pub async fn observed_by<F: Future>(
    mut observer: Option<Observer>,
    mut work: Pin<&mut F>,
) -> F::Output {
    poll_fn(|context| {
        let _in_force = InForce::enter(&mut observer);
        work.as_mut().poll(context)
    })
    .await
}

/// Runs `wait`, which depends on some client, and tells the observer unless it soon ends.
pub async fn announced<T>(host: &Host, wait: impl Future<Output = T>) -> T {
    let announcing = async {
        host.sleep(BRIEF_WAIT).await;
        announce();
        pending().await
    };
    or(wait, announcing).await
}

/// Tells the observer, if there is one, that this task is waiting.
pub fn announce() {
    Observer::current().inspect(Observer::tell);
}

/// Holds the observer that was displaced, and puts it back even if the poll panics.
struct InForce<'a>(&'a mut Option<Observer>);

impl<'a> InForce<'a> {
    fn enter(observer: &'a mut Option<Observer>) -> Self {
        *observer = CURRENT.replace(observer.take());
        Self(observer)
    }
}

impl Drop for InForce<'_> {
    fn drop(&mut self) {
        *self.0 = CURRENT.replace(self.0.take());
    }
}
