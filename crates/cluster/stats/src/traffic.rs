//! What the console shows of the load, beyond what the metrics do.

use std::collections::BTreeMap;
use std::time::Duration;

use rpc::{Message, Method, Request};
use serde::{Deserialize, Serialize};

use crate::Findings;
use crate::counts::add_each;

/// Each statement of the console's own begins so. Its commits and errors are no part of the load.
pub(crate) const CONSOLE_MARK: &str = "/* console */";
/// A latency keeps this many bits, so no bucket is wider than an eighth of where it starts.
const SIGNIFICANT_BITS: u32 = 4;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// How many commits fell in each bucket, by the microsecond at which that starts.
    pub latencies: BTreeMap<u64, u64>,
    /// The `40001`s that another transaction caused. Failed nodes caused the rest.
    pub conflicts: u64,
}

impl Traffic {
    pub(crate) fn record(&mut self, latency: Duration) {
        let microseconds = latency.as_micros() as u64;
        let dropped = (u64::BITS - microseconds.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        *self
            .latencies
            .entry(microseconds >> dropped << dropped)
            .or_default() += 1;
    }

    pub(crate) fn add(&mut self, other: Self) {
        add_each(&mut self.latencies, other.latencies);
        self.conflicts += other.conflicts;
    }
}

/// As [`Topic::Load`](crate::Topic::Load), whose answer has no room for the traffic. From version 7.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskTraffic;

impl Message for AskTraffic {
    const METHOD: Method = Method::Traffic;
}

impl Request for AskTraffic {
    type Reply = (Findings, Traffic);
}
