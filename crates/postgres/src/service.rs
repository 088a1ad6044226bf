//! What a coordinator's connections share: the engine, and the list by which they are cancelled.

use std::cell::{Cell, RefCell};
use std::collections::hash_map::Entry;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use base::{HashMap, Host};
use sql::Engine;
use tokio::io::{AsyncRead, AsyncWrite};
use value::{SqlError, SqlState};

use crate::admission::Admission;
use crate::socket;
use crate::startup;

#[derive(Clone, Debug)]
pub struct Settings {
    /// A client beyond these is refused with 53300.
    pub max_connections: usize,
    /// With this many connections at work, a new transaction waits for its turn.
    pub max_running: usize,
    /// How long it waits before it is refused with 53000. Longer than a failover takes.
    pub queue_patience: Duration,
    /// How long a transaction is run again, unseen by its client, before its failure is reported.
    pub rerun_patience: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            max_connections: 20_000,
            max_running: 1024,
            queue_patience: Duration::from_secs(5),
            rerun_patience: Duration::from_secs(10),
        }
    }
}

/// Speaks the PostgreSQL protocol on the streams that it is given.
#[derive(Clone)]
pub struct Service {
    pub(crate) host: Host,
    pub(crate) engine: Engine,
    pub(crate) settings: Settings,
    pub(crate) seats: Rc<Seats>,
    pub(crate) admission: Rc<Admission>,
}

impl Service {
    pub fn new(host: &Host, engine: Engine, settings: Settings) -> Self {
        Self {
            host: host.clone(),
            engine,
            admission: Admission::new(settings.max_running, settings.queue_patience).into(),
            settings,
            seats: Rc::default(),
        }
    }

    /// Serves one client, in a task of its own, until it leaves.
    pub fn serve(&self, stream: impl AsyncRead + AsyncWrite + Unpin + 'static) {
        let (input, output) = socket::split(Box::new(stream));
        self.host.spawn(startup::serve(self.clone(), input, output));
    }

    /// Finds room for a connection.
    pub(crate) fn admit(&self) -> Result<Seat, SqlError> {
        let mut taken = self.seats.0.borrow_mut();
        if taken.len() >= self.settings.max_connections {
            let message = "sorry, too many clients already";
            return Err(SqlError::new(SqlState::TOO_MANY_CONNECTIONS, message));
        }
        loop {
            // Clients take the first half for a process id, which is positive.
            let key = CancelKey(self.host.random() >> 1);
            if let Entry::Vacant(entry) = taken.entry(key) {
                let cancellation = Rc::<Cancellation>::default();
                entry.insert(cancellation.clone());
                let seats = self.seats.clone();
                return Ok(Seat {
                    key,
                    cancellation,
                    seats,
                });
            }
        }
    }
}

/// The secret with which a client cancels its statement, from another connection.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct CancelKey(pub u64);

/// The connections that have been admitted.
#[derive(Default)]
pub struct Seats(RefCell<HashMap<CancelKey, Rc<Cancellation>>>);

impl Seats {
    pub fn cancel(&self, key: CancelKey) {
        if let Some(cancellation) = self.0.borrow().get(&key) {
            cancellation.is_requested.set(true);
            if let Some(waiter) = cancellation.waiter.take() {
                waiter.wake();
            }
        }
    }
}

/// One connection's place among the [`Seats`], which it leaves when dropped.
pub struct Seat {
    pub key: CancelKey,
    cancellation: Rc<Cancellation>,
    seats: Rc<Seats>,
}

/// One waker is enough: only the connection's own task ever waits.
#[derive(Default)]
struct Cancellation {
    is_requested: Cell<bool>,
    waiter: Cell<Option<Waker>>,
}

impl Seat {
    /// Forgets a request that came while there was nothing to cancel.
    pub fn ignore_cancellation(&self) {
        self.cancellation.is_requested.set(false);
    }

    /// Resolves, once for each request to cancel, to the error that answers it.
    pub async fn cancelled(&self) -> SqlError {
        poll_fn(|context| {
            if self.cancellation.is_requested.take() {
                let message = "canceling statement due to user request";
                return Poll::Ready(SqlError::new(SqlState::QUERY_CANCELED, message));
            }
            self.cancellation.waiter.set(Some(context.waker().clone()));
            Poll::Pending
        })
        .await
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.seats.0.borrow_mut().remove(&self.key);
    }
}
