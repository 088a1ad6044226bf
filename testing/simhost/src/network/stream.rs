//! Byte streams with TCP's ordering, for protocols that do their own framing.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::Network;
use super::socket::{Ordering, Socket};
use crate::Machine;

/// The chance that a write is cut short, so that its reader gets a message in pieces.
const SHORT_WRITE: f64 = 0.02;

/// One end of a byte stream. A partition delays it, and the end of either process breaks it.
pub struct Stream {
    network: Network,
    socket: Rc<Socket>,
    unread: Bytes,
}

impl Network {
    /// Joins the present processes of two machines. The ends come in the order of the arguments.
    pub fn stream(&self, client: &Machine, server: &Machine) -> (Stream, Stream) {
        let (near, far) = Socket::pair(client.process(), server.process());
        let end = |socket| Stream {
            network: self.clone(),
            socket,
            unread: Bytes::new(),
        };
        (end(near), end(far))
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            match ready!(self.socket.poll_receive(context)) {
                Ok(bytes) => self.unread = bytes,
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => {}
                Err(error) => return Poll::Ready(Err(error)),
            }
        }
        let count = self.unread.len().min(buffer.remaining());
        buffer.put_slice(&self.unread.split_to(count));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        mut bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if bytes.is_empty() {
            return Poll::Ready(Ok(0));
        }
        let random = &self.network.0.world.random;
        if random.chance(SHORT_WRITE) {
            bytes = &bytes[..=random.below(bytes.len())];
        }
        let sent = self.socket.send(bytes, Ordering::Strict);
        Poll::Ready(sent.map(|()| bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket.close(ErrorKind::UnexpectedEof);
        Poll::Ready(Ok(()))
    }
}
