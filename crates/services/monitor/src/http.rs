//! The HTTP port. It speaks TLS to whoever opens with that, and answers one request on each connection.

use std::convert::Infallible;
use std::io;
use std::net::{self, IpAddr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use base::Address;
use bytes::Bytes;
use host::{Door, Ticket};
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, StatusCode};
use hyper_util::rt::TokioIo;
use tls::Credentials;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

use crate::{Monitor, metrics};

/// How long a caller is sure of its place during a flood: for its handshake, and then for its answer.
const HANDSHAKE_GRACE: Duration = Duration::from_millis(500);
const ANSWER_GRACE: Duration = Duration::from_millis(1500);
const MAX_HEAD_BYTES: usize = 32 << 10;
/// The first byte of every TLS connection.
const TLS_HANDSHAKE: u8 = 0x16;

pub type Request = hyper::Request<Incoming>;
pub type Response = hyper::Response<Full<Bytes>>;
pub type Port = Door<(Stream, SocketAddr)>;

pub enum Stream {
    Plain(net::TcpStream),
    Encrypted(Box<tls::Stream<net::TcpStream>>),
}

#[derive(Clone, Copy)]
pub struct Visitor {
    pub address: SocketAddr,
    /// Those with whom it shares the blame for wrong passwords.
    pub source: IpAddr,
    /// Whether it uses TLS or is on this machine, so that nobody on a network can listen in.
    pub is_private: bool,
}

pub fn open(address: &Address, credentials: Option<Credentials>) -> io::Result<Port> {
    Door::open(address, HANDSHAKE_GRACE, move |socket, from| {
        greet(socket, from, credentials.clone())
    })
}

async fn greet(
    socket: TcpStream,
    from: SocketAddr,
    credentials: Option<Credentials>,
) -> io::Result<Option<(Stream, SocketAddr)>> {
    let mut first = [0];
    if !matches!(socket.peek(&mut first).await, Ok(1)) {
        return Ok(None);
    }
    let stream = match credentials.filter(|_| first == [TLS_HANDSHAKE]) {
        Some(own) => Stream::Encrypted(
            own.answer_https(socket)
                .await?
                .map_socket(TcpStream::into_std)?
                .into(),
        ),
        None => Stream::Plain(socket.into_std()?),
    };
    Ok(Some((stream, from)))
}

impl Monitor {
    pub(crate) async fn serve(self: Rc<Self>, mut port: Port) {
        loop {
            let (((stream, address), ticket), monitor) = (port.next().await, self.clone());
            // A caller that leaves early, or speaks no HTTP, harms only itself.
            self.host
                .spawn(async move { drop(monitor.attend(stream, address, ticket).await) });
        }
    }

    async fn attend(
        self: Rc<Self>,
        stream: Stream,
        address: SocketAddr,
        mut ticket: Ticket,
    ) -> io::Result<()> {
        ticket.extend(ANSWER_GRACE);
        let visitor = Visitor {
            address,
            source: ticket.source(),
            is_private: matches!(stream, Stream::Encrypted(_))
                || address.ip().to_canonical().is_loopback(),
        };
        let conversation = async {
            match stream {
                Stream::Plain(socket) => self.converse(TcpStream::from_std(socket)?, visitor).await,
                Stream::Encrypted(stream) => {
                    self.converse(stream.map_socket(TcpStream::from_std)?, visitor)
                        .await
                }
            }
        };
        tokio::select! {
            outcome = conversation => outcome,
            () = ticket.revoked() => Ok(()),
        }
    }

    async fn converse(
        self: &Rc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        visitor: Visitor,
    ) -> io::Result<()> {
        let service = service_fn(|request| async move {
            Ok::<_, Infallible>(self.answer(request, visitor).await)
        });
        let mut server = http1::Builder::new();
        server
            .keep_alive(false)
            .half_close(true)
            .max_buf_size(MAX_HEAD_BYTES);
        (server.serve_connection(TokioIo::new(stream), service).await).map_err(io::Error::other)
    }

    async fn answer(self: &Rc<Self>, request: Request, visitor: Visitor) -> Response {
        // HAProxy checks with OPTIONS, unless it is told otherwise.
        let only_looks = [Method::GET, Method::HEAD, Method::OPTIONS].contains(request.method());
        match request.uri().path() {
            "/healthz" if only_looks => verdict("alive", self.liveness().await),
            "/readyz" if only_looks => verdict("ready", self.readiness().await),
            "/metrics" if only_looks => {
                respond(StatusCode::OK, metrics::CONTENT_TYPE, self.metrics().await)
            }
            _ => self.console(request, visitor).await,
        }
    }
}

fn verdict(quality: &str, outcome: Result<(), String>) -> Response {
    match outcome {
        Ok(()) => text(StatusCode::OK, quality),
        Err(why) => text(
            StatusCode::SERVICE_UNAVAILABLE,
            &format!("not {quality}: {why}"),
        ),
    }
}

pub fn text(status: StatusCode, line: &str) -> Response {
    respond(status, "text/plain; charset=utf-8", format!("{line}\n"))
}

pub fn respond(status: StatusCode, content_type: &'static str, body: impl Into<Bytes>) -> Response {
    let policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::CACHE_CONTROL, "no-store"),
        (header::CONTENT_SECURITY_POLICY, policy),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    let mut response = Response::new(Full::new(body.into()));
    *response.status_mut() = status;
    (response.headers_mut())
        .extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}
