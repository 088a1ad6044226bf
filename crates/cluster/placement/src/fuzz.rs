//! This crate's private messages, for the fuzzer.

use rpc::fuzz::{Bodies, round_trip};

use crate::map::Change;
use crate::map_replica::ForwardedJoin;
use crate::messages::{AskView, Heartbeat, Join, News};

pub const JOIN: Bodies = Bodies::request::<Join>();
pub const FORWARDED_JOIN: Bodies = Bodies::request::<ForwardedJoin>();
pub const VIEW: Bodies = Bodies::request::<AskView>();
pub const HEARTBEAT: Bodies = Bodies::request::<Heartbeat>();
pub const MAP_NEWS: Bodies = Bodies::request::<News>();

/// Reads any bytes as a change to the map, which the log and the news both carry.
pub fn change(input: &[u8]) {
    round_trip::<Change>(input);
}
