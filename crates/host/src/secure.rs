//! Connections between nodes, over mutual TLS. Once its handshake is done, a connection moves to the
//! thread that uses it.

use std::time::Duration;
use std::{io, net};

use base::network::{Connection, Listener};
use base::{Address, LocalFuture};
use tls::{Credentials, Kind, Purpose, Stream};
use tokio::net::TcpStream;

use crate::{Door, frames, handshakes, sockets};

/// A node's handshake takes one round trip. A longer grace would let a flood of idle callers keep
/// the cluster's own waiting in the kernel's queue until their calls time out.
pub const GRACE: Duration = Duration::from_millis(100);

/// A connection between threads, and what is at its other end.
type Secured = (Stream<net::TcpStream>, Kind);

pub fn listen(address: &Address, credentials: Credentials) -> io::Result<Door<Secured>> {
    Door::open(address, GRACE, move |socket, _| {
        greet(socket, credentials.clone())
    })
}

async fn greet(socket: TcpStream, credentials: Credentials) -> io::Result<Option<Secured>> {
    let (mut stream, caller) = credentials.answer(socket).await?;
    match caller.purpose {
        Purpose::Link => return Ok(Some((stream.map_socket(TcpStream::into_std)?, caller.kind))),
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
        Ok((stream.map_socket(TcpStream::into_std)?, callee))
    });
    adopt(call.await?)
}

fn adopt((stream, peer): Secured) -> io::Result<Connection> {
    let stream = stream.map_socket(TcpStream::from_std)?;
    Ok(frames::connection(stream, peer == Kind::Admin))
}
