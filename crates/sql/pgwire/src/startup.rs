//! A connection's life outside its session: the opening packets, the login and the last words.

use std::convert::Infallible;
use std::future::pending;
use std::net::SocketAddr;
use std::time::Duration;

use engine::{Failure, Session, Severity};
use futures_lite::future::or;
use futures_util::FutureExt;
use types::{SqlError, SqlState, Type, Value, wire};

use crate::authentication::{Caller, authenticate};
use crate::connection::{Connection, Dismissal};
use crate::error::Error;
use crate::negotiation::negotiate;
use crate::service::{CancelKey, Seats, Service};
use crate::socket::{Input, Output};
use crate::wire::{CANCEL_REQUEST, Fields, Framer, GSS_REQUEST, SSL_REQUEST, violation};

const VERSION_3_0: i32 = 3 << 16;
/// As in PostgreSQL, a longer name of a role is cut short.
const MAX_NAME_BYTES: usize = 63;

/// A client that has not logged in by now is dropped.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a client has to take the error that ends its connection.
const FAREWELL_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the end of TLS waits for room in the socket. Short, since a stranger may have filled that.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(1);

/// With no `caller`, the connection is not encrypted, and its user is taken on trust.
pub async fn serve(
    service: Service,
    from: Option<SocketAddr>,
    caller: Option<Box<Caller>>,
    mut input: Input,
    mut output: Output,
) {
    let is_encrypted = caller.is_some();
    let Err(ending) = converse(&service, from, caller, &mut input, &mut output).await;
    let last_words = match ending {
        Error::Statement(Failure { error, .. }) | Error::Fatal(error) => {
            Some((Severity::Fatal, error))
        }
        Error::Severed(warning) => Some((Severity::Warning, warning)),
        Error::Closed => None,
    };
    if let Some((severity, report)) = last_words {
        output.replies.report(severity, &report);
        let _ = service.host.timeout(FAREWELL_TIMEOUT, output.flush()).await;
    }
    // Only by this does libpq know that its request to cancel has been heard.
    if is_encrypted {
        let _ = service.host.timeout(CLOSING_TIMEOUT, output.close()).await;
    }
}

async fn converse(
    service: &Service,
    from: Option<SocketAddr>,
    caller: Option<Box<Caller>>,
    input: &mut Input,
    output: &mut Output,
) -> Result<Infallible, Error> {
    // Boxed, so that a connection does not carry the state of its login for life.
    let (mut session, dismissal) =
        Box::pin(log_in_promptly(service, caller, input, output)).await?;
    let seat = service.admit(&session)?;
    session.set_connection(seat.key.pid().0, service.settings.max_connections)?;
    session.set_cancel_flag(seat.cancel_flag());
    let _counted = service.seats.quotas.count(session.login_role())?;
    session.enlist(from, seat.signaller());
    output.replies.authentication_ok();
    output.replies.backend_key(seat.key.0);
    Connection::new(service, seat, (session, dismissal), input, output)
        .serve()
        .await
}

async fn log_in_promptly(
    service: &Service,
    mut caller: Option<Box<Caller>>,
    input: &mut Input,
    output: &mut Output,
) -> Result<(Session, Dismissal), Error> {
    let eviction = match &mut caller {
        Some(caller) => std::mem::replace(&mut caller.eviction, Box::pin(pending())),
        None => service.host.sleep(LOGIN_TIMEOUT),
    };
    let evicted = async {
        eviction.await;
        Err(Error::Closed)
    };
    or(log_in(service, caller.as_deref(), input, output), evicted).await
}

