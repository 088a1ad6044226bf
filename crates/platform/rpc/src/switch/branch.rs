//! A core's end of a shared connection.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use base::network::{Connection, Incoming, Outgoing};
use base::{KeyId, Limits, LocalFuture};
use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::PortId;
use crate::frame::{self, CallId, HEADER_BYTES, Label, Parcels, Verbatim};

/// A core waits to send while this much waits for the trunk, as it would for a socket's buffer.
pub const MAX_UNSENT_BYTES: usize = 1 << 20;
/// A label, with its length, takes no more than this.
const MAX_LABEL_BYTES: usize = 16;

/// A frame on its way to a core.
pub struct Arrival {
    pub frame: Vec<u8>,
    pub is_barred: bool,
    pub _room: OwnedSemaphorePermit,
}

/// A frame on its way to the peer.
pub struct Departure {
    pub frame: Vec<u8>,
    pub room: OwnedSemaphorePermit,
}

pub struct Branch {
    /// Set on a trunk that this node dialed, where the cores' calls must be told apart.
    pub caller: Option<PortId>,
    pub may_administer: bool,
    pub peer_key: Option<KeyId>,
    pub is_barred: bool,
    pub arrivals: mpsc::UnboundedReceiver<Arrival>,
    /// `None` closes the trunk.
    pub departures: mpsc::UnboundedSender<Option<Departure>>,
    pub room: Arc<Semaphore>,
}

impl Branch {
    pub fn open(self, limits: Limits) -> Connection {
        Connection {
            outgoing: Box::new(Sender {
                caller: self.caller,
                departures: self.departures.clone(),
                room: self.room.clone(),
                limits,
            }),
            incoming: Box::new(self),
        }
    }
}

impl Incoming for Branch {
    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Bytes>> {
        let arrival = ready!(self.arrivals.poll_recv(context)).ok_or(ErrorKind::ConnectionReset)?;
        self.is_barred = arrival.is_barred;
        Poll::Ready(Ok(arrival.frame.into()))
    }

    fn may_administer(&self) -> bool {
        self.may_administer
    }

    fn peer_key(&self) -> Option<KeyId> {
        self.peer_key
    }

    fn is_barred(&self) -> bool {
        self.is_barred
    }
}

struct Sender {
    caller: Option<PortId>,
    departures: mpsc::UnboundedSender<Option<Departure>>,
    room: Arc<Semaphore>,
    limits: Limits,
}

impl Sender {
    async fn pass(&self, frame: Vec<u8>) -> io::Result<()> {
        let bytes = frame.len().min(MAX_UNSENT_BYTES) as u32;
        let room = self.room.clone().acquire_many_owned(bytes).await;
        let room = room.expect("the semaphore is never closed");
        let passed = self.departures.send(Some(Departure { frame, room }));
        passed.map_err(|_| ErrorKind::BrokenPipe.into())
    }

    /// The new numbers are longer, so a frame of the largest size may become two.
    async fn pass_renumbered(&self, frame: &[u8], port: PortId) -> io::Result<()> {
        let (mut parcels, header) = (Parcels::open(frame)?, &frame[..HEADER_BYTES]);
        let mut copy = Vec::with_capacity(frame.len() + MAX_LABEL_BYTES);
        copy.extend_from_slice(header);
        while let Some((label, body)) = parcels.take()? {
            if copy.len() + MAX_LABEL_BYTES + body.len() > self.limits.frame_bytes {
                self.pass(std::mem::replace(&mut copy, header.into()))
                    .await?;
            }
            let label = match label {
                Label::Request(method, id) => Label::Request(method, shared_id(port, id)),
                Label::Cancel(id) => Label::Cancel(shared_id(port, id)),
                other => other,
            };
            frame::append(&mut copy, label, &Verbatim(body));
        }
        self.pass(copy).await
    }
}

impl Outgoing for Sender {
    fn send<'a>(&'a mut self, frame: &'a [u8]) -> LocalFuture<'a, io::Result<()>> {
        match self.caller {
            Some(port) => Box::pin(self.pass_renumbered(frame, port)),
            None => Box::pin(self.pass(frame.into())),
        }
    }
}

/// A core drops its connection only when that has failed, or the peer has been silent for too long.
impl Drop for Sender {
    fn drop(&mut self) {
        let _closed_already = self.departures.send(None);
    }
}

/// The number by which the peer knows a core's call.
fn shared_id(port: PortId, id: CallId) -> CallId {
    assert!(
        id.leading_zeros() >= u8::BITS,
        "call {id} leaves no room for its port"
    );
    id << u8::BITS | CallId::from(port.0)
}

/// The reverse of [`shared_id`].
pub fn own_id(shared: CallId) -> (PortId, CallId) {
    (PortId(shared as u8), shared >> u8::BITS)
}
