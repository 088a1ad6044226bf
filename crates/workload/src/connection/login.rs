//! The start of a connection: who we are, and the proof of it.

use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use tokio::io::{AsyncRead, AsyncWrite};

use super::{Connection, Error};

#[derive(Clone)]
pub struct Login {
    pub user: String,
    pub database: String,
    pub password: Option<String>,
}

impl Default for Login {
    fn default() -> Self {
        Self {
            user: "ledgerline".to_owned(),
            database: "ledgerline".to_owned(),
            password: None,
        }
    }
}

impl Login {
    fn password(&self) -> Result<&[u8], Error> {
        let missing = || Error::Unexpected("that it needs a password: set PGPASSWORD".to_owned());
        Ok(self.password.as_ref().ok_or_else(missing)?.as_bytes())
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    pub(super) async fn authenticate(&mut self, login: &Login) -> Result<(), Error> {
        let parameters = [("user", &*login.user), ("database", &*login.database)];
        frontend::startup_message(parameters, &mut self.outgoing)?;
        loop {
            match self.exchange().await? {
                Message::AuthenticationOk => return Ok(()),
                Message::AuthenticationCleartextPassword => {
                    frontend::password_message(login.password()?, &mut self.outgoing)?;
                }
                Message::AuthenticationMd5Password(body) => {
                    let hash = md5_hash(login.user.as_bytes(), login.password()?, body.salt());
                    frontend::password_message(hash.as_bytes(), &mut self.outgoing)?;
                }
                Message::AuthenticationSasl(_) => self.scram(login.password()?).await?,
                other => return Err(refusal(&other)),
            }
        }
    }

    async fn scram(&mut self, password: &[u8]) -> Result<(), Error> {
        let mut scram = ScramSha256::new(password, ChannelBinding::unsupported());
        frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), &mut self.outgoing)?;
        match self.exchange().await? {
            Message::AuthenticationSaslContinue(challenge) => scram.update(challenge.data())?,
            other => return Err(refusal(&other)),
        }
        frontend::sasl_response(scram.message(), &mut self.outgoing)?;
        match self.exchange().await? {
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
