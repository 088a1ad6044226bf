//! A whole cluster on this machine, each node a background process on loopback. It serves
//! `ledgerline local`, the demo, the drill and the tests.
//!
//! ```text
//! cluster.json    the plan: each node's name, role, zone and ports
//! logs/NAME.log   what each node has printed, in all its lives
//! pids/NAME       its latest process
//! secrets/        the authority and the superuser's password, and in NAME/ each node's certificate
//! NAME/           its own folder, which may be emptied or replaced while it is down
//! ```
//!
//! Nothing here watches the nodes or restarts one unasked, and no process but a node or the relay of this
//! folder is ever signalled. Calls block. Processes are found through `/proc`, so this is for Linux.

mod cluster;
mod error;
mod plan;
mod ports;
mod process;
mod regions;
pub mod relay;
mod secrets;
mod startup;
pub mod threads;

pub use cluster::Cluster;
pub use error::Error;
pub use node::{ClusterStatus, Role};
pub use plan::{LocalNode, Security, Shape, Wiring};
pub use ports::Reservation;
pub use regions::Regions;
pub use rustix::process::Signal;
