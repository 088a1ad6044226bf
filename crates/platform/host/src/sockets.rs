//! Opening TCP connections, from either end.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock, Mutex, PoisonError};
use std::time::Duration;

use base::network::{Connection, Listener};
use base::{Address, LocalFuture};
use futures_lite::future::poll_once;
use rustix::io::Errno;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::oneshot;

use crate::threads::JobPool;
use crate::{descriptors, frames, liveness};

/// Connections that may wait to be accepted, if `net.core.somaxconn` allows. Client pools open
/// thousands at once.
const BACKLOG: u32 = 16 << 10;
/// The wait after a failed accept. Running out of files would otherwise be a busy loop.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// A listening socket that outlasts failed accepts.
pub struct Acceptor {
    listener: TcpListener,
    refusal: Option<Refusal>,
}

/// The means to turn clients away when file descriptors are short, and not leave them waiting.
struct Refusal {
    last_words: Vec<u8>,
    /// Closing this frees a descriptor with which to accept, when there is no other.
    spare: Mutex<Option<File>>,
}

impl Refusal {
    fn send(&self, stream: TcpStream) {
        let send = |mut stream: std::net::TcpStream| {
            // Closing a socket with unread bytes resets it, which could overtake the last words.
            let _unread = stream.read(&mut [0; 1024]);
            stream.write_all(&self.last_words)
        };
        let _client_left = stream.into_std().and_then(send);
    }

    fn open_spare(&self) {
        *self.spare.lock().unwrap_or_else(PoisonError::into_inner) = File::open("/dev/null").ok();
    }

    fn close_spare(&self) {
        *self.spare.lock().unwrap_or_else(PoisonError::into_inner) = None;
    }
}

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
        let (listener, refusal) = (socket.listen(BACKLOG)?, None);
        Ok(Self { listener, refusal })
    }

    /// From now on, a caller that would take one of the last file descriptors is sent these bytes
    /// and dropped.
    #[must_use]
    pub fn refusing_with(mut self, last_words: Vec<u8>) -> Self {
        let spare = Mutex::default();
        self.refusal
            .insert(Refusal { last_words, spare })
            .open_spare();
        self
    }

    /// The next connection, as plain bytes.
    pub async fn next(&self) -> TcpStream {
        loop {
            let accepted = self.listener.accept().await;
            match (accepted.and_then(|(stream, _)| tune(stream)), &self.refusal) {
                (Ok(stream), Some(refusal)) if descriptors::is_among_the_last(&stream) => {
                    refusal.send(stream);
                }
                (Ok(stream), _) => return stream,
                (Err(error), _) if error.kind() == ErrorKind::ConnectionAborted => {}
                (Err(error), Some(refusal)) if is_out_of_descriptors(&error) => {
                    self.refuse_with_spare(refusal).await;
                }
                (Err(error), _) => {
                    tracing::warn!("cannot accept a connection: {error}");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    async fn refuse_with_spare(&self, refusal: &Refusal) {
        refusal.close_spare();
        let accepted = poll_once(self.listener.accept()).await;
        let has_failed = matches!(accepted, Some(Err(_)));
        if let Some(Ok((stream, _))) = accepted {
            refusal.send(stream);
        }
        refusal.open_spare();
        if has_failed {
            tokio::time::sleep(ACCEPT_PAUSE).await;
        }
    }
}

fn is_out_of_descriptors(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::MFILE | Errno::NFILE)
    )
}

impl Listener for Acceptor {
    fn accept(&mut self) -> LocalFuture<'_, io::Result<Connection>> {
        Box::pin(async { Ok(frames::connection(self.next().await)) })
    }
}

pub async fn connect(address: Address) -> io::Result<Connection> {
    Ok(frames::connection(dial(&address).await?))
}

pub async fn dial(address: &Address) -> io::Result<TcpStream> {
    tune(TcpStream::connect(&resolve(address).await?[..]).await?)
}

/// Tokio would look a name up in its own pool, which panics if the system refuses it a thread.
async fn resolve(address: &Address) -> io::Result<Vec<SocketAddr>> {
    const MAX_LOOKUPS: usize = 16;
    static LOOKUPS: LazyLock<Arc<JobPool>> =
        LazyLock::new(|| JobPool::new("lookups", MAX_LOOKUPS, 0));
    if let Ok(literal) = address.as_str().parse() {
        return Ok(vec![literal]);
    }
    let ((done, found), address) = (oneshot::channel(), address.clone());
    LOOKUPS.run(move || drop(done.send(address.as_str().to_socket_addrs())));
    Ok(found.await.map_err(io::Error::other)??.collect())
}

fn tune(stream: TcpStream) -> io::Result<TcpStream> {
    // Senders batch for themselves, so the kernel has nothing to gain by waiting.
    stream.set_nodelay(true)?;
    liveness::probe_when_idle(&stream)?;
    Ok(stream)
}

/// Resolves once the peer of a socket has closed or reset it, however much is still unread.
pub async fn until_hung_up(socket: std::os::fd::RawFd) {
    const LOOK_EVERY: Duration = Duration::from_millis(100);
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let mut asked = libc::pollfd {
            fd: socket,
            events: libc::POLLRDHUP,
            revents: 0,
        };
        // SAFETY: The call is given one entry, and is told so.
        #[expect(unsafe_code, reason = "the socket belongs to the stream that reads it")]
        if unsafe { libc::poll(&raw mut asked, 1, 0) } > 0 {
            return;
        }
    }
}
