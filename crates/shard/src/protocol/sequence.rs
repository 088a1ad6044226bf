//! The one request about a sequence, which belongs to no transaction.

use base::{Key, Timestamp};
use rpc::Method;
use serde::{Deserialize, Serialize};
use value::sequence::{Position, Progression, Run};

use super::Verb;

/// Moves the sequence whose position is kept at `key`. No transaction may touch that key.
#[derive(Serialize, Deserialize)]
pub struct Advance {
    pub key: Key,
    pub progression: Progression,
    pub motion: Motion,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Motion {
    Stay,
    /// Over as many as this of its next numbers. If this arrives twice, some are never used.
    Draw(u64),
    /// With a fresh timestamp, so that a late copy does not take the sequence back again.
    Jump(Position, Timestamp),
}

impl Verb for Advance {
    /// Where it now stands, and the numbers drawn, unless none was asked for or none is left.
    type Answer = (Position, Option<Run>);
    const METHOD: Method = Method::Advance;
}
