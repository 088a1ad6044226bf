//! The database under load: the addresses of its coordinators, and how to log in.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use postgres_protocol::message::frontend;
use tls::sql_client::{self, SslMode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio_util::either::Either;

use crate::connection::{Connection, Error, Login, Statement};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// How often the first login is tried at an address that listens, and does not answer in time.
const MAX_SLOW_LOGINS: usize = 10;
/// Logins under way at one coordinator. Each hashes its password for milliseconds, so thousands
/// that started together would all run out of time together.
pub(crate) const MAX_LOGINS: usize = 64;

pub type TcpConnection = Connection<Either<TcpStream, tls::Stream<TcpStream>>>;
type Watcher = dyn Fn(&str, &Error) + Send + Sync;

#[derive(Clone)]
pub struct Target {
    coordinators: Vec<String>,
    /// One for each coordinator.
    logins: Vec<Arc<Semaphore>>,
    login: Login,
    watcher: Option<Arc<Watcher>>,
}

impl Target {
    /// Takes at least one `host:port`.
    pub fn new(coordinators: Vec<String>, login: Login) -> Self {
        assert!(!coordinators.is_empty(), "a target needs a coordinator");
        let logins = coordinators
            .iter()
            .map(|_| Semaphore::new(MAX_LOGINS).into());
        Self {
            logins: logins.collect(),
            coordinators,
            login,
            watcher: None,
        }
    }

    /// Tells `watcher` of every attempt that fails, and at which coordinator.
    pub fn watched_by(mut self, watcher: impl Fn(&str, &Error) + Send + Sync + 'static) -> Self {
        self.watcher = Some(Arc::new(watcher));
        self
    }

    /// The same database, for a client that never leaves one coordinator.
    pub fn only(&self, coordinator: usize) -> Self {
        Self {
            coordinators: vec![self.coordinators[coordinator].clone()],
            logins: vec![self.logins[coordinator].clone()],
            ..self.clone()
        }
    }

    /// The same database, through replication connections that nobody watches.
    pub(crate) fn for_replication(&self) -> Self {
        let mut target = self.clone();
        (target.login.replicates, target.watcher) = (true, None);
        target
    }

    pub(crate) fn report(&self, coordinator: usize, error: &Error) {
        if let Some(watcher) = &self.watcher {
            watcher(&self.coordinators[coordinator], error);
        }
    }

    pub fn coordinators(&self) -> &[String] {
        &self.coordinators
    }

    pub async fn connect(
        &self,
        coordinator: usize,
        statements: &[Statement],
    ) -> Result<TcpConnection, Error> {
        let connect = async {
            let _turn = self.logins[coordinator].acquire().await;
            let mut connection = self.log_in(&self.coordinators[coordinator]).await?;
            connection.prepare(statements).await?;
            Ok(connection)
        };
        let connected = tokio::time::timeout(CONNECT_TIMEOUT, connect).await;
        connected.map_err(io::Error::from)?
    }

    async fn log_in(&self, address: &str) -> Result<TcpConnection, Error> {
        let mut socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        if let Some(tls) = self
            .login
            .tls
            .as_ref()
            .filter(|it| it.mode != SslMode::Disable)
        {
            let mut request = bytes::BytesMut::new();
            frontend::ssl_request(&mut request);
            socket.write_all(&request).await?;
            if socket.read_u8().await? == b'S' {
                let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
                let stream = tls.call(socket, host).await?;
                let end_point = sql_client::end_point(&stream);
                return Connection::open_bound(Either::Right(stream), &self.login, end_point).await;
            } else if tls.mode >= SslMode::Require {
                return Err(Error::Unexpected("that it has no TLS".to_owned()));
            }
        }
        Connection::open(Either::Left(socket), &self.login).await
    }

    /// Fails at once if nobody answers, so that a mistyped address is not retried as a fault.
    pub(crate) async fn expect_reachable(&self) -> anyhow::Result<()> {
        let mut failures = Vec::new();
        for (coordinator, address) in self.coordinators.iter().enumerate() {
            let mut outcome = self.connect(coordinator, &[]).await.map(drop);
            for _ in 1..MAX_SLOW_LOGINS {
                let is_slow =
                    matches!(&outcome, Err(Error::Io(it)) if it.kind() == io::ErrorKind::TimedOut);
                if !is_slow || !listens(address).await {
                    break;
                }
                outcome = self.connect(coordinator, &[]).await.map(drop);
            }
            match outcome {
                Ok(()) => return Ok(()),
                Err(error) => failures.push(format!("{address}: {error}")),
            }
        }
        Err(anyhow!(
            "cannot connect to {}\nhint: name the database with --host and --port, or PGHOST and PGPORT",
            failures.join("; ")
        ))
    }
}

async fn listens(address: &str) -> bool {
    let connected = tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address));
    matches!(connected.await, Ok(Ok(_)))
}
