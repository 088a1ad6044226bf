//! Many machines, their network and their disks, in one seeded thread and in virtual time.
//!
//! Everything that happens follows from the seed. Each part keeps the promises of the trait that
//! it stands in for and no others. This crate knows nothing of the programs that it runs.
//!
//! ```
//! use std::time::Duration;
//!
//! let sim = simhost::Sim::new(7);
//! let machine = sim.machine("data-1");
//! sim.run(async {
//!     let host = machine.host();
//!     machine.run(async move { host.sleep(Duration::from_secs(60)).await }).await;
//!     machine.crash();
//!     machine.restart();
//! });
//! assert!(sim.now() >= Duration::from_secs(60));
//! ```
//!
//! Set `SIM_TRACE=1` to see each `tracing` event with its virtual time and its machine.

mod clock;
mod computing;
mod disk;
mod disturbance;
mod machine;
mod network;
mod process;
mod random;
mod scratch;
mod sim;
mod trace;
mod world;

pub use computing::Computing;
pub use disk::{DiskFault, DiskImage, Drive, SIMULATED_FAULT};
pub use disturbance::{Ailment, Disturbance};
pub use machine::Machine;
pub use network::{Conditions, Fate, Frame, Network, Stream};
pub use random::Random;
pub use sim::Sim;
