//! This crate's private messages, for the fuzzer.

use rpc::fuzz::Bodies;

use crate::configuration::Configuration;
use crate::health::Pulse;
use crate::message::{Chunk, Envelope};

pub const RAFT: Bodies = Bodies::message::<Envelope>();
pub const SNAPSHOT: Bodies = Bodies::request::<Chunk>();
pub const PULSE: Bodies = Bodies::request::<Pulse>();

/// Reads any bytes as an entry that changes a group's members.
pub fn configuration(input: &[u8]) {
    if let Some(configuration) = Configuration::from_entry(input) {
        assert!(Configuration::from_entry(&configuration.to_entry()).is_some());
    }
}
