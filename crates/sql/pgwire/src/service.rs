//! What a coordinator's connections share: the engine, and the list by which they are cancelled
//! or dismissed.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::task::{Poll, Waker};
use std::time::Duration;

use base::{HashMap, Host};
use coordinator::CancelFlag;
use engine::{Block, Engine, Login, Session, Severity};
use futures_lite::future::or;
use futures_util::task::AtomicWaker;
use stats::{Pid, Signal};
use tokio::io::{AsyncRead, AsyncWrite};
use types::{SqlError, SqlState};

use crate::admission::Admission;
use crate::authentication::Caller;
use crate::error::Error;
use crate::recoveries::Recoveries;
use crate::socket;
use crate::socket::HangUp;
use crate::startup;
use crate::wire::Replies;

const DRAIN_POLL: Duration = Duration::from_millis(10);
/// The last few of many seats are kept for superusers, so that one can get in to revoke whoever has
/// taken the rest.
const RESERVED_SEATS: usize = 3;
/// The pause between looks at whether each session could still log in. One is ended at the second
/// that finds it could not.
const LOGIN_REVIEW_PAUSE: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct Settings {
    /// A client beyond these is refused with 53300.
    pub max_connections: usize,
    /// With this many of one thread's connections at work, a new transaction waits for its turn.
    pub max_running: usize,
    /// How long it waits before it is refused with 53000. Longer than a failover takes.
    pub queue_timeout: Duration,
    /// How long a transaction is run again, unseen by its client, before its failure is reported.
    pub retry_timeout: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            max_connections: 20_000,
            max_running: 1024,
            queue_timeout: Duration::from_secs(5),
            retry_timeout: Duration::from_secs(10),
        }
    }
}

/// Speaks the PostgreSQL protocol on the streams that it is given.
#[derive(Clone)]
pub struct Service {
    pub(crate) host: Host,
    pub(crate) engine: Engine,
    pub(crate) settings: Settings,
    pub(crate) seats: Arc<Seats>,
    pub(crate) admission: Rc<Admission>,
    pub(crate) recoveries: Rc<Recoveries>,
}

impl Service {
    pub fn new(host: &Host, engine: Engine, settings: Settings, seats: Arc<Seats>) -> Self {
        host.spawn(review_logins(host.clone(), engine.clone(), seats.clone()));
        Self {
            host: host.clone(),
            recoveries: Recoveries::watch(host, &engine, &seats),
            engine,
            admission: Admission::new(settings.max_running, settings.queue_timeout).into(),
            settings,
            seats,
        }
    }

    /// Serves one client, in a task of its own, until it leaves. It is asked for no password.
    pub fn serve(&self, stream: impl AsyncRead + AsyncWrite + Unpin + 'static) {
        self.serve_watched(stream, None, None);
    }

    /// The same, for a stream that can tell when its client has gone.
    pub fn serve_watched(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + 'static,
        hang_up: HangUp,
        from: Option<SocketAddr>,
    ) {
        let (input, output) = socket::split(stream, hang_up);
        self.host
            .spawn(startup::serve(self.clone(), from, None, input, output));
    }

    /// Serves a client whose stream is encrypted, once it has proved that it knows its password.
    pub fn serve_secure(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + 'static,
        hang_up: HangUp,
        caller: Caller,
    ) {
        let (input, output) = socket::split(stream, hang_up);
        self.host.spawn(startup::serve(
            self.clone(),
            Some(caller.address),
            Some(Box::new(caller)),
            input,
            output,
        ));
    }

    pub fn recorder(&self) -> &stats::Recorder {
        self.engine.recorder()
    }

    pub fn coordinator(&self) -> &coordinator::Coordinator {
        self.engine.coordinator()
    }

    pub fn is_draining(&self) -> bool {
        self.seats.is_draining.load(Ordering::SeqCst)
    }

