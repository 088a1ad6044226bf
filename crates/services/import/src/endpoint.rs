//! Where a database is, and connecting to it.
//!
//! libpq's variables are never read. An operator's shell usually has them set for the cluster, and
//! the cluster's password must not be sent to the source.

use std::cell::Cell;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use percent_encoding::percent_decode_str;
use pgclient::{Connection, Login};
use tls::sql_client::{self, SqlClient, SslMode};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::{Client, Config, config};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::retry::Transient;
use crate::sql;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);
/// The time in which a dropped session that is idle says goodbye, which spares the server's log a line.
pub const FAREWELL: Duration = Duration::from_millis(20);
const KEEPALIVE_AFTER: Duration = Duration::from_secs(10);

/// With these, a value's text is the same on both sides and reads back exactly, whatever the defaults
/// of the server, the database or the role. Nor does any of their timeouts or modes get in the way.
const SETTINGS: &str = "
    SET client_encoding = 'UTF8'; SET standard_conforming_strings = on; SET search_path = '';
    SET DateStyle = 'ISO, MDY'; SET IntervalStyle = postgres; SET TimeZone = 'UTC';
    SET extra_float_digits = 3; SET bytea_output = hex; SET quote_all_identifiers = off;
    SET array_nulls = on; SET row_security = off; SET synchronous_commit = local;
    SET statement_timeout = 0; SET lock_timeout = 0; SET client_min_messages = warning;
    SET idle_in_transaction_session_timeout = 0; SET idle_session_timeout = 0;
    SET default_transaction_read_only = off; SET default_transaction_isolation = 'read committed';
    SET ledgerline_import.is_importer = 'on'";
/// With these the source soon frees the locks and the slot of an importer whose machine has died, and
/// its event triggers do not fire for the importer's own DDL.
const SOURCE_SETTINGS: &str = "
    SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 4;
    SELECT set_config('session_replication_role', 'replica', false) WHERE current_setting('is_superuser') = 'on'";
/// The source's triggers and foreign keys have already had their effects. No statement is logged,
/// since some hold password verifiers.
const CLUSTER_SETTINGS: &str = "SET session_replication_role = replica;
    SET check_function_bodies = off; SET log_min_duration_statement = -1";

pub trait Stream: AsyncRead + AsyncWrite + Unpin {}
impl<S: AsyncRead + AsyncWrite + Unpin> Stream for S {}

/// A connection that takes the commands of the replication protocol, which tokio-postgres lacks.
pub type Replication = Connection<Box<dyn Stream>>;

/// A connection for SQL. Dropping it soon closes its socket, so that the server gives up whatever
/// it was running. A bare [`Client`] would wait for the answer, and keep its locks meanwhile.
pub struct Session {
    client: Client,
    socket: tokio::task::AbortHandle,
}

impl std::ops::Deref for Session {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        let socket = self.socket.clone();
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(async move {
                tokio::time::sleep(FAREWELL).await;
                socket.abort();
            });
        }
    }
}

#[derive(Clone)]
pub struct Endpoint {
    /// What messages call it.
    side: &'static str,
    own_settings: &'static str,
    /// Hosts and ports. Connections are dealt among them.
    pub(crate) addresses: Vec<(String, u16)>,
    next_address: Cell<usize>,
    user: String,
    password: Option<String>,
    pub database: String,
    pub(crate) ssl_mode: SslMode,
    roots: Option<PathBuf>,
}

