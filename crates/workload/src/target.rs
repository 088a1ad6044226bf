//! The database under load: the addresses of its coordinators, and how to log in.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use tokio::net::TcpStream;

use crate::connection::{Connection, Error, Login, Statement};

const CONNECT_PATIENCE: Duration = Duration::from_secs(3);

pub type TcpConnection = Connection<TcpStream>;
type Watcher = dyn Fn(&str, &Error) + Send + Sync;

#[derive(Clone)]
pub struct Target {
    coordinators: Vec<String>,
    login: Login,
    watcher: Option<Arc<Watcher>>,
}

impl Target {
    /// Takes at least one `host:port`.
    pub fn new(coordinators: Vec<String>, login: Login) -> Self {
        assert!(!coordinators.is_empty(), "a target needs a coordinator");
        Self {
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
            ..self.clone()
        }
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
            let stream = TcpStream::connect(&self.coordinators[coordinator]).await?;
            stream.set_nodelay(true)?;
            let mut connection = Connection::open(stream, &self.login).await?;
            connection.prepare(statements).await?;
            Ok(connection)
        };
        let connected = tokio::time::timeout(CONNECT_PATIENCE, connect).await;
        connected.map_err(io::Error::from)?
    }

    /// Fails at once if nobody answers, so that a mistyped address is not retried as a fault.
    pub(crate) async fn expect_reachable(&self) -> anyhow::Result<()> {
        let mut failures = Vec::new();
        for (coordinator, address) in self.coordinators.iter().enumerate() {
            match self.connect(coordinator, &[]).await {
                Ok(_) => return Ok(()),
                Err(error) => failures.push(format!("{address}: {error}")),
            }
        }
        Err(anyhow!(
            "cannot connect to {}\nhint: name the database with --host and --port, or PGHOST and PGPORT",
            failures.join("; ")
        ))
    }
}
