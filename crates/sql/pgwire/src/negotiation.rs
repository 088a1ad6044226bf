//! The bytes that come before TLS, on a port that requires it.

use std::io;

use engine::Severity;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use types::{SqlError, SqlState};

use crate::service::{CancelKey, Seats};
use crate::wire::{CANCEL_REQUEST, GSS_REQUEST, MAX_SMALL_FRAME_BYTES, Replies, SSL_REQUEST};

/// A length and a code.
const HEADER_BYTES: usize = 8;
const CANCEL_BYTES: usize = HEADER_BYTES + size_of::<u64>();

/// What a client wanted.
#[derive(Debug, PartialEq, Eq)]
pub enum Opening {
    /// It has been told to go ahead with its handshake.
    Tls,
    /// It only cancelled a statement, which libpq does in the clear.
    Cancellation,
}

/// Reads a client's first request, and refuses one that would log in without encryption.
///
/// Not a byte beyond the request is read, so none that came in the clear can pass for encrypted.
pub async fn negotiate(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    seats: &Seats,
) -> io::Result<Opening> {
    let mut header = read_header(stream).await?;
    if header == (HEADER_BYTES, GSS_REQUEST) {
        stream.write_all(b"N").await?;
        header = read_header(stream).await?;
    }
    match header {
        (HEADER_BYTES, SSL_REQUEST) => stream.write_all(b"S").await.map(|()| Opening::Tls),
        (CANCEL_BYTES, CANCEL_REQUEST) => {
            seats.cancel(CancelKey(stream.read_u64().await?));
            Ok(Opening::Cancellation)
        }
        (length @ HEADER_BYTES..=MAX_SMALL_FRAME_BYTES, _) => {
            // Closing with bytes unread would reset the connection, and lose the refusal.
            let mut rest = stream.take((length - HEADER_BYTES) as u64);
            tokio::io::copy(&mut rest, &mut tokio::io::sink()).await?;
            stream.write_all(&refusal()).await?;
            Err(io::Error::other("it did not ask for TLS"))
        }
        _ => Err(io::Error::other("it does not speak PostgreSQL's protocol")),
    }
}

async fn read_header(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<(usize, i32)> {
    let header = stream.read_u64().await?;
    Ok(((header >> 32) as usize, header as i32))
}

fn refusal() -> Vec<u8> {
    let message = "this server accepts only connections with SSL encryption";
    let error = SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message);
    let error = error.with_hint("Connect with sslmode=verify-full, or at least sslmode=require.");
    let mut replies = Replies::default();
    replies.report(Severity::Fatal, &error);
    replies.bytes
}
