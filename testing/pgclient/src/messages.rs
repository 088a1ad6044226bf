//! One message at a time, for callers that choose exactly what is sent, or look at all that comes back.

use std::io::{self, ErrorKind};

use bytes::{Buf, BufMut, BytesMut};
use postgres_protocol::IsNull;
use postgres_protocol::message::backend::{self, Header, Message};
use postgres_protocol::message::frontend::{self, BindError};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::{Connection, STATUS_IDLE};

/// A change in a feed may hold the old and the new version of the widest row.
const MAX_MESSAGE_BYTES: i32 = 160 << 20;
const READ_BYTES: usize = 16 << 10;
/// A tag and a length.
const HEADER_BYTES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text = 0,
    Binary = 1,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    /// A connection on which nothing has been said yet.
    pub fn new(stream: S) -> Self {
        Self {
            stream,
            outgoing: BytesMut::new(),
            incoming: BytesMut::new(),
            status: STATUS_IDLE,
            cancel_key: (0, 0),
        }
    }

    pub fn into_stream(self) -> S {
        self.stream
    }

    /// What is added to this goes in one write, when an answer is next wanted.
    pub fn outgoing(&mut self) -> &mut BytesMut {
        &mut self.outgoing
    }

    /// Adds a Bind that asks for results as text.
    pub fn bind(
        &mut self,
        portal: &str,
        statement: &str,
        format: Format,
        parameters: impl IntoIterator<Item: AsRef<[u8]>>,
    ) -> io::Result<()> {
        fn encode(parameter: impl AsRef<[u8]>, buffer: &mut BytesMut) -> IsNull {
            buffer.put_slice(parameter.as_ref());
            IsNull::No
        }
        let (formats, out) = ([format as i16], &mut self.outgoing);
        let encode = |parameter, buffer: &mut _| Ok(encode(parameter, buffer));
        let bound = frontend::bind(portal, statement, formats, parameters, encode, [], out);
        bound.map_err(|error| match error {
            BindError::Conversion(error) => io::Error::other(error),
            BindError::Serialization(error) => error,
        })
    }

    /// Sends whatever is waiting to go.
    pub async fn flush(&mut self) -> io::Result<()> {
        if self.outgoing.is_empty() {
            return Ok(());
        }
        self.stream.write_all_buf(&mut self.outgoing).await?;
        self.stream.flush().await
    }

    /// Flushes, and returns the server's next message. One that is malformed gives `InvalidData`.
    /// Unlike the connection's other futures, this one may be dropped.
    pub async fn next_message(&mut self) -> io::Result<Message> {
        self.await_message().await?;
        let message = Message::parse(&mut self.incoming).map_err(malformed)?;
        Ok(message.expect("all of it has arrived"))
    }

    /// The same, but as its tag and its body, and of any kind.
    pub async fn next_frame(&mut self) -> io::Result<(u8, Vec<u8>)> {
        let length = self.await_message().await?;
        let frame = self.incoming.split_to(length);
        Ok((frame[0], frame[HEADER_BYTES..].to_vec()))
    }

    /// Flushes, and returns one byte, such as the answer to a request for TLS.
    pub async fn next_byte(&mut self) -> io::Result<u8> {
        self.await_bytes(1).await?;
        Ok(self.incoming.get_u8())
    }

    /// Flushes, and waits until that many bytes have arrived that are yet to be taken.
    pub async fn await_bytes(&mut self, count: usize) -> io::Result<()> {
        self.flush().await?;
        while self.incoming.len() < count {
            let missing = count - self.incoming.len();
            self.incoming.reserve(missing.max(READ_BYTES));
            if self.stream.read_buf(&mut self.incoming).await? == 0 {
                let closed = "the server closed the connection";
                return Err(io::Error::new(ErrorKind::UnexpectedEof, closed));
            }
        }
        Ok(())
    }

    /// Waits for a whole message, notes what it says of the session, and returns its length.
    async fn await_message(&mut self) -> io::Result<usize> {
        self.await_bytes(HEADER_BYTES).await?;
        let header = Header::parse(&self.incoming).map_err(malformed)?;
        let header = header.filter(|it| it.len() <= MAX_MESSAGE_BYTES);
        let header = header.ok_or_else(|| malformed("this is not the PostgreSQL protocol"))?;
        let length = 1 + header.len() as usize;
        self.await_bytes(length).await?;
        match (header.tag(), &self.incoming[HEADER_BYTES..length]) {
            (backend::READY_FOR_QUERY_TAG, [status]) => self.status = *status,
            (backend::BACKEND_KEY_DATA_TAG, mut key) if key.len() == 8 => {
                self.cancel_key = (key.get_i32(), key.get_i32());
            }
            _ => {}
        }
        Ok(length)
    }
}

fn malformed(why: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why)
}
