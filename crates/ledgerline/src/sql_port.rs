//! A coordinator's port for SQL clients. If it is secure, a client reaches a thread that serves only
//! once its handshake is done.

use std::io;
use std::net::{self, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use base::Address;
use host::{Acceptor, Door, Headway, Ticket, Watchdog};
use node::{ClientKind, Headcount};
use pgwire::{Authenticator, Caller, HangUp, Opening, Seats, Service};
use tls::Credentials;
use tokio::net::TcpStream;

use crate::enrolment::Enrolled;

/// How long a client is sure of its place during a flood: for its handshake, and then for its
/// login, of which a delay for earlier failures can take a second.
const HANDSHAKE_GRACE: Duration = Duration::from_millis(500);
const LOGIN_GRACE: Duration = Duration::from_millis(1500);
/// A client sends its startup packet right behind its handshake. One that takes longer than this is
/// taken for an ordinary client.
const STARTUP_WAIT: Duration = Duration::from_millis(200);

pub enum SqlPort {
    Insecure(Acceptor),
    Secure {
        door: Door<Encrypted>,
        authenticator: Arc<Authenticator>,
    },
}

/// A connection on its way to the thread that will serve it.
pub enum Client {
    Insecure(net::TcpStream),
    Secure(Box<Encrypted>, Ticket, Arc<Authenticator>),
}

pub struct Encrypted {
    stream: tls::Stream<net::TcpStream>,
    address: SocketAddr,
    end_point: Option<Arc<[u8]>>,
    certified_name: Option<String>,
    headway: Headway,
    kind: ClientKind,
}

impl SqlPort {
    pub fn open(address: &Address, node: Option<Enrolled>, service: &Service) -> io::Result<Self> {
        let Some(node) = node else {
            return bind(address).map(Self::Insecure);
        };
        let (credentials, seats) = (node.credentials.clone(), service.seats());
        let headway = Headway::default();
        let grace = (HANDSHAKE_GRACE, headway.clone());
        let greet = move |socket, from| {
            greet(
                socket,
                from,
                credentials.clone(),
                seats.clone(),
                headway.clone(),
            )
        };
        Ok(Self::Secure {
            door: Door::open_with(bind, address, grace, greet)?,
            authenticator: node.authenticator(),
        })
    }

    pub async fn next(&mut self) -> io::Result<Client> {
        Ok(match self {
            Self::Insecure(acceptor) => Client::Insecure(acceptor.next().await.into_std()?),
            Self::Secure {
                door,
                authenticator,
            } => {
                let (client, mut ticket) = door.next().await;
                ticket.extend(LOGIN_GRACE);
                Client::Secure(Box::new(client), ticket, authenticator.clone())
            }
        })
    }
}

fn bind(address: &Address) -> io::Result<Acceptor> {
    Ok(Acceptor::bind(address)?.refusing_with(pgwire::refusal_for_lack_of_room()))
}

async fn greet(
    mut socket: TcpStream,
    address: SocketAddr,
    credentials: Credentials,
    seats: Arc<Seats>,
    headway: Headway,
) -> io::Result<Option<Encrypted>> {
    if pgwire::negotiate(&mut socket, &seats).await? != Opening::Tls {
        return Ok(None);
    }
    if socket.peek(&mut [0]).await? > 0 {
        headway.note_step();
    }
    let server = credentials.sql_server();
    let end_point = server.end_point.clone();
    let mut stream = host::share_out(async move { server.answer(socket).await }).await?;
    headway.note_step();
    // This waits here, where a caller who is sent away is closed at once. A busy helping thread would
    // keep its socket after its place had gone to another.
    let opening = tokio::time::timeout(STARTUP_WAIT, stream.peek()).await;
    let kind = match opening.ok().transpose()? {
        Some(opening) if pgwire::asks_for_replication(opening) => ClientKind::Feed,
        _ => ClientKind::Sql,
    };
    Ok(Some(Encrypted {
        certified_name: stream.peer_name(),
        stream: stream.map_socket(TcpStream::into_std)?,
        address,
        end_point,
        headway,
        kind,
    }))
}

/// The connection keeps this beside its socket, and so for no longer than that is open.
fn watch(socket: &net::TcpStream, headcount: Headcount) -> HangUp {
    let descriptor = socket.as_raw_fd();
    let watchdog = Watchdog::start(descriptor);
    headcount.beside(move || {
        let _kept = &watchdog;
        Box::pin(host::until_hung_up(descriptor))
    })
}

impl Client {
    /// Nothing has been read of a connection without TLS, so that counts as ordinary.
    pub fn kind(&self) -> ClientKind {
        match self {
            Self::Insecure(_) => ClientKind::Sql,
            Self::Secure(client, ..) => client.kind,
        }
    }

    /// Must be called on the thread of `service`.
    pub fn hand_to(self, service: &Service, headcount: Headcount) {
        let served = match self {
            Self::Insecure(socket) => {
                let (hang_up, from) = (watch(&socket, headcount), socket.peer_addr().ok());
                TcpStream::from_std(socket).map(|it| service.serve_watched(it, hang_up, from))
            }
            Self::Secure(client, mut ticket, authenticator) => {
                let headway = client.headway;
                let caller = Caller {
                    on_proof: Box::new(move || headway.note_login()),
                    authenticator,
                    address: client.address,
                    source: ticket.source(),
                    end_point: client.end_point,
                    certified_name: client.certified_name,
                    eviction: Box::pin(async move { ticket.revoked().await }),
                };
                let mut hang_up = None;
                let stream = client.stream.map_socket(|socket| {
                    hang_up = watch(&socket, headcount);
                    TcpStream::from_std(socket)
                });
                stream.map(|it| service.serve_secure(it, hang_up, caller))
            }
        };
        if let Err(error) = served {
            tracing::warn!("cannot take on a client: {error}");
        }
    }
}
