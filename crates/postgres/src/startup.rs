//! A connection's life outside its session: the opening packets, the login and the last words.

use std::convert::Infallible;
use std::time::Duration;

use sql::{Failure, Session, Severity};
use value::{SqlError, SqlState};

use crate::connection::Connection;
use crate::error::Error;
use crate::service::{CancelKey, Service};
use crate::socket::{Input, Output};
use crate::wire::{Fields, violation};

const VERSION_3_0: i32 = 3 << 16;
const CANCEL_REQUEST: i32 = 1234 << 16 | 5678;
const SSL_REQUEST: i32 = 1234 << 16 | 5679;
const GSS_REQUEST: i32 = 1234 << 16 | 5680;

/// A client that has not logged in by now is dropped.
const LOGIN_PATIENCE: Duration = Duration::from_secs(60);
/// How long a client has to take the error that ends its connection.
const FAREWELL_PATIENCE: Duration = Duration::from_secs(10);

pub async fn serve(service: Service, mut input: Input, mut output: Output) {
    let Err(ending) = converse(&service, &mut input, &mut output).await;
    if let Error::Statement(Failure { error, .. }) | Error::Fatal(error) = ending {
        output.replies.report(Severity::Fatal, &error);
        let _ = service
            .host
            .timeout(FAREWELL_PATIENCE, output.flush())
            .await;
    }
}

async fn converse(
    service: &Service,
    input: &mut Input,
    output: &mut Output,
) -> Result<Infallible, Error> {
    let login = service
        .host
        .timeout(LOGIN_PATIENCE, log_in(service, input, output));
    let mut session = login.await.map_err(|_| Error::Closed)??;
    let seat = service.admit()?;
    session.set_connection((seat.key.0 >> 32) as i32, service.settings.max_connections)?;
    output.replies.authentication_ok();
    output.replies.backend_key(seat.key.0);
    Connection::new(service, seat, session, input, output)
        .serve()
        .await
}

/// Every user is trusted.
async fn log_in(
    service: &Service,
    input: &mut Input,
    output: &mut Output,
) -> Result<Session, Error> {
    loop {
        let packet = input.read_packet().await?;
        let mut fields = Fields(&packet);
        match fields.int32()? {
            SSL_REQUEST | GSS_REQUEST => {
                output.replies.decline_encryption();
                output.flush().await?;
            }
            CANCEL_REQUEST => {
                if let Ok(key) = fields.0.try_into() {
                    service.seats.cancel(CancelKey(u64::from_be_bytes(key)));
                }
                return Err(Error::Closed);
            }
            version if version >> 16 == VERSION_3_0 >> 16 => {
                let login = Login::decode(fields)?;
                if version != VERSION_3_0 || !login.protocol_options.is_empty() {
                    output
                        .replies
                        .negotiate_version(VERSION_3_0, &login.protocol_options);
                }
                return Ok(login.open_session(service).await?);
            }
            version => {
                let (major, minor) = (version >> 16, version & 0xffff);
                let feature = format!("frontend protocol {major}.{minor}");
                return Err(SqlError::unsupported(feature).with_hint("Use 3.0.").into());
            }
        }
    }
}

#[derive(Default)]
struct Login<'a> {
    user: &'a str,
    database: &'a str,
    variables: Vec<(String, String)>,
    /// Extensions of the protocol, none of which we know.
    protocol_options: Vec<&'a str>,
}

impl<'a> Login<'a> {
    fn decode(mut fields: Fields<'a>) -> Result<Self, SqlError> {
        let mut login = Self::default();
        loop {
            let name = fields.string()?;
            if name.is_empty() {
                return fields.end().map(|()| login);
            }
            match (name, fields.string()?) {
                ("user", user) => login.user = user,
                ("database", database) => login.database = database,
                // These go first, so that a variable that is also named outright wins.
                ("options", options) => drop(login.variables.splice(..0, switches(options)?)),
                ("replication", "false" | "off" | "no" | "0") => {}
                ("replication", _) => return Err(SqlError::unsupported("replication")),
                _ if name.starts_with("_pq_.") => login.protocol_options.push(name),
                (_, text) => login.variables.push((name.to_owned(), text.to_owned())),
            }
        }
    }

    async fn open_session(&self, service: &Service) -> Result<Session, SqlError> {
        if self.user.is_empty() {
            let message = "no user name specified in startup packet";
            return Err(SqlError::new(
                SqlState::INVALID_AUTHORIZATION_SPECIFICATION,
                message,
            ));
        }
        let database = if self.database.is_empty() {
            self.user
        } else {
            self.database
        };
        let user = service.engine.trusted_user(self.user).await?;
        Session::log_in(service.engine.clone(), &user, database, &self.variables).await
    }
}

/// The variables that a command line such as `-c name=text --other=text` sets.
fn switches(options: &str) -> Result<Vec<(String, String)>, SqlError> {
    let mut variables = Vec::new();
    let mut words = words(options).into_iter();
    while let Some(word) = words.next() {
        let setting = match word.strip_prefix("-c").or(word.strip_prefix("--")) {
            Some("") => words.next(),
            setting => setting.map(str::to_owned),
        };
        let Some((name, text)) = setting.as_ref().and_then(|setting| setting.split_once('='))
        else {
            return Err(violation(format!("invalid command-line argument: {word}")));
        };
        variables.push((name.replace('-', "_"), text.to_owned()));
    }
    Ok(variables)
}

/// Splits at each space that no backslash escapes.
fn words(line: &str) -> Vec<String> {
    let mut words = Vec::new();
    let mut word = String::new();
    let mut characters = line.chars();
    while let Some(character) = characters.next() {
        match character {
            '\\' => word.extend(characters.next()),
            ' ' | '\t' | '\n' => words.push(std::mem::take(&mut word)),
            _ => word.push(character),
        }
    }
    words.push(word);
    words.retain(|word| !word.is_empty());
    words
}
