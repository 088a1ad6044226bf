//! TLS over a byte stream, at the plain stream's cost in system calls and idle memory.
//!
//! A write, vectored or not, becomes one record for each 16 KiB and one system call. Records are
//! opened and sealed in buffers that belong to the thread. A connection holds bytes of its own only
//! while a record is half received, or the socket or the reader is full.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::session::{Rest, Session, Work};

/// The longest record that TLS allows, and so the most that a connection keeps unopened.
const MAX_RECORD_BYTES: usize = (18 << 10) + 5;
/// The most that one system call reads, or one write takes.
const CHUNK_BYTES: usize = 64 << 10;
/// The least that a read asks the socket for, however little its caller wants.
const MIN_READ_BYTES: usize = 4 << 10;

thread_local! {
    static RECORDS: RefCell<Box<[u8]>> = RefCell::new(vec![0; MAX_RECORD_BYTES + CHUNK_BYTES].into());
    static GATHERED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// What a write has taken is certain to leave only after a flush.
pub struct Stream<S> {
    socket: S,
    session: Session,
    /// The start of a record, or of a handshake message.
    unopened: Vec<u8>,
    /// Plaintext for which the reader had no room.
    unread: Vec<u8>,
    /// Records for which the socket had no room.
    unsent: Vec<u8>,
    has_ended: bool,
    is_shut_down: bool,
}

impl<S> Stream<S> {
    /// Changes the socket's wrapping, as when it moves to another thread.
    pub fn map_socket<T>(self, change: impl FnOnce(S) -> io::Result<T>) -> io::Result<Stream<T>> {
        Ok(Stream {
            socket: change(self.socket)?,
            session: self.session,
            unopened: self.unopened,
            unread: self.unread,
            unsent: self.unsent,
            has_ended: self.has_ended,
            is_shut_down: self.is_shut_down,
        })
    }

    pub(crate) fn protocol(&self) -> Option<&[u8]> {
        self.session.state().alpn_protocol()
    }

    pub(crate) fn peer_certificate(&self) -> Option<&[u8]> {
        Some(self.session.state().peer_certificates()?.first()?)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Stream<S> {
    pub(crate) async fn handshake(socket: S, session: Session) -> io::Result<Self> {
        let mut stream = Self {
            socket,
            session,
            unopened: Vec::new(),
            unread: Vec::new(),
            unsent: Vec::new(),
            has_ended: false,
            is_shut_down: false,
        };
        stream.open(&mut [], &mut ReadBuf::new(&mut []))?;
        poll_fn(|context| stream.poll_handshake(context)).await?;
        Ok(stream)
    }

    /// Waits for plaintext or for the end, and returns what the next read will begin with.
    pub async fn peek(&mut self) -> io::Result<&[u8]> {
        while self.unread.is_empty() && !self.has_ended {
            poll_fn(|context| self.poll_receive(context, &mut ReadBuf::new(&mut []))).await?;
        }
        Ok(&self.unread)
    }

    fn poll_handshake(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        loop {
            ready!(self.poll_send(context))?;
            if !self.session.state().is_handshaking() {
                return Poll::Ready(Ok(()));
            }
            if self.has_ended {
                return Poll::Ready(Err(ErrorKind::UnexpectedEof.into()));
            }
            ready!(self.poll_receive(context, &mut ReadBuf::new(&mut [])))?;
        }
    }

    /// Reads the socket once, and opens every record that is then whole.
    fn poll_receive(&mut self, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.session.prefetch();
        RECORDS.with_borrow_mut(|records| {
            let kept = self.unopened.len();
            let wanted = out.remaining().clamp(MIN_READ_BYTES, CHUNK_BYTES);
            let mut fresh = ReadBuf::new(&mut records[kept..kept + wanted]);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut fresh))?;
            let arrived = fresh.filled().len();
            // Every protocol above this one marks its own messages' ends, so a cut is only a close.
            self.has_ended = arrived == 0;
            records[..kept].copy_from_slice(&self.unopened);
            let opened = self.open(&mut records[..kept + arrived], out);
            if opened.is_err() {
                self.has_ended = true;
                let _alert = self.poll_send(context);
            }
            Poll::Ready(opened)
        })
    }

    fn open(&mut self, records: &mut [u8], out: &mut ReadBuf) -> io::Result<()> {
        let mut work = Work {
            on_plaintext: &mut |plaintext| {
                let (now, later) = plaintext.split_at(plaintext.len().min(out.remaining()));
                out.put_slice(now);
                self.unread.extend_from_slice(later);
            },
            unsent: &mut self.unsent,
            seal: None,
            is_closing: false,
        };
        let (used, rest) = self.session.advance(records, &mut work)?;
        if records.len() - used > MAX_RECORD_BYTES || self.unsent.len() > 2 * CHUNK_BYTES {
            let message = "the peer's handshake is too long";
            return Err(io::Error::new(ErrorKind::InvalidData, message));
        }
        self.unopened = records[used..].to_vec();
        self.has_ended |= rest == Rest::Closed;
        Ok(())
    }

    fn poll_send(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(context, &self.unsent))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                sent => self.unsent = self.unsent[sent..].to_vec(),
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Queues a `close_notify`, by which the peer can tell an orderly end from a cut.
    fn close(&mut self) -> io::Result<()> {
        if std::mem::replace(&mut self.is_shut_down, true) || self.has_ended {
            return Ok(());
        }
        let mut work = Work {
            on_plaintext: &mut |plaintext| self.unread.extend_from_slice(plaintext),
            unsent: &mut self.unsent,
            seal: None,
            is_closing: true,
        };
        let (used, _) = self.session.advance(&mut self.unopened, &mut work)?;
        self.unopened.drain(..used);
        Ok(())
    }

    /// Encrypts all of `plaintext`, and keeps whatever the socket does not take at once.
    fn seal(&mut self, context: &mut Context, plaintext: &[u8]) -> io::Result<()> {
        if self.has_ended || self.is_shut_down {
            return Err(ErrorKind::BrokenPipe.into());
        }
        self.session.prefetch();
        RECORDS.with_borrow_mut(|records| {
            let mut work = Work {
                on_plaintext: &mut |plaintext| self.unread.extend_from_slice(plaintext),
                unsent: &mut self.unsent,
                seal: Some((plaintext, records)),
                is_closing: false,
            };
            let (used, rest) = self.session.advance(&mut self.unopened, &mut work)?;
            self.unopened.drain(..used);
            let Rest::Open { sealed_bytes } = rest else {
                return Err(ErrorKind::BrokenPipe.into());
            };
            let mut sealed = &records[..sealed_bytes];
            if self.unsent.is_empty()
                && let Poll::Ready(sent) = Pin::new(&mut self.socket).poll_write(context, sealed)
            {
                sealed = &sealed[sent?..];
            }
            self.unsent.extend_from_slice(sealed);
            Ok(())
        })
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Stream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        out: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let room = out.remaining();
        if !self.unread.is_empty() {
            let (now, later) = self.unread.split_at(self.unread.len().min(room));
            out.put_slice(now);
            self.unread = later.to_vec();
        }
        while room > 0 && out.remaining() == room && !self.has_ended {
            ready!(self.poll_receive(context, out))?;
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Stream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        plaintext: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_send(context))?;
        let taken = &plaintext[..plaintext.len().min(CHUNK_BYTES)];
        Poll::Ready(self.seal(context, taken).map(|()| taken.len()))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_send(context))?;
        GATHERED.with_borrow_mut(|gathered| {
            gathered.clear();
            for piece in pieces {
                let room = CHUNK_BYTES - gathered.len();
                gathered.extend_from_slice(&piece[..piece.len().min(room)]);
            }
            self.poll_write(context, gathered)
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.close()?;
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rustls::crypto::CipherSuiteCommon;
    use rustls::{ClientConfig, ServerConfig, SupportedCipherSuite, Tls13CipherSuite};
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;
    use crate::config::{AnyHost, PROVIDER};

    /// Both ends of a connection whose keys wear out after ten records.
    fn short_lived_sessions() -> (Session, Session) {
        let mut provider = (**PROVIDER).clone();
        let usual = provider.cipher_suites[0].tls13().unwrap();
        let common = CipherSuiteCommon {
            confidentiality_limit: 10,
            ..usual.common
        };
        let suite = Box::leak(Box::new(Tls13CipherSuite { common, ..*usual }));
        provider.cipher_suites = vec![SupportedCipherSuite::Tls13(suite)];
        let provider = Arc::new(provider);
        let own = rcgen::generate_simple_self_signed([]).unwrap();
        let key = own.signing_key.serialize_der().try_into().unwrap();
        let server = ServerConfig::builder_with_provider(provider.clone());
        let server = server.with_safe_default_protocol_versions().unwrap();
        let server = (server.with_no_client_auth()).with_single_cert(vec![own.cert.into()], key);
        let client = ClientConfig::builder_with_provider(provider);
        let client = client.with_safe_default_protocol_versions().unwrap();
        let client = (client.dangerous()).with_custom_certificate_verifier(Arc::new(AnyHost(None)));
        let client = Arc::new(client.with_no_client_auth());
        (
            Session::client(client, "any".try_into().unwrap()).unwrap(),
            Session::server(Arc::new(server.unwrap())).unwrap(),
        )
    }

    /// A busy link reaches the real limit, of 2^24 records, within an hour.
    #[tokio::test]
    async fn a_connection_changes_its_keys_as_they_wear_out() {
        let ((client, server), (near, far)) = (short_lived_sessions(), duplex(1 << 20));
        let ends = tokio::try_join!(
            Stream::handshake(near, client),
            Stream::handshake(far, server)
        );
        let (mut near, mut far) = ends.unwrap();
        for round in 0..2000 {
            let sent = vec![round as u8; if round % 7 == 0 { 40_000 } else { 3 }];
            near.write_all(&sent).await.unwrap();
            near.flush().await.unwrap();
            let mut received = vec![0; sent.len()];
            far.read_exact(&mut received).await.unwrap();
            assert!(received == sent);
            if round < 1000 && round % 3 == 0 {
                (near, far) = (far, near);
            }
        }
    }
}
