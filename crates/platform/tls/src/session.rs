//! One connection's TLS, with no socket and no buffers: records in, plaintext and records out.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::ServerName;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, EncryptError, UnbufferedStatus};
use rustls::{ClientConfig, CommonState, ServerConfig};

/// Room enough for a `close_notify`, and for a change of keys before it.
const CLOSING_BYTES: usize = 128;

/// Boxed, since it is large and moves between threads.
pub enum Session {
    Client(Box<UnbufferedClientConnection>),
    Server(Box<UnbufferedServerConnection>),
}

/// Where what comes of some records goes, and what is to be done once they are used up.
pub struct Work<'a> {
    pub on_plaintext: &'a mut dyn FnMut(&[u8]),
    /// Takes what the protocol itself has to say: handshakes, new keys and alerts.
    pub unsent: &'a mut Vec<u8>,
    /// Plaintext to encrypt, and room enough for its records.
    pub seal: Option<(&'a [u8], &'a mut [u8])>,
    /// Whether to tell the peer that nothing more will be sent.
    pub is_closing: bool,
}

/// Where a session comes to rest.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rest {
    Handshaking,
    Open { sealed_bytes: usize },
    Closed,
}

impl Session {
    pub fn client(config: Arc<ClientConfig>, name: ServerName<'static>) -> io::Result<Self> {
        let connection = UnbufferedClientConnection::new(config, name).map_err(invalid)?;
        Ok(Self::Client(Box::new(connection)))
    }

    pub fn server(config: Arc<ServerConfig>) -> io::Result<Self> {
        let connection = UnbufferedServerConnection::new(config).map_err(invalid)?;
        Ok(Self::Server(Box::new(connection)))
    }

    pub fn state(&self) -> &CommonState {
        match self {
            Self::Client(connection) => connection,
            Self::Server(connection) => connection,
        }
    }

    /// Asks for its memory, which a thread with many connections has not kept in its cache.
    pub fn prefetch(&self) {
        match self {
            Self::Client(connection) => base::prefetch::prefetch(&**connection),
            Self::Server(connection) => base::prefetch::prefetch(&**connection),
        }
    }

    /// Takes in every whole record. Returns how many bytes were used: the rest, which may have
    /// been changed, must come first in the next call. After an error there must be no next call.
    pub fn advance(&mut self, records: &mut [u8], work: &mut Work) -> io::Result<(usize, Rest)> {
        let mut used = 0;
        loop {
            match self.step(&mut records[used..], work) {
                Ok((discard, None)) => used += discard,
                Ok((discard, Some(rest))) => return Ok((used + discard, rest)),
                Err(error) => {
                    if self.state().wants_write() {
                        let _alert = self.step(&mut [], work);
                    }
                    return Err(error);
                }
            }
        }
    }

    fn step(&mut self, records: &mut [u8], work: &mut Work) -> io::Result<(usize, Option<Rest>)> {
        match self {
            Self::Client(connection) => act(connection.process_tls_records(records), work),
            Self::Server(connection) => act(connection.process_tls_records(records), work),
        }
    }
}

/// Does what rustls asks. Returns how many bytes it is done with.
fn act<Side>(status: UnbufferedStatus<Side>, work: &mut Work) -> io::Result<(usize, Option<Rest>)> {
    let mut discard = status.discard;
    let mut rest = None;
    match status.state.map_err(invalid)? {
        ConnectionState::ReadTraffic(mut traffic) => {
            while let Some(record) = traffic.next_record() {
                let record = record.map_err(invalid)?;
                discard += record.discard;
                (work.on_plaintext)(record.payload);
            }
        }
        ConnectionState::EncodeTlsData(mut data) => {
            if let Err(EncodeError::InsufficientSize(size)) = data.encode(&mut []) {
                let start = work.unsent.len();
                work.unsent.resize(start + size.required_size, 0);
                data.encode(&mut work.unsent[start..]).map_err(invalid)?;
            }
        }
        ConnectionState::TransmitTlsData(data) => data.done(),
        ConnectionState::BlockedHandshake => rest = Some(Rest::Handshaking),
        ConnectionState::WriteTraffic(mut traffic) => {
            let sealed: Result<_, EncryptError> = match work.seal.take() {
                Some((plaintext, room)) => traffic.encrypt(plaintext, room),
                None => Ok(0),
            };
            let sealed_bytes = sealed.map_err(invalid)?;
            if work.is_closing {
                let mut alert = [0; CLOSING_BYTES];
                let length = traffic.queue_close_notify(&mut alert).map_err(invalid)?;
                work.unsent.extend_from_slice(&alert[..length]);
            }
            rest = Some(Rest::Open { sealed_bytes });
        }
        _ => rest = Some(Rest::Closed),
    }
    Ok((discard, rest))
}

fn invalid(error: impl std::error::Error + Send + Sync + 'static) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error)
}
