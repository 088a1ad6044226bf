//! The real machine as a [`base::Host`]: threads of tasks, TCP, the system's clocks, and a few
//! threads of lower priority for offloaded jobs.
//!
//! A frame is delivered only if its checksum holds, and bad bytes end only their own connection.
//! With credentials, every connection is mutual TLS, and its handshake runs on another thread.
//! The process is crash-only: it has no orderly shutdown to get wrong. This crate knows nothing
//! of what the frames say, nor of the disk.

pub mod allocator;
pub mod capacity;
mod cores;
pub mod descriptors;
mod door;
pub mod enrolment;
mod frames;
mod handshakes;
mod idle_cores;
mod liveness;
mod lobby;
mod machine;
mod movable;
mod polling;
pub mod process;
mod quota;
pub mod scratch;
mod secure;
mod sockets;
mod threads;
mod turn;
mod wide_frames;

pub use cores::avoid_interrupted_core;
pub use door::Door;
pub use handshakes::share_out;
pub use liveness::Watchdog;
pub use lobby::{Headway, Ticket};
pub use machine::run;
pub use sockets::{Acceptor, until_hung_up};
