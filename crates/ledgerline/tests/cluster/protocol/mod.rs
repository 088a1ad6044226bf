//! The client protocol, as clients see it on a cluster of real processes.
//!
//! PostgreSQL is the plain twin. With `PROTOCOL_TWIN=127.0.0.1:5432` these stories run against it
//! instead, and all pass but those in `unlike_postgres`.

mod blocking;
pub mod client;
mod contention;
mod copy;
mod cursors;
mod driver;
mod extended;
mod notifications;
mod savepoints;
mod server;
mod session;
mod startup;
mod timeouts;
mod unlike_postgres;
