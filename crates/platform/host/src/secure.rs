//! Connections between nodes, over mutual TLS. Once its handshake is done, a connection moves to the
//! thread that uses it.

use std::task::{Context, Poll};
use std::time::Duration;
use std::{io, net};

use base::network::{Connection, Incoming, Listener};
use base::{Address, KeyId, LocalFuture};
use bytes::Bytes;
use tls::{Credentials, Kind, Purpose, Stream};
use tokio::net::TcpStream;

use crate::{Door, frames, handshakes, sockets};

/// A node's handshake takes one round trip. A longer grace would let a flood of idle callers keep
/// the cluster's own waiting in the kernel's queue until their calls time out.
pub const GRACE: Duration = Duration::from_millis(100);

/// A connection between threads, and what is at its other end.
pub struct Secured {
    stream: Stream<net::TcpStream>,
    peer: Kind,
    peer_key: Option<u128>,
    credentials: Credentials,
}

impl Secured {
    fn new(stream: Stream<TcpStream>, peer: Kind, credentials: Credentials) -> io::Result<Self> {
        Ok(Self {
            peer,
            peer_key: stream.peer_key(),
            stream: stream.map_socket(TcpStream::into_std)?,
            credentials,
        })
    }
}

/// Adds what the peer's certificate allows to a connection's frames.
struct Certified {
    frames: Box<dyn Incoming>,
    peer: Kind,
    peer_key: Option<u128>,
    credentials: Credentials,
}

impl Incoming for Certified {
    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Bytes>> {
        self.frames.poll_receive(context)
    }

    fn may_administer(&self) -> bool {
        self.peer == Kind::Admin
    }

    fn peer_key(&self) -> Option<KeyId> {
        self.peer_key.map(KeyId)
    }

    fn is_barred(&self) -> bool {
        self.peer_key
            .is_some_and(|it| self.credentials.is_barred(it))
    }
}

pub fn listen(address: &Address, credentials: Credentials) -> io::Result<Door<Secured>> {
    Door::open(address, GRACE, move |socket, _| {
        greet(socket, credentials.clone())
    })
}

async fn greet(socket: TcpStream, credentials: Credentials) -> io::Result<Option<Secured>> {
    let (mut stream, caller) = credentials.answer(socket).await?;
    match caller.purpose {
        Purpose::Link => return Secured::new(stream, caller.kind, credentials).map(Some),
        Purpose::Enrol => tls::enrolment::answer(&mut stream, caller, &credentials).await?,
        // The caller has seen a node's certificate, and so knows that there is nothing to do.
        Purpose::Bootstrap => {}
    }
    Ok(None)
}

impl Listener for Door<Secured> {
    fn accept(&mut self) -> LocalFuture<'_, io::Result<Connection>> {
        Box::pin(async { adopt(self.next().await.0) })
    }
}

pub async fn connect(address: Address, credentials: Credentials) -> io::Result<Connection> {
    let call = handshakes::call(async move {
        let socket = sockets::dial(&address).await?;
        let (stream, callee) = credentials.call(socket, Purpose::Link).await?;
        Secured::new(stream, callee, credentials)
    });
    adopt(call.await?)
}

fn adopt(secured: Secured) -> io::Result<Connection> {
    let stream = secured.stream.map_socket(TcpStream::from_std)?;
    let Connection { incoming, outgoing } = frames::connection(stream);
    let incoming = Box::new(Certified {
        frames: incoming,
        peer: secured.peer,
        peer_key: secured.peer_key,
        credentials: secured.credentials,
    });
    Ok(Connection { incoming, outgoing })
}
