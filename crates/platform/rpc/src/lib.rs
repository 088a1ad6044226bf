//! Messages and calls between nodes, over links that batch by themselves.
//!
//! Packets are dear and bytes are cheap, so all that one turn of a node's loop sends to a peer
//! leaves as one frame. A message may be lost, repeated or overtaken, and a call that fails may
//! still have been carried out: callers make their requests safe to repeat. Replies are matched by
//! id, never by order. This crate knows nothing of what any message means.
//!
//! A [`Link`] is the way to one peer. Beneath it is a *wire*, the direct connection. While that is
//! down, the link takes a *detour* through a *relay*: any other node that still reaches the peer.
//! In a large cluster a coordinator's links also have *usual* relays, so that it has few peers.

mod any_release;
pub mod crossing;
mod detour;
mod dialer;
mod frame;
pub mod fuzz;
mod generation;
mod link;
mod links;
mod method;
mod outages;
mod outbox;
mod pacer;
mod relay;
mod replies;
mod rounds;
mod server;
mod switch;
mod wire;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use any_release::ask_any_release;
pub use dialer::MAX_QUEUEING;
pub use frame::{Label, labels};
pub use generation::LatestGeneration;
pub use link::Link;
pub use links::Links;
pub use method::Method;
pub use outages::Outages;
pub use replies::{Replies, Tag};
pub use server::{Responder, Server};
pub use switch::{Port, PortId, Switch};

/// Something that one node sends to another.
pub trait Message: Serialize + DeserializeOwned + 'static {
    const METHOD: Method;
}

/// A message that is answered.
pub trait Request: Message {
    type Reply: Serialize + DeserializeOwned + 'static;
    /// Whether its handler is told when the caller stops waiting, so that it can stop working.
    const IS_CANCELLABLE: bool = false;
    /// Whether the peer may [say that it is waiting](Responder::say_waiting) before it replies.
    const MAY_WAIT: bool = false;
}

/// Why a call has no reply. The peer may have acted on it all the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CallError {
    #[error("the node cannot be reached")]
    Unreachable,
    #[error("the node has fallen silent")]
    Silent,
    #[error("the node did not answer in time")]
    TimedOut,
    #[error("too much is waiting to be sent")]
    Overloaded,
    #[error("the node belongs to another cluster")]
    WrongCluster,
    #[error(
        "the node does not serve this request: it is starting, has another role, or is of another incarnation"
    )]
    NotServed,
    #[error("the node sent or received something malformed")]
    Malformed,
    #[error("the request or its reply is too large for a frame")]
    TooLarge,
    #[error("only an operator's credentials allow this request")]
    Forbidden,
    #[error("the connection broke while the node had the request")]
    Severed,
    #[error("the caller's key is that of a node which has been removed")]
    Barred,
}
