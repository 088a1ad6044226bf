//! Connections between nodes, as streams of whole frames.
//!
//! A frame arrives intact or not at all. Nothing else is promised: frames may be lost, late,
//! repeated or reordered. TCP does so only across reconnections, but the simulator does so freely.

use std::io;
use std::task::{Context, Poll};

use bytes::Bytes;

use crate::{Address, KeyId, Limits, LocalFuture};

/// The largest frame that a host sends or accepts.
pub const MAX_FRAME_BYTES: usize = 64 << 20;

pub trait Network {
    fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>>;
    fn connect(&self, address: &Address) -> LocalFuture<'static, io::Result<Connection>>;
    /// The same on every node of a cluster. Only the simulator has other than the default.
    fn limits(&self) -> Limits {
        Limits::default()
    }

    /// Whether this process shows its peers a key.
    fn has_key(&self) -> bool {
        false
    }

    /// Says, for the whole process, which keys are [barred](Incoming::is_barred) as of this version
    /// of the cluster map. An older version than the last is ignored.
    fn bar(&self, _version: u64, _keys: Vec<KeyId>) {}

    /// False while there may be barred keys that this process has not been told of at all.
    fn knows_barred_keys(&self) -> bool {
        true
    }
}

pub trait Listener {
    fn accept(&mut self) -> LocalFuture<'_, io::Result<Connection>>;
}

/// The two directions of a connection. It closes when both are dropped.
pub struct Connection {
    pub incoming: Box<dyn Incoming>,
    pub outgoing: Box<dyn Outgoing>,
}

pub trait Incoming {
    /// The next frame. Any error, a plain close included, ends the connection.
    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Bytes>>;

    /// Whether the peer may give an operator's orders. A network without credentials lets anyone.
    fn may_administer(&self) -> bool {
        true
    }

    /// The key that the peer has proved that it holds, if the cluster has certified that.
    fn peer_key(&self) -> Option<KeyId> {
        None
    }

    /// Whether the peer's key is that of a node which has been removed. This may change at any time.
    fn is_barred(&self) -> bool {
        false
    }
}

pub trait Outgoing {
    /// Sends one frame, waiting while the peer's buffers are full.
    fn send<'a>(&'a mut self, frame: &'a [u8]) -> LocalFuture<'a, io::Result<()>>;
}