impl Endpoint {
    /// The source at `postgresql://USER@HOST:PORT/DATABASE?sslmode=MODE&sslrootcert=FILE`.
    /// No error repeats the URL, in case it has a password.
    pub fn source(url: &str, password: Option<String>) -> Result<Self> {
        const FORM: &str = "--from must be like postgresql://USER@HOST:PORT/DATABASE";
        const NO_PASSWORD: &str = "--from has a password, which anyone on this machine could read in the list of processes\n\
             hint: leave it out, and set LEDGERLINE_FROM_PASSWORD";
        let url = url::Url::parse(url).map_err(|error| anyhow!("{FORM}: {error}"))?;
        ensure!(["postgres", "postgresql"].contains(&url.scheme()), FORM);
        ensure!(url.password().is_none(), NO_PASSWORD);
        let decoded = |text| {
            percent_decode_str(text)
                .decode_utf8()
                .map(String::from)
                .context(FORM)
        };
        let host = decoded(url.host_str().unwrap_or_default().trim_matches(['[', ']']))?;
        let mut source = Self {
            side: "the source",
            own_settings: SOURCE_SETTINGS,
            addresses: vec![(host, url.port().unwrap_or(5432))],
            next_address: Cell::new(0),
            user: decoded(url.username())?,
            password,
            database: decoded(url.path().strip_prefix('/').unwrap_or_default())?,
            ssl_mode: SslMode::Prefer,
            roots: None,
        };
        for (name, value) in url.query_pairs() {
            match &*name {
                "user" => source.user = value.into(),
                "sslmode" => {
                    source.ssl_mode = value.parse().map_err(|it| anyhow!("sslmode: {it}"))?
                }
                "sslrootcert" => source.roots = Some(PathBuf::from(&*value)),
                "password" => bail!(NO_PASSWORD),
                _ => bail!(
                    "--from takes only the parameters user, sslmode and sslrootcert, and connects by TCP"
                ),
            }
        }
        let parts = [&source.user, &source.addresses[0].0, &source.database];
        ensure!(parts.iter().all(|it| !it.is_empty()), FORM);
        Ok(source)
    }

    /// The cluster's superuser, at coordinators that are given as `HOST:PORT`. A secure cluster has
    /// a password, and a file of root certificates.
    pub fn cluster(
        coordinators: &[String],
        database: String,
        secrets: Option<(String, PathBuf)>,
    ) -> Result<Self> {
        ensure!(!coordinators.is_empty(), "the cluster has no coordinator");
        ensure!(
            (1..64).contains(&database.len()),
            "a database's name takes from 1 to 63 bytes"
        );
        let address = |text: &String| {
            let (host, port) = text.rsplit_once(':').context("a coordinator has no port")?;
            anyhow::Ok((host.trim_matches(['[', ']']).to_owned(), port.parse()?))
        };
        let (password, roots) = secrets.unzip();
        Ok(Self {
            side: "the cluster",
            own_settings: CLUSTER_SETTINGS,
            addresses: coordinators.iter().map(address).collect::<Result<_>>()?,
            next_address: Cell::new(0),
            user: "ledgerline".to_owned(),
            password,
            database,
            ssl_mode: if roots.is_some() {
                SslMode::VerifyFull
            } else {
                SslMode::Disable
            },
            roots,
        })
    }

    /// The same server's database of another name.
    pub(crate) fn with_database(&self, database: &str) -> Self {
        Self {
            database: database.to_owned(),
            ..self.clone()
        }
    }

    fn tls(&self) -> Result<SqlClient> {
        // Not as a source: a file that cannot be read is no passing fault.
        SqlClient::new(self.ssl_mode, self.roots.as_deref()).map_err(|error| anyhow!("{error}"))
    }

    pub(crate) async fn connect(&self) -> Result<Session> {
        let mut untried = self.addresses.len();
        loop {
            let turn = self.next_address.replace(self.next_address.get() + 1);
            let (host, port) = &self.addresses[turn % self.addresses.len()];
            untried -= 1;
            match in_time(self.connect_to(host, *port)).await {
                Err(_) if untried > 0 => {}
                outcome => {
                    return outcome.with_context(|| {
                        format!("cannot connect to {} at {host}:{port}", self.side)
                    });
                }
            }
        }
    }

    async fn connect_to(&self, host: &str, port: u16) -> Result<Session> {
        let mut config = Config::new();
        config
            .host(host)
            .port(port)
            .user(&self.user)
            .dbname(&self.database);
        config.application_name(crate::SCHEMA);
        config
            .keepalives_idle(KEEPALIVE_AFTER)
            .keepalives_interval(KEEPALIVE_AFTER)
            .keepalives_retries(3);
        config.ssl_mode(match self.ssl_mode {
            SslMode::Disable => config::SslMode::Disable,
            SslMode::Prefer => config::SslMode::Prefer,
            _ => config::SslMode::Require,
        });
        if let Some(password) = &self.password {
            config.password(password);
        }
        let tls = MakeRustlsConnect::new((*self.tls()?.config).clone());
        let (client, connection) = config.connect(tls).await.map_err(|error| {
            let hint = match std::error::Error::source(&error) {
                Some(cause) if cause.to_string() == "password missing" => {
                    "it asks for a password: set LEDGERLINE_FROM_PASSWORD"
                }
                _ => return anyhow::Error::from(error),
            };
            anyhow!(hint)
        })?;
        let socket = tokio::spawn(connection).abort_handle();
        let client = Session { client, socket };
        client
            .batch_execute(&format!("{SETTINGS}; {}", self.own_settings))
            .await?;
        // Without this, PostgreSQL notices that a client has gone only when its statement ends. Not every system has it.
        let _where_possible = client
            .batch_execute("SET client_connection_check_interval = 250")
            .await;
        Ok(client)
    }