async fn log_in(
    service: &Service,
    caller: Option<&Caller>,
    input: &mut Input,
    output: &mut Output,
) -> Result<(Session, Dismissal), Error> {
    loop {
        let packet = input.read_packet().await?;
        let mut fields = Fields(&packet);
        match fields.int32()? {
            SSL_REQUEST | GSS_REQUEST if caller.is_none() => {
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
                let parameters = fields.0;
                let login = Login::decode(fields)?;
                if version != VERSION_3_0 || !login.protocol_options.is_empty() {
                    output
                        .replies
                        .negotiate_version(VERSION_3_0, &login.protocol_options);
                }
                let (user, database) = login.into_names()?;
                let Some(caller) = caller else {
                    let user = service.engine.trusted_user(user).await?;
                    return Ok(open_session(service, &user, parameters).await?);
                };
                let proof = authenticate(service, caller, (user, database), input, output);
                let session = async {
                    proof.await?;
                    let (mut session, dismissal) = open_session(service, user, parameters).await?;
                    session.set_encrypted()?;
                    Ok((session, dismissal))
                };
                let session = session.await;
                audit(user, caller, &session);
                return session;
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
    replicates: bool,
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
                ("user", user) => login.user = &user[..user.floor_char_boundary(MAX_NAME_BYTES)],
                ("database", database) => login.database = database,
                // These go first, so that a variable that is also named outright wins.
                ("options", options) => drop(login.variables.splice(..0, switches(options)?)),
                ("replication", mode) => login.replicates = is_logical_replication(mode)?,
                _ if name.starts_with("_pq_.") => login.protocol_options.push(name),
                (_, text) => login.variables.push((name.to_owned(), text.to_owned())),
            }
        }
    }

    /// Drops the variables, which take twenty times the packet's memory, until the user is known.
    /// Returns the names of the user and of the database.
    fn into_names(self) -> Result<(&'a str, &'a str), SqlError> {
        if self.user.is_empty() {
            let message = "no user name specified in startup packet";
            return Err(SqlError::new(
                SqlState::INVALID_AUTHORIZATION_SPECIFICATION,
                message,
            ));
        }
        Ok((self.user, self.database()))
    }

    fn database(&self) -> &'a str {
        match self.database {
            "" => self.user,
            named => named,
        }
    }
}

/// Whether `opening` begins with a whole startup packet that asks for a replication connection.
pub fn asks_for_replication(opening: &[u8]) -> bool {
    let mut framer = Framer::default();
    framer.push(opening);
    let Ok(Some(packet)) = framer.take_packet() else {
        return false;
    };
    let mut fields = Fields(&packet);
    let login = fields.int32().and_then(|_version| Login::decode(fields));
    login.is_ok_and(|login| login.replicates)
}

/// Reads the startup parameter `replication`, which is `database` or a boolean in any of its spellings.
fn is_logical_replication(mode: &str) -> Result<bool, SqlError> {
    match wire::parse(Type::Boolean, mode) {
        _ if mode == "database" => Ok(true),
        Ok(Value::Boolean(false)) => Ok(false),
        Ok(_) => Err(SqlError::unsupported("physical replication")
            .with_hint("For a change feed, connect with replication=database.")),
        Err(_) => {
            let message = format!("invalid value for parameter \"replication\": \"{mode}\"");
            Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
                .with_hint("Use \"database\" for a change feed, or else \"false\"."))
        }
    }
}

async fn open_session(
    service: &Service,
    user: &str,
    parameters: &[u8],
) -> Result<(Session, Dismissal), SqlError> {
    let login = Login::decode(Fields(parameters))?;
    let database = login.database();
    let logging_in = Session::log_in(service.engine.clone(), user, database, &login.variables);
    let mut session = service.host.contain(logging_in).await??;
    if login.replicates {
        session.allow_replication().await?;
    }
    Ok((session, Dismissal::new(&login.variables)))
}

fn audit(role: &str, caller: &Caller, outcome: &Result<(Session, Dismissal), Error>) {
    let (from, certificate) = (caller.address, caller.certified_name.as_deref());
    match outcome {
        Ok(_) => tracing::info!(target: "audit", role, %from, certificate, "logged in"),
        // A wrong password is logged where it is found, with what the client is not told.
        Err(Error::Statement(Failure { error, .. }) | Error::Fatal(error))
            if error.state != SqlState::INVALID_PASSWORD =>
        {
            let reason = &*error.message;
            tracing::warn!(target: "audit", role, %from, certificate, reason, "refused a login");
        }
        Err(_) => {}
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

/// The fuzzer's way in: takes any bytes as what a client opens with, before TLS and after.
pub fn fuzz(input: &[u8]) {
    let mut stream = tokio::io::join(input, tokio::io::sink());
    let opening = negotiate(&mut stream, &Seats::default()).now_or_never();
    assert!(opening.is_some(), "there is nothing to wait for");

    asks_for_replication(input);
    let mut framer = Framer::default();
    framer.push(input);
    while let Ok(Some(packet)) = framer.take_packet() {
        let mut fields = Fields(&packet);
        if let Ok(login) = fields.int32().and_then(|_| Login::decode(fields)) {
            drop(login.into_names());
        }
    }
}