    /// Why this coordinator cannot serve a new client, if it cannot.
    pub async fn readiness(&self) -> Result<(), &'static str> {
        match self.is_draining() {
            true => Err("it is shutting down"),
            false => self.engine.readiness().await,
        }
    }

    pub fn seats(&self) -> Arc<Seats> {
        self.seats.clone()
    }

    /// Admits no more clients, on any thread, and dismisses each once it is between transactions.
    /// Resolves when all are gone.
    pub async fn drain(&self) {
        self.seats.announce(&self.seats.is_draining);
        while !self.seats.taken().is_empty() {
            self.host.sleep(DRAIN_POLL).await;
        }
    }

    /// Dismisses also those that are idle within a transaction.
    pub fn close(&self) {
        self.seats.announce(&self.seats.is_closed);
    }

    /// Finds room for a connection.
    pub(crate) fn admit(&self, session: &Session) -> Result<Seat, SqlError> {
        let mut taken = self.seats.taken();
        if self.seats.is_draining.load(Ordering::SeqCst) {
            let message = "the database system is shutting down";
            return Err(SqlError::new(SqlState::CANNOT_CONNECT_NOW, message));
        }
        let seats = self.settings.max_connections.min(u16::MAX.into());
        let reserved = match session.login_role().is_superuser {
            true => 0,
            false => RESERVED_SEATS.min(seats / 2),
        };
        if taken.len() + reserved >= seats {
            return Err(too_many_clients());
        }
        // From a random start, so that a pid from before a restart seldom names another session.
        let next = (self.seats.next).get_or_init(|| AtomicU16::new(self.host.random() as u16));
        let mut numbers = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        let number = numbers
            .find(|it| !taken.contains_key(it))
            .expect("there is room");
        let Pid(pid) = Pid::new(self.engine.recorder().coordinator(), number);
        let key = CancelKey((pid as u64) << 32 | self.host.random() >> 32);
        let cancellation = Arc::new(Cancellation {
            key,
            login: session.revocable_login(),
            ..Cancellation::default()
        });
        taken.insert(number, cancellation.clone());
        Ok(Seat {
            key,
            cancellation,
            unreported: RefCell::default(),
            seats: self.seats.clone(),
        })
    }
}

/// Ends the sessions that could no longer log in. Their statements are refused as it is, but they
/// would keep their locks and their seats for as long as they liked.
async fn review_logins(host: Host, engine: Engine, seats: Arc<Seats>) {
    let mut suspects: Vec<Arc<Cancellation>> = Vec::new();
    loop {
        host.sleep(LOGIN_REVIEW_PAUSE).await;
        let mut sessions = Vec::from_iter(seats.taken().values().cloned());
        sessions.retain(|it| it.login.is_some());
        let logins = BTreeSet::from_iter(sessions.iter().filter_map(|it| it.login));
        let Ok(revoked) = engine.revoked_among(logins).await else {
            continue;
        };
        let is_revoked = |it: &Arc<Cancellation>| it.login.is_some_and(|it| revoked.contains(&it));
        for session in suspects.into_iter().filter(is_revoked) {
            session.expel(expulsion);
        }
        suspects = sessions.into_iter().filter(is_revoked).collect();
    }
}

fn expulsion() -> SqlError {
    let message = "terminating connection because its role may no longer log in";
    SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
}

fn termination() -> SqlError {
    let message = "terminating connection due to administrator command";
    SqlError::new(SqlState::ADMIN_SHUTDOWN, message)
}

fn too_many_clients() -> SqlError {
    let message = "sorry, too many clients already";
    SqlError::new(SqlState::TOO_MANY_CONNECTIONS, message)
}

/// What to send, whatever it has said, to a client for whose socket there is no room.
pub fn refusal_for_lack_of_room() -> Vec<u8> {
    let mut replies = Replies::default();
    replies.report(Severity::Fatal, &too_many_clients());
    replies.bytes
}

/// The secret with which a client cancels its statement, from another connection. Its first half is
/// its session's [`Pid`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct CancelKey(pub u64);

impl CancelKey {
    pub fn pid(self) -> Pid {
        Pid((self.0 >> 32) as i32)
    }
}

/// The connections that have been admitted, on all of a coordinator's threads.
#[derive(Default)]
pub struct Seats {
    /// By their parts of their pids, which are given out in turn.
    taken: Mutex<HashMap<u16, Arc<Cancellation>>>,
    next: OnceLock<AtomicU16>,
    is_draining: AtomicBool,
    is_closed: AtomicBool,
    pub(crate) quotas: crate::quota::Quotas,
}

impl Seats {
    pub(crate) fn cancel(&self, key: CancelKey) {
        let taken = self.taken();
        let bystander = taken.values().next();
        let bystander = bystander.filter(|_| base::planted!("cancel-a-bystander"));
        let named = taken.get(&key.pid().seat());
        if let Some(cancellation) = bystander.or(named.filter(|it| it.key == key)) {
            cancellation.signal(Signal::Cancel);
        }
    }

    fn announce(&self, news: &AtomicBool) {
        news.store(true, Ordering::SeqCst);
        self.wake_all();
    }

    pub(crate) fn wake_all(&self) {
        for cancellation in self.taken().values() {
            cancellation.waiter.wake();
        }
    }

