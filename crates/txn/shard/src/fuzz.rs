//! This crate's private messages, for the fuzzer.

use protocol::ToShard;
use rpc::fuzz::{Bodies, round_trip};

use crate::gc::GetSafePoint;
use crate::leader::migration::Recall;
use crate::machine::Command;
use crate::machine::parcel::Parcel;
use crate::split::{Inherit, Muster};

pub const GET_SAFE_POINT: Bodies = Bodies::request::<GetSafePoint>();
pub const RECALL: Bodies = Bodies::request::<ToShard<Recall>>();
pub const PARCEL: Bodies = Bodies::request::<ToShard<Parcel>>();
pub const INHERIT: Bodies = Bodies::request::<ToShard<Inherit>>();
pub const MUSTER: Bodies = Bodies::request::<ToShard<Muster>>();

/// Reads any bytes as the head of a command of a shard's log.
pub fn command(input: &[u8]) {
    round_trip::<Command>(input);
}