    pub(crate) async fn connect_for_replication(&self) -> Result<Replication> {
        let connect = async {
            let mut connection = self.log_in_for_replication().await?;
            connection
                .query(&format!("{SETTINGS}; {}", self.own_settings))
                .await?;
            Ok(connection)
        };
        in_time(connect)
            .await
            .context("cannot open a replication connection to the source")
    }

    async fn log_in_for_replication(&self) -> Result<Replication> {
        let login = Login {
            user: self.user.clone(),
            database: self.database.clone(),
            password: self.password.clone(),
            tls: None,
            replicates: true,
        };
        let (host, port) = &self.addresses[0];
        let mut socket = TcpStream::connect((host.as_str(), *port)).await?;
        socket.set_nodelay(true)?;
        if self.ssl_mode != SslMode::Disable {
            let mut request = bytes::BytesMut::new();
            postgres_protocol::message::frontend::ssl_request(&mut request);
            socket.write_all(&request).await?;
            if socket.read_u8().await? == b'S' {
                let stream = self.tls()?.call(socket, host).await?;
                let end_point = sql_client::end_point(&stream);
                return Ok(Replication::open_bound(Box::new(stream), &login, end_point).await?);
            }
            ensure!(self.ssl_mode == SslMode::Prefer, "it has no TLS");
        }
        Ok(Replication::open(Box::new(socket), &login).await?)
    }

    /// Points one of PostgreSQL's own programs here, through its environment.
    pub(crate) fn aim(&self, program: &mut Command) {
        let inherited = std::env::vars_os().map(|(name, _)| name);
        for name in inherited.filter(|it| it.as_encoded_bytes().starts_with(b"PG")) {
            program.env_remove(name);
        }
        let (host, port) = &self.addresses[0];
        let mode = match self.ssl_mode {
            SslMode::Disable => "disable",
            SslMode::Prefer => "prefer",
            SslMode::Require => "require",
            SslMode::VerifyCa => "verify-ca",
            SslMode::VerifyFull => "verify-full",
        };
        let options = [
            "standard_conforming_strings=on",
            "quote_all_identifiers=off",
            "bytea_output=hex",
            "TimeZone=UTC",
        ];
        program
            .envs([
                ("PGHOST", host),
                ("PGUSER", &self.user),
                ("PGDATABASE", &self.database),
            ])
            .envs([("PGPORT", port.to_string()), ("PGSSLMODE", mode.to_owned())])
            .env(
                "PGOPTIONS",
                sql::list(options.map(|it| format!("-c {it}")), " "),
            )
            .envs(self.password.iter().map(|it| ("PGPASSWORD", it)))
            .envs(self.roots.iter().map(|it| ("PGSSLROOTCERT", it)));
    }
}

async fn in_time<T>(connect: impl Future<Output = Result<T>>) -> Result<T> {
    let outcome = tokio::time::timeout(CONNECT_TIMEOUT, connect).await;
    outcome.map_err(|_| Transient("it does not answer".to_owned()))?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_is_decoded() {
        let source =
            Endpoint::source("postgres://a%40b@[::1]:6/my%20shop?sslmode=require", None).unwrap();
        assert_eq!((&*source.user, &*source.database), ("a@b", "my shop"));
        assert_eq!(source.addresses, [("::1".to_owned(), 6)]);
        assert_eq!(source.ssl_mode, SslMode::Require);
    }

    #[test]
    fn a_password_in_a_url_is_refused_and_not_repeated() {
        for url in [
            "postgresql://u:hunter2@h/d",
            "postgresql://u@h/d?password=hunter2",
            "host=h password=hunter2",
            "postgresql://u:hunter2/x@h/d",
        ] {
            let error = Endpoint::source(url, None).err().unwrap();
            assert!(!format!("{error:#}").contains("hunter2"), "{error:#}");
        }
    }
}