    fn taken(&self) -> MutexGuard<'_, HashMap<u16, Arc<Cancellation>>> {
        self.taken.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One connection's place among the [`Seats`], which it leaves when dropped.
pub struct Seat {
    pub key: CancelKey,
    cancellation: Arc<Cancellation>,
    /// A cancel or a timeout that stopped a statement whose answer was then taken back.
    unreported: RefCell<Option<SqlError>>,
    seats: Arc<Seats>,
}

/// One waker is enough: only the connection's own task ever waits.
#[derive(Default)]
struct Cancellation {
    key: CancelKey,
    request: Arc<CancelFlag>,
    login: Option<Login>,
    /// Why it must end. All that it runs is cancelled, and it is then dismissed.
    expulsion: OnceLock<fn() -> SqlError>,
    waiter: AtomicWaker,
}

impl Cancellation {
    fn signal(&self, signal: Signal) {
        match signal {
            Signal::Cancel => self.request.raise(),
            Signal::Terminate => return self.expel(termination),
        }
        self.waiter.wake();
    }

    fn expel(&self, reason: fn() -> SqlError) {
        self.expulsion.get_or_init(|| reason);
        // A blind commit that waits for a lock heeds only this.
        self.signal(Signal::Cancel);
    }
}

impl Seat {
    /// The way by which an operator stops this connection.
    pub fn signaller(&self) -> impl Fn(Signal) + use<> {
        let cancellation = self.cancellation.clone();
        move |signal| cancellation.signal(signal)
    }

    /// The way to have the connection's task woken by news for all seats.
    pub fn waker_slot(&self) -> impl Fn(&Waker) + use<> {
        let cancellation = self.cancellation.clone();
        move |waker| cancellation.waiter.register(waker)
    }

    pub fn add_to_footprint(&self, footprint: &mut base::prefetch::Footprint) {
        footprint.add(&*self.cancellation);
    }

    /// Forgets a request that came while there was nothing to cancel.
    pub fn ignore_cancellation(&self) {
        self.cancellation.request.lower();
        self.unreported.take();
    }

    pub fn cancel_flag(&self) -> Arc<CancelFlag> {
        self.cancellation.request.clone()
    }

    /// Has the next statement of this batch stop with `error`, of which the client has not been told.
    pub fn stop_again(&self, error: SqlError) {
        self.unreported.replace(Some(error));
    }

    /// Does as if its client had asked to cancel.
    pub fn cancel(&self) {
        self.cancellation.request.raise();
    }

    pub fn is_cancelled(&self) -> bool {
        self.cancellation.request.is_raised()
            || self.is_expelled()
            || self.unreported.borrow().is_some()
    }

    fn is_expelled(&self) -> bool {
        self.cancellation.expulsion.get().is_some()
    }

    /// Runs `work`, which waits for the client, unless the connection is expelled first.
    pub async fn unless_expelled(
        &self,
        work: impl Future<Output = std::io::Result<()>>,
    ) -> Result<(), Error> {
        let expelled = poll_fn(|context| {
            self.cancellation.waiter.register(context.waker());
            match self.is_expelled() {
                true => Poll::Ready(Err(Error::Closed)),
                false => Poll::Pending,
            }
        });
        or(async { Ok(work.await?) }, expelled).await
    }

    /// Resolves, to its last words, when a connection that is idle in `block` must end.
    pub async fn dismissed(&self, block: Block) -> SqlError {
        let news = match block {
            Block::Idle => &self.seats.is_draining,
            Block::Implicit | Block::Explicit | Block::Failed => &self.seats.is_closed,
        };
        poll_fn(|context| {
            self.cancellation.waiter.register(context.waker());
            if let Some(reason) = self.cancellation.expulsion.get() {
                return Poll::Ready(reason());
            }
            if news.load(Ordering::SeqCst) {
                return Poll::Ready(termination().with_hint("Connect to another coordinator."));
            }
            Poll::Pending
        })
        .await
    }

    /// Resolves, once for each request to cancel, to the error that answers it.
    pub async fn cancelled(&self) -> SqlError {
        poll_fn(|context| {
            self.cancellation.waiter.register(context.waker());
            if let Some(reason) = self.cancellation.expulsion.get() {
                return Poll::Ready(reason());
            }
            if let Some(error) = self.unreported.take() {
                return Poll::Ready(error);
            }
            if self.cancellation.request.lower() {
                let message = "canceling statement due to user request";
                return Poll::Ready(SqlError::new(SqlState::QUERY_CANCELED, message));
            }
            Poll::Pending
        })
        .await
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.seats.taken().remove(&self.key.pid().seat());
    }
}
