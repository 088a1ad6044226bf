//! A port whose callers are greeted on the answering thread, and only then handed to its owner.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};
use std::{future, io, mem};

use base::Address;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::handshakes::ANSWERING;
use crate::lobby::{Headway, Lobby, Ticket};
use crate::{Acceptor, descriptors};

/// Refusals cost a stranger nothing, so no more than this many a second are logged one by one.
const MAX_LOGGED_REFUSALS: u32 = 10;

/// Dropping it closes the port.
pub struct Door<T> {
    greeted: mpsc::Receiver<(T, Ticket)>,
    accepting: JoinSet<()>,
}

impl<T: Send + 'static> Door<T> {
    /// Runs `greet` on each caller, who cannot be displaced for the length of `grace`. It returns
    /// `None` for one that it has dealt with itself, and an error for one that it refuses.
    pub fn open<Greeting>(
        address: &Address,
        grace: Duration,
        greet: impl Fn(TcpStream, SocketAddr) -> Greeting + Send + 'static,
    ) -> io::Result<Self>
    where
        Greeting: Future<Output = io::Result<Option<T>>> + Send + 'static,
    {
        Self::open_with(Acceptor::bind, address, (grace, Headway::default()), greet)
    }

    /// The same, on the socket that `bind` makes, and with more grace while callers make `headway`.
    pub fn open_with<Greeting>(
        bind: impl FnOnce(&Address) -> io::Result<Acceptor>,
        address: &Address,
        (grace, headway): (Duration, Headway),
        greet: impl Fn(TcpStream, SocketAddr) -> Greeting + Send + 'static,
    ) -> io::Result<Self>
    where
        Greeting: Future<Output = io::Result<Option<T>>> + Send + 'static,
    {
        let _there = ANSWERING.enter();
        let acceptor = bind(address)?;
        let capacity = descriptors::max_strangers();
        let (lobby, (owner, greeted)) = (Lobby::new(capacity, headway), mpsc::channel(capacity));
        let refusals = Arc::new(Refusals::at(address));
        let mut accepting = JoinSet::new();
        accepting.spawn(async move {
            loop {
                let socket = acceptor.next().await;
                let Ok(from) = socket.peer_addr() else {
                    continue;
                };
                let ticket = lobby.enter(from.ip(), grace).await;
                let (greeting, owner) = (greet(socket, from), owner.clone());
                tokio::spawn(attend(greeting, from, ticket, owner, refusals.clone()));
                // Handshakes that can go on come first. A crowd waits in the kernel's queue,
                // where its grace does not run.
                tokio::task::yield_now().await;
            }
        });
        Ok(Self { greeted, accepting })
    }

    /// The next caller that was greeted. It counts as a stranger until its ticket is dropped.
    pub async fn next(&mut self) -> (T, Ticket) {
        match self.greeted.recv().await {
            Some(caller) => caller,
            None => future::pending().await,
        }
    }

    /// Returns once the port is free.
    pub async fn close(mut self) {
        self.accepting.shutdown().await;
    }
}

async fn attend<T>(
    greeting: impl Future<Output = io::Result<Option<T>>>,
    from: SocketAddr,
    mut ticket: Ticket,
    owner: mpsc::Sender<(T, Ticket)>,
    refusals: Arc<Refusals>,
) {
    let outcome = tokio::select! {
        biased;
        outcome = greeting => outcome,
        () = ticket.revoked() => Err(io::Error::other("it was too slow to show who it is")),
    };
    match outcome {
        Ok(Some(caller)) => drop(owner.send((caller, ticket)).await),
        Ok(None) => {}
        // A health check connects and leaves.
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {}
        Err(error) => refusals.log(from, &error),
    }
}

struct Refusals {
    port: Address,
    /// When the present second began, and how many it has seen.
    recent: Mutex<(Instant, u32)>,
}

impl Refusals {
    fn at(port: &Address) -> Self {
        Self {
            port: port.clone(),
            recent: Mutex::new((Instant::now(), 0)),
        }
    }

    fn log(&self, from: SocketAddr, reason: &io::Error) {
        let port = &self.port;
        let (since, count) = &mut *self.recent.lock().unwrap_or_else(PoisonError::into_inner);
        if since.elapsed() >= Duration::from_secs(1) {
            *since = Instant::now();
            let unlogged = mem::take(count).saturating_sub(MAX_LOGGED_REFUSALS);
            if unlogged > 0 {
                tracing::warn!(target: "audit", %port, "refused {unlogged} more callers");
            }
        }
        *count += 1;
        if *count <= MAX_LOGGED_REFUSALS {
            tracing::warn!(target: "audit", %port, %from, %reason, "refused a caller");
        }
    }
}
