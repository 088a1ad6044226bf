//! Connections between nodes, as streams of whole frames.
//!
//! A frame arrives intact or not at all. Nothing else is promised: frames may be lost, late,
//! repeated or reordered. TCP does so only across reconnections, but the simulator does so freely.

use std::io;
use std::task::{Context, Poll};

use bytes::Bytes;

use crate::{Address, Limits, LocalFuture};

/// The largest frame that a host sends or accepts.
pub const MAX_FRAME_BYTES: usize = 64 << 20;

pub trait Network {
    fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>>;
    fn connect(&self, address: &Address) -> LocalFuture<'static, io::Result<Connection>>;
    /// The same on every node of a cluster. Only the simulator has other than the default.
    fn limits(&self) -> Limits {
        Limits::default()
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
}

pub trait Outgoing {
    /// Sends one frame, waiting while the peer's buffers are full.
    fn send<'a>(&'a mut self, frame: &'a [u8]) -> LocalFuture<'a, io::Result<()>>;
}
