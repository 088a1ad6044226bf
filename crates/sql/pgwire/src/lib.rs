//! PostgreSQL's client protocol, version 3.0, on any byte stream.
//!
//! A connection reads a *batch*: the messages up to the next one on which its client waits. It runs
//! them against a [`engine::Session`] and answers them all with one write. Start at `connection`.
//!
//! Invariants:
//! - A transaction is run again only if it certainly aborted, and its client has seen none of it.
//! - A commit is never interrupted, so a client is never told that a saved transaction failed.
//! - No input causes a panic, or an allocation beyond the bytes that really arrived.
//!
//! This crate knows nothing of shards, plans or sockets: whoever accepts a connection hands it to
//! [`Service::serve`], or after [`negotiate`] and a TLS handshake to [`Service::serve_secure`].

mod admission;
mod authentication;
mod connection;
mod copy;
mod encoding;
mod error;
pub mod fuzz;
mod negotiation;
mod quota;
mod recoveries;
mod service;
mod socket;
mod startup;
mod walsender;
mod wire;

pub use authentication::{Authenticator, Caller, Rules};
pub use negotiation::{Opening, negotiate};
pub use service::{Seats, Service, Settings, refusal_for_lack_of_room};
pub use socket::HangUp;
pub use startup::asks_for_replication;
