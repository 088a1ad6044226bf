//! Load for a database that speaks the PostgreSQL protocol, and checks of what it answers.
//!
//! This is an ordinary client. It must not know anything of Ledgerline's insides, so that the
//! same commands measure and check PostgreSQL.
//!
//! - [`connection`] speaks the protocol over any byte stream.
//! - [`Target`] names the coordinators, and a [`Session`] moves among them as they fail.
//! - [`quillpay`] is the payments workload: load, run, verify.
//! - [`hostile`] tries to harm the database with statements, while a bystander times its transfers.
//!
//! Invariants: a slow database makes latencies longer, never fewer; and no outcome is guessed.
//! What cannot be settled is recorded as unknown.

mod cli;
mod histogram;
pub mod hostile;
mod interrupts;
pub mod quillpay;
mod random;
mod session;
mod target;
mod threads;

pub use cli::{Workload, main};
pub use histogram::{Histogram, Percentiles};
pub use interrupts::{Interrupt, Interrupts};
pub use pgclient::{self as connection, Login};
pub use session::{Failure, Session};
pub use target::{Target, TcpConnection};
