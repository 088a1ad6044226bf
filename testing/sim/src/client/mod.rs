//! A session on a simulated cluster, which gives each statement's reply, and puts it on the record.

mod reply;
mod transcript;

use std::io::ErrorKind;

use base::HashMap;
use pgclient::{BIGINT, Connection, Format};
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use simhost::Stream;
use tokio::io::AsyncWriteExt;

pub use self::reply::{Failure, Replies, Reply};
#[cfg(test)]
pub use self::transcript::Answer;
use self::transcript::Recorder;
pub use self::transcript::{Conversation, Exchange, Transcript};

const FITS: &str = "the message fits in a frame";

/// A statement with a value for each of `$1`, `$2` and so on.
#[derive(Clone, Debug)]
pub struct Request {
    pub sql: String,
    pub parameters: Vec<i64>,
}

impl Request {
    pub fn new(sql: impl Into<String>, parameters: impl Into<Vec<i64>>) -> Self {
        let (sql, parameters) = (sql.into(), parameters.into());
        Self { sql, parameters }
    }

    /// The statement with its parameters written into it.
    pub fn inlined(&self) -> String {
        let parameters = self.parameters.iter().enumerate().rev();
        parameters.fold(self.sql.clone(), |sql, (place, value)| {
            sql.replace(&format!("${}", place + 1), &value.to_string())
        })
    }
}

impl From<&str> for Request {
    fn from(sql: &str) -> Self {
        Self::new(sql, [])
    }
}

/// How statements are put on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// One Query message.
    Simple,
    /// Parse, Bind and Execute for each statement, then one Sync.
    Extended,
    /// The same, but each statement is named, and parsed once for the connection.
    Prepared,
    /// As `Extended`, but with parameters that are declared as bigints and sent in binary.
    Binary,
}

/// One connection. Dropping it hangs up.
pub struct Client {
    connection: Connection<Stream>,
    recorder: Recorder,
    /// The name of each prepared statement, by its text.
    prepared: HashMap<String, String>,
    /// The texts whose Parse has been sent and not yet answered, oldest first.
    parsing: Vec<String>,
    names_used: u64,
}

impl Client {
    pub(crate) async fn connect(
        stream: Stream,
        recorder: Recorder,
        user: &str,
        database: &str,
    ) -> Result<Self, Failure> {
        let mut client = Self {
            connection: Connection::new(stream),
            recorder,
            prepared: HashMap::default(),
            parsing: Vec::new(),
            names_used: 0,
        };
        let options = [("user", user), ("database", database)];
        frontend::startup_message(options, client.connection.outgoing()).expect(FITS);
        match client.exchange("").await.failure {
            Some(failure) => Err(failure),
            None => Ok(client),
        }
    }

    /// Whether the server last said that a transaction block is open, failed or not.
    pub fn in_transaction(&self) -> bool {
        self.connection.in_transaction()
    }

    /// What to call, with a new stream to the same server, to cancel the statement that then runs.
    pub fn canceller(&self) -> impl AsyncFnOnce(Stream) + use<> {
        let (request, recorder) = (self.connection.cancel_request(), &self.recorder);
        let (transcript, host) = (recorder.transcript.clone(), recorder.host.clone());
        let place = recorder.place;
        async move |mut stream| {
            transcript.note_cancel(place, host.now().since_start);
            _ = stream.write_all(&request).await;
        }
    }

    /// Sends `sql` as one simple query, and returns the reply to its last statement.
    pub async fn execute(&mut self, sql: &str) -> Result<Reply, Failure> {
        self.send(&[sql.into()], Protocol::Simple).await.last()
    }

    /// Runs a query whose answer is one integer.
    pub async fn integer(&mut self, sql: &str) -> Result<i64, Failure> {
        Ok(self.execute(sql).await?.integers()[0][0])
    }

    /// Sends all of `requests` in one write, and waits for their replies.
    pub async fn send(&mut self, requests: &[Request], protocol: Protocol) -> Replies {
        let sql = Vec::from_iter(requests.iter().map(Request::inlined)).join("; ");
        if protocol == Protocol::Simple {
            frontend::query(&sql, self.connection.outgoing()).expect(FITS);
        } else {
            for request in requests {
                let name = self.parse(request, protocol);
                self.bind_and_execute(&name, &request.parameters, protocol, 0);
            }
            frontend::sync(self.connection.outgoing());
        }
        self.exchange_on_record(sql, "").await
    }

