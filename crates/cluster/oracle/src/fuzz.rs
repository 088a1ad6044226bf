//! This crate's private messages, for the fuzzer.

use base::codec;
use rpc::fuzz::Bodies;

use crate::format::Command;
use crate::protocol::{
    Ask, AskCalendar, AwaitReceipt, ChangeCatalog, Decide, DecideCarrying, DecideSpaced,
    DrawsOfSequence, IsDiskFilling, LatestDraw, LeapCatalog, LeapPast, Overtake, ReadCarried,
    Second, Summarize, Timestamps, UnconfirmedTimestamps, VoidTickets, WallClock,
};

pub const TIMESTAMPS: Bodies = Bodies::request::<Timestamps>();
pub const LEAP_CATALOG: Bodies = Bodies::request::<LeapCatalog>();
pub const CALENDAR: Bodies = Bodies::request::<AskCalendar>();
pub const OVERTAKE: Bodies = Bodies::request::<Overtake>();
pub const LEAP_PAST: Bodies = Bodies::request::<LeapPast>();
pub const CHANGE_CATALOG: Bodies = Bodies::request::<ChangeCatalog>();
pub const UNCONFIRMED_TIMESTAMPS: Bodies = Bodies::request::<UnconfirmedTimestamps>();
pub const WALL_CLOCK: Bodies = Bodies::request::<WallClock>();
pub const IS_DISK_FILLING: Bodies = Bodies::request::<IsDiskFilling>();
pub const SECOND: Bodies = Bodies::request::<Second>();
pub const LOG_SPACED_DECISIONS: Bodies = Bodies::request::<DecideSpaced>();
pub const LOG_CARRIED_DECISIONS: Bodies = Bodies::request::<DecideCarrying>();
pub const READ_CARRIED: Bodies = Bodies::request::<ReadCarried>();
pub const LOG_DECISIONS: Bodies = Bodies::request::<Decide>();
pub const AWAIT_RECEIPT: Bodies = Bodies::request::<AwaitReceipt>();
pub const ASK_DECISIONS: Bodies = Bodies::request::<Ask>();
pub const LATEST_DRAW: Bodies = Bodies::request::<LatestDraw>();
pub const DRAWS_OF_SEQUENCE: Bodies = Bodies::request::<DrawsOfSequence>();
pub const VOID_TICKETS: Bodies = Bodies::request::<VoidTickets>();
pub const SUMMARIZE_DECISIONS: Bodies = Bodies::request::<Summarize>();

/// Reads any bytes as a command of the oracle's log.
pub fn command(input: &[u8]) {
    if let Ok(command) = codec::decode::<Command>(input) {
        let bytes = codec::encode(&command);
        let again = codec::decode::<Command>(&bytes).expect("it was encoded");
        assert_eq!(codec::encode(&again), bytes);
    }
}
