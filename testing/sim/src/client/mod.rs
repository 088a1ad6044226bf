//! A PostgreSQL client that shows exactly what was sent and what came back.

mod reply;
mod transcript;

use base::HashMap;
use bytes::{BufMut, BytesMut};
use postgres_protocol::IsNull;
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use simhost::Stream;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

pub use self::reply::{Failure, Replies, Reply};
#[cfg(test)]
pub use self::transcript::Answer;
use self::transcript::Recorder;
pub use self::transcript::{Conversation, Exchange, Transcript};

const FITS: &str = "the message fits in a frame";
const BIGINT_OID: u32 = 20;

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
    stream: Stream,
    recorder: Recorder,
    outbox: BytesMut,
    inbox: BytesMut,
    /// The name of each prepared statement, by its text.
    prepared: HashMap<String, String>,
    /// The texts whose Parse has been sent and not yet answered, oldest first.
    parsing: Vec<String>,
    names_used: u64,
    in_transaction: bool,
    /// The process id and the secret that the server gave it, to be shown in a cancel.
    cancel_key: (i32, i32),
}

impl Client {
    pub(crate) async fn connect(
        stream: Stream,
        recorder: Recorder,
        user: &str,
        database: &str,
    ) -> Result<Self, Failure> {
        let mut client = Self {
            stream,
            recorder,
            outbox: BytesMut::new(),
            inbox: BytesMut::new(),
            prepared: HashMap::default(),
            parsing: Vec::new(),
            names_used: 0,
            in_transaction: false,
            cancel_key: (0, 0),
        };
        let options = [("user", user), ("database", database)];
        frontend::startup_message(options, &mut client.outbox).expect(FITS);
        match client.exchange("").await.failure {
            Some(failure) => Err(failure),
            None => Ok(client),
        }
    }

    /// Whether the server last said that a transaction block is open, failed or not.
    pub fn in_transaction(&self) -> bool {
        self.in_transaction
    }

    /// What to call, with a new stream to the same server, to cancel the statement that then runs.
    pub fn canceller(&self) -> impl AsyncFnOnce(Stream) + use<> {
        let ((process, secret), recorder) = (self.cancel_key, &self.recorder);
        let (transcript, host) = (recorder.transcript.clone(), recorder.host.clone());
        let place = recorder.place;
        async move |mut stream| {
            transcript.note_cancel(place, host.now().since_start);
            let mut request = BytesMut::new();
            frontend::cancel_request(process, secret, &mut request);
            _ = stream.write_all_buf(&mut request).await;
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
            frontend::query(&sql, &mut self.outbox).expect(FITS);
        } else {
            for request in requests {
                let name = self.parse(request, protocol);
                self.bind_and_execute(&name, &request.parameters, protocol, 0);
            }
            frontend::sync(&mut self.outbox);
        }
        self.exchange_on_record(sql, "").await
    }

    /// Runs `sql` in a portal, and asks for at most that many rows.
    pub async fn execute_in_part(&mut self, sql: &str, row_limit: i32) -> Result<Reply, Failure> {
        let name = self.parse(&sql.into(), Protocol::Extended);
        self.bind_and_execute(&name, &[], Protocol::Extended, row_limit);
        frontend::sync(&mut self.outbox);
        self.exchange_on_record(sql.into(), "").await.last()
    }

    /// Has the server parse `sql`, and run nothing.
    pub async fn parse_only(&mut self, sql: &str) -> Result<Reply, Failure> {
        self.parse(&sql.into(), Protocol::Extended);
        frontend::sync(&mut self.outbox);
        self.exchange("").await.last()
    }

    /// Runs a `COPY ... FROM STDIN`, giving it `rows` in the text format.
    pub async fn copy_in(&mut self, sql: &str, rows: &str) -> Replies {
        frontend::query(sql, &mut self.outbox).expect(FITS);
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
        let types = request.parameters.iter().map(|_| BIGINT_OID);
        let types = types.filter(|_| protocol == Protocol::Binary);
        frontend::parse(&name, sql, types, &mut self.outbox).expect(FITS);
        name
    }

    fn bind_and_execute(
        &mut self,
        name: &str,
        parameters: &[i64],
        protocol: Protocol,
        row_limit: i32,
    ) {
        let is_binary = protocol == Protocol::Binary;
        let write = |value: &i64, bytes: &mut BytesMut| {
            match is_binary {
                true => bytes.put_i64(*value),
                false => bytes.put_slice(value.to_string().as_bytes()),
            }
            Ok(IsNull::No)
        };
        let bound = frontend::bind(
            "",
            name,
            [is_binary.into()],
            parameters,
            write,
            [],
            &mut self.outbox,
        );
        assert!(bound.is_ok(), "{FITS}");
        frontend::describe(b'P', "", &mut self.outbox).expect(FITS);
        frontend::execute("", row_limit, &mut self.outbox).expect(FITS);
    }

    async fn exchange_on_record(&mut self, sql: String, copied_rows: &str) -> Replies {
        self.recorder.sent(sql);
        let replies = self.exchange(copied_rows).await;
        self.recorder.answered(&replies, self.in_transaction);
        replies
    }

    /// Sends what is queued, and reads until the server is ready for more.
    async fn exchange(&mut self, copied_rows: &str) -> Replies {
        let mut replies = Replies::default();
        loop {
            match self.next_message().await {
                None => {
                    replies.failure.get_or_insert(Failure::Disconnected);
                    return replies;
                }
                Some(Message::ReadyForQuery(ready)) => {
                    self.in_transaction = ready.status() != b'I';
                    for skipped in self.parsing.drain(..) {
                        self.prepared.remove(&skipped);
                    }
                    return replies;
                }
                Some(Message::ParseComplete) if !self.parsing.is_empty() => {
                    self.parsing.remove(0);
                }
                Some(Message::BackendKeyData(key)) => {
                    self.cancel_key = (key.process_id(), key.secret_key());
                }
                Some(Message::CopyInResponse(_)) => {
                    let data = frontend::CopyData::new(copied_rows.as_bytes()).expect(FITS);
                    data.write(&mut self.outbox);
                    frontend::copy_done(&mut self.outbox);
                }
                Some(message) => replies.absorb(message),
            }
        }
    }

    async fn next_message(&mut self) -> Option<Message> {
        self.stream.write_all_buf(&mut self.outbox).await.ok()?;
        loop {
            let parsed = Message::parse(&mut self.inbox).expect("the server's message is sound");
            if parsed.is_some() {
                return parsed;
            }
            self.inbox.reserve(512);
            if self.stream.read_buf(&mut self.inbox).await.ok()? == 0 {
                return None;
            }
        }
    }
}
