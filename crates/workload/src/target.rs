//! The database under load: the addresses of its coordinators, and how to log in.

use std::io;
use std::time::Duration;

use anyhow::anyhow;
use tokio::net::TcpStream;

use crate::connection::{Connection, Error, Login, Statement};

const CONNECT_PATIENCE: Duration = Duration::from_secs(3);

pub(crate) type TcpConnection = Connection<TcpStream>;

#[derive(Clone)]
pub struct Target {
    coordinators: Vec<String>,
    login: Login,
}

impl Target {
    /// Takes at least one `host:port`.
    pub fn new(coordinators: Vec<String>, login: Login) -> Self {
        assert!(!coordinators.is_empty(), "a target needs a coordinator");
        Self {
            coordinators,
            login,
        }
    }

    pub fn coordinators(&self) -> &[String] {
        &self.coordinators
    }

    pub(crate) async fn connect(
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
