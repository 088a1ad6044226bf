//! This crate's private messages, for the fuzzer.

use rpc::fuzz::{Bodies, round_trip};

use crate::machine::Command;
use crate::protocol::{ChangeCatalog, Timestamps};

pub const TIMESTAMPS: Bodies = Bodies::request::<Timestamps>();
pub const CHANGE_CATALOG: Bodies = Bodies::request::<ChangeCatalog>();

/// Reads any bytes as a command of the oracle's log.
pub fn command(input: &[u8]) {
    round_trip::<Command>(input);
}
