//! The drill: real processes under load and faults, and a check of every promise.
//!
//! Four parts, joined only by the `record`, a folder of what clients sent and got:
//!
//! - `stage` runs a local cluster and harms it, by a schedule.
//! - `recorder` is the clients. It speaks only SQL, so the faults may come from anywhere.
//! - `check` holds a record against the promises, and measures each recovery.
//! - `report` shows the result, as text and as a page.
//!
//! `hostile` stands apart: its harm comes from statements, and its verdict does time a bystander.
//!
//! Invariants: faults stay within what is promised, so any violation is the database's; no verdict
//! depends on how fast the machine is; and a promise that was not put to the test is never
//! reported as kept. The checks must not know how the database works.

mod check;
mod cli;
mod hostile;
mod record;
mod recorder;
mod report;
mod stage;
mod stop;

pub use cli::{Args, main};
