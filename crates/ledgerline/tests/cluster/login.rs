//! How the tests log in: with TLS wherever it is offered, and one password for every cluster.

use tls::sql_client::{SqlClient, SslMode};
use tokio::task::JoinHandle;
use tokio_postgres::{Client, Config, Error};
use tokio_postgres_rustls::MakeRustlsConnect;

pub const PASSWORD: &str = "the-tests-own-password";

/// Trusts any server.
pub fn any_server() -> SqlClient {
    SqlClient::new(SslMode::Prefer, None).unwrap()
}

/// Connects by libpq's `settings`. The task ends with the connection, and says why that did.
pub async fn open(settings: &str) -> Result<(Client, JoinHandle<Result<(), Error>>), Error> {
    let mut config: Config = settings.parse()?;
    if config.get_password().is_none() {
        config.password(PASSWORD);
    }
    let tls = MakeRustlsConnect::new((*any_server().config).clone());
    let (client, connection) = config.connect(tls).await?;
    Ok((client, tokio::spawn(connection)))
}
