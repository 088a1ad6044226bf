//! Makes a wire's connections, without ever losing its place in the peer's queue of callers.
//!
//! A wire gives up on a silent attempt within seconds, since a fresh one gets through a mended
//! partition soonest. But a peer whose port is flooded is silent too, and answers its callers in
//! order: one that always began again would never reach the front. So the oldest attempt is kept,
//! and each later one races it.

use std::cell::{Cell, RefCell};
use std::future::{pending, poll_fn};
use std::io;
use std::task::ready;
use std::time::Duration;

use base::network::Connection;
use base::{Host, Instant, LocalFuture};
use futures_lite::future::or;

/// The longest that a caller waits for its turn at a peer's port.
pub const MAX_QUEUEING: Duration = Duration::from_secs(30);

pub type Dialing = LocalFuture<'static, io::Result<Connection>>;

pub struct Dialer {
    dial: Box<dyn Fn() -> Dialing>,
    oldest: RefCell<Option<Attempt>>,
    is_refused: Cell<bool>,
}

struct Attempt {
    began: Instant,
    outcome: Dialing,
}

impl Dialer {
    /// `dial` makes one attempt.
    pub fn new(dial: impl Fn() -> Dialing + 'static) -> Self {
        Self {
            dial: Box::new(dial),
            oldest: RefCell::default(),
            is_refused: Cell::default(),
        }
    }

    /// Whether the last attempt that ended found the peer's machine up, and nothing listening.
    pub fn is_refused(&self) -> bool {
        self.is_refused.get()
    }

    /// If this is dropped, the next call carries on with the oldest attempt.
    pub async fn connect(&self, host: &Host) -> io::Result<Connection> {
        let outcome = self.race(host).await;
        let error = outcome.as_ref().err().map(io::Error::kind);
        self.is_refused
            .set(error == Some(io::ErrorKind::ConnectionRefused));
        outcome
    }

    async fn race(&self, host: &Host) -> io::Result<Connection> {
        let (began, outcome) = (host.now(), (self.dial)());
        let oldest = self.oldest.take();
        let Some(oldest) = oldest.filter(|it| began - it.began < MAX_QUEUEING) else {
            self.oldest.replace(Some(Attempt { began, outcome }));
            return self.outcome_of_oldest().await;
        };
        self.oldest.replace(Some(oldest));
        let oldest_succeeds = async {
            match self.outcome_of_oldest().await {
                Ok(connection) => Ok(connection),
                Err(_out_of_date) => pending().await,
            }
        };
        let outcome = or(oldest_succeeds, outcome).await;
        if outcome.is_ok() {
            self.oldest.take();
        }
        outcome
    }

    async fn outcome_of_oldest(&self) -> io::Result<Connection> {
        poll_fn(|context| {
            let mut oldest = self.oldest.borrow_mut();
            let attempt = oldest.as_mut().expect("a wire connects once at a time");
            let outcome = ready!(attempt.outcome.as_mut().poll(context));
            *oldest = None;
            outcome.into()
        })
        .await
    }
}
