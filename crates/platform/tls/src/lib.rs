//! Who belongs to a cluster, and the TLS by which they show it.
//!
//! One [`Authority`] signs every certificate, and a certificate's organisational unit says what
//! [`Kind`] of caller holds it. A join [`Token`] is a short-lived certificate with its key and the
//! authority's certificate, so a newcomer and an oracle know each other by mutual TLS, as any two
//! nodes do, and no list of tokens is kept anywhere.
//!
//! Invariants:
//! - A node's private key is made on its own machine, and never leaves it.
//! - A token opens only the exchanges of [`enrolment`], never a link.
//! - No session is resumed, so each connection is checked against the present authority and time.
//! - A secret is written only to a file that its owner alone can read, and has no `Debug`.
//!
//! All cryptography is rustls's, rcgen's and ring's. This crate knows nothing of sockets, threads
//! or what a connection carries. It follows RFC 8446 (TLS 1.3) and RFC 5929 (channel binding).

mod authority;
mod certificate;
mod config;
mod credentials;
pub mod enrolment;
mod error;
mod expiry;
pub mod files;
pub mod fuzz;
mod operator;
mod session;
pub mod sql_client;
mod sql_verifier;
mod stream;
mod token;

pub use authority::{Authority, NODE_LIFETIME};
pub use certificate::Kind;
pub use config::{Purpose, SqlServer};
pub use credentials::{Caller, Credentials};
pub use error::Error;
pub use expiry::Expiry;
pub use operator::OperatorFolder;
pub use stream::Stream;
pub use token::{TOKEN_LIFETIME, Token};
