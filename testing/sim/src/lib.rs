//! A whole cluster in one seeded thread, under faults, with every answer checked.
//!
//! The nodes are the production ones, started by [`node::start`], and clients reach them through
//! the PostgreSQL protocol. A seed draws a [`Scenario`]; [`run_seed`] plays it, heals everything,
//! demands progress, and judges what the clients were told. Tests that tell one particular story
//! use [`Cluster`] and [`Client`] directly.
//!
//! - Equal seeds give equal runs, event for event.
//! - Faults stay within the promises, so any failure is a bug. A disaster goes beyond them, and is
//!   held to what a forced recovery promises.
//! - The checker believes only what clients heard and what the stores hold at the end.

mod backups;
mod check;
mod client;
mod cluster;
mod disaster;
mod faults;
mod packets;
mod run;
mod scenario;
mod search;
mod sideshow;
mod workload;

pub use backups::{Operator, back_up_and_restore};
pub use check::Violation;
pub use client::{Client, Failure, Protocol, Replies, Reply, Request};
pub use cluster::{Balancing, Cluster, Layout, Member};
pub use faults::Fault;
pub use packets::{Fleet, Packets};
pub use run::{Summary, Trial, run_seed};
pub use scenario::Scenario;
pub use search::{Finding, Findings, Search, bugs_to_catch};
pub use sideshow::{BILLS, Bill};
pub use workload::{Load, Mix, Skew};
