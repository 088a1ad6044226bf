//! Requests that the caller has encoded, and whose results it does not want.

use std::io;

use bytes::{Buf, BytesMut};
use postgres_protocol::message::backend::{self, Header, Message};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::{Connection, Error};

const SKIP_BYTES: usize = 256 << 10;

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    /// Sends `messages`, and reads nothing.
    pub async fn send_raw(&mut self, messages: &[u8]) -> io::Result<()> {
        self.stream.write_all(messages).await?;
        self.stream.flush().await
    }

    /// Sends `messages`, which must ask for one ReadyForQuery, and discards all that comes before
    /// that but the first error. It reads while it writes, so both may be of any size.
    pub async fn exchange_raw(&mut self, messages: &[u8]) -> Result<(), Error> {
        let (mut reader, mut writer) = tokio::io::split(&mut self.stream);
        let write = async {
            // If the server hangs up, the reader learns why.
            if writer.write_all(messages).await.is_ok() {
                let _ = writer.flush().await;
            }
            Ok(())
        };
        let read = skip_until_ready(&mut reader, &mut self.incoming);
        let ((), (status, failure)) = tokio::try_join!(write, read)?;
        self.status = status;
        failure.map_or(Ok(()), Err)
    }

    /// The message that, sent on a new connection, cancels this one's running statement.
    pub fn cancel_request(&self) -> BytesMut {
        let mut request = BytesMut::new();
        frontend::cancel_request(self.cancel_key.0, self.cancel_key.1, &mut request);
        request
    }
}

/// Returns the transaction's status, and the first error that left the connection open.
async fn skip_until_ready(
    reader: &mut (impl AsyncRead + Unpin),
    incoming: &mut BytesMut,
) -> Result<(u8, Option<Error>), Error> {
    let mut failure = None;
    loop {
        let Some(header) = Header::parse(incoming)? else {
            fill(reader, incoming).await?;
            continue;
        };
        if ![backend::ERROR_RESPONSE_TAG, backend::READY_FOR_QUERY_TAG].contains(&header.tag()) {
            let mut left = 1 + header.len() as usize;
            while left > incoming.len() {
                left -= incoming.len();
                incoming.clear();
                fill(reader, incoming).await?;
            }
            incoming.advance(left);
            continue;
        }
        match Message::parse(incoming)? {
            Some(Message::ReadyForQuery(ready)) => return Ok((ready.status(), failure)),
            Some(Message::ErrorResponse(body)) => match Error::decode(&body)? {
                error @ Error::Server(_) => failure = failure.or(Some(error)),
                fatal => return Err(fatal),
            },
            _ => fill(reader, incoming).await?,
        }
    }
}

async fn fill(reader: &mut (impl AsyncRead + Unpin), incoming: &mut BytesMut) -> io::Result<()> {
    incoming.reserve(SKIP_BYTES);
    match reader.read_buf(incoming).await? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => Ok(()),
    }
}