    /// Runs `sql` in a portal, and asks for at most that many rows.
    pub async fn execute_in_part(&mut self, sql: &str, row_limit: i32) -> Result<Reply, Failure> {
        let name = self.parse(&sql.into(), Protocol::Extended);
        self.bind_and_execute(&name, &[], Protocol::Extended, row_limit);
        frontend::sync(self.connection.outgoing());
        self.exchange_on_record(sql.into(), "").await.last()
    }

    /// Has the server parse `sql`, and run nothing.
    pub async fn parse_only(&mut self, sql: &str) -> Result<Reply, Failure> {
        self.parse(&sql.into(), Protocol::Extended);
        frontend::sync(self.connection.outgoing());
        self.exchange("").await.last()
    }

    /// Runs a `COPY ... FROM STDIN`, giving it `rows` in the text format.
    pub async fn copy_in(&mut self, sql: &str, rows: &str) -> Replies {
        frontend::query(sql, self.connection.outgoing()).expect(FITS);
        self.exchange_on_record(sql.into(), rows).await
    }

    /// Sends nothing, and waits for the server to end the connection. Returns its SQLSTATE, if any.
    pub async fn last_words(&mut self) -> String {
        let failure = self.exchange("").await.failure;
        failure
            .as_ref()
            .and_then(Failure::state)
            .unwrap_or_default()
            .to_owned()
    }

    /// Queues a Parse unless the server has the statement already, and returns its name.
    fn parse(&mut self, request: &Request, protocol: Protocol) -> String {
        let sql = request.sql.as_str();
        let mut name = String::new();
        if protocol == Protocol::Prepared {
            if let Some(name) = self.prepared.get(sql) {
                return name.clone();
            }
            self.names_used += 1;
            name = format!("s{}", self.names_used);
            self.prepared.insert(sql.to_owned(), name.clone());
            self.parsing.push(sql.to_owned());
        }
        let types = request.parameters.iter().map(|_| BIGINT);
        let types = types.filter(|_| protocol == Protocol::Binary);
        frontend::parse(&name, sql, types, self.connection.outgoing()).expect(FITS);
        name
    }

    fn bind_and_execute(
        &mut self,
        name: &str,
        parameters: &[i64],
        protocol: Protocol,
        row_limit: i32,
    ) {
        let (connection, values) = (&mut self.connection, parameters.iter());
        let bound = match protocol {
            Protocol::Binary => {
                connection.bind("", name, Format::Binary, values.map(|it| it.to_be_bytes()))
            }
            _ => connection.bind("", name, Format::Text, values.map(i64::to_string)),
        };
        bound.expect(FITS);
        frontend::describe(b'P', "", self.connection.outgoing()).expect(FITS);
        frontend::execute("", row_limit, self.connection.outgoing()).expect(FITS);
    }

    async fn exchange_on_record(&mut self, sql: String, copied_rows: &str) -> Replies {
        self.recorder.sent(sql);
        let replies = self.exchange(copied_rows).await;
        self.recorder.answered(&replies, self.in_transaction());
        replies
    }

    /// Sends what is queued, and reads until the server is ready for more.
    async fn exchange(&mut self, copied_rows: &str) -> Replies {
        let mut replies = Replies::default();
        loop {
            match self.connection.next_message().await {
                Err(error) => {
                    assert!(
                        error.kind() != ErrorKind::InvalidData,
                        "the server's message is unsound: {error}"
                    );
                    replies.failure.get_or_insert(Failure::Disconnected);
                    return replies;
                }
                Ok(Message::ReadyForQuery(_)) => {
                    for skipped in self.parsing.drain(..) {
                        self.prepared.remove(&skipped);
                    }
                    return replies;
                }
                Ok(Message::ParseComplete) if !self.parsing.is_empty() => {
                    self.parsing.remove(0);
                }
                Ok(Message::CopyInResponse(_)) => {
                    let data = frontend::CopyData::new(copied_rows.as_bytes()).expect(FITS);
                    data.write(self.connection.outgoing());
                    frontend::copy_done(self.connection.outgoing());
                }
                Ok(message) => replies.absorb(message),
            }
        }
    }
}
