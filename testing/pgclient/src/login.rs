//! The start of a connection: who we are, and the proof of it.

use std::path::PathBuf;

use fallible_iterator::FallibleIterator;
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{
    ChannelBinding, SCRAM_SHA_256, SCRAM_SHA_256_PLUS, ScramSha256,
};
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use tls::OperatorFolder;
use tls::sql_client::{SqlClient, SslMode};
use tokio::io::{AsyncRead, AsyncWrite};

use super::{Connection, Error};

#[derive(Clone)]
pub struct Login {
    pub user: String,
    pub database: String,
    pub password: Option<String>,
    /// `None` never asks for encryption.
    pub tls: Option<SqlClient>,
    /// Whether to ask for a replication connection.
    pub replicates: bool,
}

impl Default for Login {
    fn default() -> Self {
        Self {
            user: "ledgerline".to_owned(),
            database: "ledgerline".to_owned(),
            password: None,
            tls: None,
            replicates: false,
        }
    }
}

impl Login {
    /// As the superuser of the cluster whose secrets `operator` holds, if it has any.
    pub fn superuser(operator: Option<&OperatorFolder>) -> Result<Self, tls::Error> {
        let Some(operator) = operator else {
            return Ok(Self::default());
        };
        let tls = SqlClient::new(SslMode::VerifyFull, Some(&operator.roots_path()))?;
        Ok(Self {
            password: Some(operator.password()?),
            tls: Some(tls),
            ..Self::default()
        })
    }

    /// As libpq's variables say: PGUSER, PGDATABASE, PGPASSWORD, PGSSLMODE and PGSSLROOTCERT.
    pub fn from_environment() -> anyhow::Result<Self> {
        let (variable, default) = (|name| std::env::var(name).ok(), Self::default());
        let mode = variable("PGSSLMODE").map_or(Ok(SslMode::Prefer), |it| it.parse());
        let roots = variable("PGSSLROOTCERT").map(PathBuf::from);
        let mode = mode.map_err(|error| anyhow::anyhow!("PGSSLMODE: {error}"))?;
        Ok(Self {
            user: variable("PGUSER").unwrap_or(default.user),
            database: variable("PGDATABASE").unwrap_or(default.database),
            password: variable("PGPASSWORD"),
            tls: Some(SqlClient::new(mode, roots.as_deref())?),
            replicates: false,
        })
    }

    fn password(&self) -> Result<&[u8], Error> {
        let missing = || Error::Unexpected("that it needs a password: set PGPASSWORD".to_owned());
        Ok(self.password.as_ref().ok_or_else(missing)?.as_bytes())
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    pub(super) async fn authenticate(
        &mut self,
        login: &Login,
        end_point: Option<Vec<u8>>,
    ) -> Result<(), Error> {
        let parameters = [("user", &*login.user), ("database", &*login.database)];
        let replication = login.replicates.then_some(("replication", "database"));
        frontend::startup_message(
            parameters.into_iter().chain(replication),
            &mut self.outgoing,
        )?;
        loop {
            match self.next_message().await? {
                Message::AuthenticationOk => return Ok(()),
                Message::AuthenticationCleartextPassword => {
                    frontend::password_message(login.password()?, &mut self.outgoing)?;
                }
                Message::AuthenticationMd5Password(body) => {
                    let hash = md5_hash(login.user.as_bytes(), login.password()?, body.salt());
                    frontend::password_message(hash.as_bytes(), &mut self.outgoing)?;
                }
                Message::AuthenticationSasl(offer) => {
                    let may_bind = offer.mechanisms().any(|it| Ok(it == SCRAM_SHA_256_PLUS))?;
                    let (mechanism, binding) = match end_point.clone() {
                        Some(end_point) if may_bind => (
                            SCRAM_SHA_256_PLUS,
                            ChannelBinding::tls_server_end_point(end_point),
                        ),
                        Some(_) => (SCRAM_SHA_256, ChannelBinding::unrequested()),
                        None => (SCRAM_SHA_256, ChannelBinding::unsupported()),
                    };
                    let scram = ScramSha256::new(login.password()?, binding);
                    self.scram(mechanism, scram).await?;
                }
                other => return Err(refusal(&other)),
            }
        }
    }

    /// Answers an offer of SCRAM with the message `first`, and returns the server's challenge.
    pub async fn begin_scram(&mut self, mechanism: &str, first: &[u8]) -> Result<Vec<u8>, Error> {
        frontend::sasl_initial_response(mechanism, first, &mut self.outgoing)?;
        match self.next_message().await? {
            Message::AuthenticationSaslContinue(challenge) => Ok(challenge.data().to_vec()),
            other => Err(refusal(&other)),
        }
    }

    /// Answers an offer of SCRAM, up to the server's own proof.
    pub async fn scram(&mut self, mechanism: &str, mut scram: ScramSha256) -> Result<(), Error> {
        let challenge = self.begin_scram(mechanism, scram.message()).await?;
        scram.update(&challenge)?;
        frontend::sasl_response(scram.message(), &mut self.outgoing)?;
        match self.next_message().await? {
            Message::AuthenticationSaslFinal(proof) => Ok(scram.finish(proof.data())?),
            other => Err(refusal(&other)),
        }
    }
}

fn refusal(message: &Message) -> Error {
    match message {
        Message::ErrorResponse(body) => Error::decode(body).unwrap_or_else(Error::Io),
        _ => Error::Unexpected("with a way to log in that this client lacks".to_owned()),
    }
}
