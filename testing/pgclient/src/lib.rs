//! A lean PostgreSQL connection, over any byte stream: the one client of the workloads, the simulator
//! and the tests of the protocol, and the importer's replication connection. It shares no code with the server.
//!
//! It exists because the usual drivers follow each statement with a Sync, and a true pipeline has
//! one Sync for the whole transaction. It has no clock and spawns nothing. Dropping one of its
//! futures, or any error but [`Error::Server`], leaves the connection unusable.

pub mod feed;
mod login;
mod messages;
mod raw;
mod reply;
#[cfg(test)]
mod tests;

use bytes::BytesMut;
use postgres_protocol::Oid;
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend::{self, CopyData};
use tokio::io::{AsyncRead, AsyncWrite};

pub use login::Login;
pub use messages::Format;
pub use reply::{Error, Reply, ServerError, values};

const COPY_MESSAGE_BYTES: usize = 64 << 10;
pub const BIGINT: Oid = 20;
const STATUS_IDLE: u8 = b'I';

/// A statement to prepare. Its parameters are all `bigint`.
#[derive(Clone, Copy, Debug)]
pub struct Statement {
    pub name: &'static str,
    pub sql: &'static str,
    pub parameters: usize,
}

pub struct Connection<S> {
    stream: S,
    outgoing: BytesMut,
    incoming: BytesMut,
    status: u8,
    /// The process id and the secret with which the server lets a statement be cancelled.
    cancel_key: (i32, i32),
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    /// Logs in, by trust, password or SCRAM.
    pub async fn open(stream: S, login: &Login) -> Result<Self, Error> {
        Self::open_bound(stream, login, None).await
    }

    /// Logs in, binding SCRAM to the server's certificate if `end_point` is the hash of that.
    pub async fn open_bound(
        stream: S,
        login: &Login,
        end_point: Option<Vec<u8>>,
    ) -> Result<Self, Error> {
        let mut connection = Self::new(stream);
        connection.authenticate(login, end_point).await?;
        connection.reply().await?;
        Ok(connection)
    }

    /// Whether the last reply left a transaction block open, sound or failed.
    pub fn in_transaction(&self) -> bool {
        self.status != STATUS_IDLE
    }

    /// Runs SQL by the simple protocol.
    pub async fn query(&mut self, sql: &str) -> Result<Reply, Error> {
        frontend::query(sql, &mut self.outgoing)?;
        self.reply().await
    }

    pub async fn prepare(&mut self, statements: &[Statement]) -> Result<(), Error> {
        for statement in statements {
            let types = std::iter::repeat_n(BIGINT, statement.parameters);
            frontend::parse(statement.name, statement.sql, types, &mut self.outgoing)?;
        }
        self.sync().await.map(drop)
    }

    /// Adds a prepared statement to the pipeline that [`sync`](Self::sync) will send.
    pub fn enqueue(&mut self, statement: &Statement, parameters: &[i64]) -> Result<(), Error> {
        let parameters = parameters.iter().map(|it| it.to_be_bytes());
        self.bind("", statement.name, Format::Binary, parameters)?;
        Ok(frontend::execute("", 0, &mut self.outgoing)?)
    }

    /// Sends the pipeline and one Sync in a single write, and waits for all the results.
    pub async fn sync(&mut self) -> Result<Reply, Error> {
        frontend::sync(&mut self.outgoing);
        self.reply().await
    }

    /// Runs a `COPY ... FROM STDIN`.
    pub async fn copy_in(&mut self, sql: &str, data: &[u8]) -> Result<Reply, Error> {
        // No need to wait for the server's go-ahead: if it refuses the statement, it drops the data.
        frontend::query(sql, &mut self.outgoing)?;
        for piece in data.chunks(COPY_MESSAGE_BYTES) {
            CopyData::new(piece)?.write(&mut self.outgoing);
        }
        frontend::copy_done(&mut self.outgoing);
        self.reply().await
    }

    /// Starts a `COPY ... TO STDOUT`, which [`copied_row`](Self::copied_row) must read to its end.
    pub fn copy_out(&mut self, sql: &str) -> Result<(), Error> {
        Ok(frontend::query(sql, &mut self.outgoing)?)
    }

    pub async fn copied_row(&mut self) -> Result<Option<bytes::Bytes>, Error> {
        loop {
            match self.next_message().await? {
                Message::CopyData(row) => return Ok(Some(row.into_bytes())),
                Message::CopyOutResponse(_) | Message::NoticeResponse(_) => {}
                last => return self.reply_from(last).await.map(|_| None),
            }
        }
    }

    async fn reply(&mut self) -> Result<Reply, Error> {
        let first = self.next_message().await?;
        self.reply_from(first).await
    }

    /// Reads on until the server is ready for the next request.
    async fn reply_from(&mut self, mut message: Message) -> Result<Reply, Error> {
        let mut reply = Reply::default();
        let mut failure = None;
        loop {
            match message {
                Message::DataRow(row) => reply.rows.push(values(&row)?),
                Message::CommandComplete(done) => reply.tags.push(done.tag()?.to_owned()),
                Message::ErrorResponse(body) => match Error::decode(&body)? {
                    Error::Server(error) => failure = failure.or(Some(error)),
                    fatal => return Err(fatal),
                },
                Message::ReadyForQuery(_) => {
                    return failure.map_or(Ok(reply), |error| Err(Error::Server(error)));
                }
                _ => {}
            }
            message = self.next_message().await?;
        }
    }
}
