//! The real machine as a [`base::Host`]: one thread of tasks, TCP, the system's clocks, and a few
//! threads of lower priority for offloaded jobs.
//!
//! A frame is delivered only if its checksum holds, and bad bytes end only their own connection.
//! The process is crash-only: it has no orderly shutdown to get wrong. This crate knows nothing
//! of what the frames say, nor of the disk.

mod cores;
mod frames;
mod machine;
pub mod process;
mod sockets;
mod turn;

pub use cores::avoid_interrupted_core;
pub use machine::run;
pub use sockets::Acceptor;
