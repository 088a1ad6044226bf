//! Sending a parcel by way of another node.
//!
//! ```text
//! caller --[ Relay: Hop, body ]--> relay --[ method: body ]--> peer
//! ```
//!
//! Every node's server is a relay. It passes the body on unread, over its own wire to the peer, so
//! the parcels of many callers share its frames. It never uses a further relay, so nothing circles.
//! The peer cannot tell a relayed parcel from any other.

use std::time::Duration;

use base::Address;
use serde::{Deserialize, Serialize};

use crate::replies::{Recipient, Reply};
use crate::wire::{Terms, Wire, observer_of};
use crate::{Message, Method, Request};

/// Which of a node's wires to a peer is meant.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Lane {
    Quick,
    Paced,
    Bulk,
}

/// Tells a relay what to do with the body that follows.
#[derive(Serialize, Deserialize)]
pub struct Hop {
    pub to: Address,
    pub lane: Lane,
    pub method: Method,
    /// How the relay waits for the reply to a request.
    pub terms: Terms,
    /// How long the relay gathers between its frames, both ways.
    pub spacing_micros: u16,
}

/// The way to a peer through one relay.
#[derive(Clone)]
pub struct Relayed {
    pub relay: Wire,
    pub to: Address,
    pub lane: Lane,
    pub spacing_micros: u16,
}

impl Relayed {
    pub fn send<M: Message>(&self, message: &M) {
        let hop = self.hop(M::METHOD, Terms::default());
        self.relay.send(Method::Relay, &(hop, message));
    }

    pub fn call<R: Request>(&self, request: &R, timeout: Duration) -> Reply {
        let (caller, reply) = Recipient::future();
        self.post::<R>(request, timeout, caller);
        reply
    }

    pub fn post<R: Request>(&self, body: &impl Serialize, timeout: Duration, caller: Recipient) {
        let hop = self.hop(R::METHOD, Terms::of::<R>(timeout));
        (self.relay).post(
            Method::Relay,
            &(&hop, body),
            hop.terms,
            observer_of::<R>(),
            caller,
        );
    }

    fn hop(&self, method: Method, terms: Terms) -> Hop {
        Hop {
            to: self.to.clone(),
            lane: self.lane,
            method,
            terms,
            spacing_micros: self.spacing_micros,
        }
    }
}

/// Asks only whether a node of this cluster is there.
#[derive(Serialize, Deserialize)]
pub struct Probe;

impl Message for Probe {
    const METHOD: Method = Method::Probe;
}

impl Request for Probe {
    type Reply = ();
}
