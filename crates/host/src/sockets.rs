//! Opening TCP connections, from either end.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use base::network::{Connection, Listener};
use base::{Address, LocalFuture};
use rustix::net::sockopt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::frames;

/// Connections that may wait to be accepted. Client pools open thousands at once.
const BACKLOG: u32 = 4096;
/// The wait after a failed accept. Running out of files would otherwise be a busy loop.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// How long a connection may be silent before the kernel asks whether its peer still exists.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

/// A listening socket that outlasts failed accepts.
pub struct Acceptor(TcpListener);

impl Acceptor {
    /// Must be called on a host's thread.
    pub fn bind(address: &Address) -> io::Result<Self> {
        let resolved = address.as_str().to_socket_addrs()?;
        let resolved = resolved.min_by_key(SocketAddr::is_ipv6);
        let resolved = resolved.ok_or(ErrorKind::AddrNotAvailable)?;
        let socket = match resolved {
            SocketAddr::V4(_) => TcpSocket::new_v4()?,
            SocketAddr::V6(_) => TcpSocket::new_v6()?,
        };
        // A restarted node must not have to wait out its last life's closed connections.
        socket.set_reuseaddr(true)?;
        socket.bind(resolved)?;
        socket.listen(BACKLOG).map(Self)
    }

    /// The next connection, as plain bytes.
    pub async fn next(&self) -> TcpStream {
        loop {
            match self.0.accept().await.and_then(|(stream, _)| tune(stream)) {
                Ok(stream) => return stream,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }
}

impl Listener for Acceptor {
    fn accept(&mut self) -> LocalFuture<'_, io::Result<Connection>> {
        Box::pin(async { Ok(frames::connection(self.next().await, true)) })
    }
}

pub async fn connect(address: Address) -> io::Result<Connection> {
    Ok(frames::connection(dial(&address).await?, true))
}

pub async fn dial(address: &Address) -> io::Result<TcpStream> {
    tune(TcpStream::connect(address.as_str()).await?)
}

fn tune(stream: TcpStream) -> io::Result<TcpStream> {
    // Senders batch for themselves, so the kernel has nothing to gain by waiting.
    stream.set_nodelay(true)?;
    sockopt::set_socket_keepalive(&stream, true)?;
    sockopt::set_tcp_keepidle(&stream, KEEPALIVE_AFTER)?;
    sockopt::set_tcp_keepintvl(&stream, KEEPALIVE_INTERVAL)?;
    Ok(stream)
}
