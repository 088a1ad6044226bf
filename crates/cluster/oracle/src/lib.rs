//! The one source of timestamps and the log of commit decisions: a primary and two standbys, and the client that batches for them.
//!
//! Invariants:
//! - A primary issues only from a window that it reserved through the log, and its successor starts
//!   above every window. So no timestamp repeats.
//! - A batch counts only once a majority has confirmed the primary's term after the request was
//!   made. So a timestamp is above all that were issued before it was asked for.
//! - Oracles that were given up may still run. A client heeds none of a generation that its node
//!   knows to be over, and says of each timestamp which generation issued it.
//! - A coordinator that has seen a term which the log lacks is given no timestamp and no decision.
//! - A schema change commits at the first timestamp of a new [`CatalogEpoch`].
//! - A commit is checked, stamped and appended in one step. So once a timestamp has been issued,
//!   every commit below it is in the log or lost for good, and a reader need not wait for a writer.
//! - The first record of a [`Ticket`] stands, and nobody acts on one before it is committed.
//! - A ticket below the watermark is forgotten, and never commits.
//! - The rows that a commit [carries](Carried) are logged in one command with its record, and are kept until
//!   their shards have logged them. Once a leader has taken over, no earlier leader's rows commit.
//!
//! Clocks only make timestamps readable, by way of the [`Calendar`].
//! This crate knows nothing of locks or routes, nor what is in a row. Its log of
//! decisions is the commit table of Omid (Shacham et al., FAST 2017), read lazily as in Percolator.

mod calendar;
mod carried;
mod client;
mod decision;
mod disks;
mod draws;
mod format;
pub mod fuzz;
mod lineage;
mod machine;
mod pace;
mod pages;
mod positions;
mod primary;
mod protocol;
mod receipts;
mod server;
mod successions;
mod timeline;

use std::time::Duration;

use base::{Generation, Timestamp};
use serde::{Deserialize, Serialize};

pub use calendar::{Calendar, TimeOfDay};
pub use carried::{
    Carried, CarriedCommit, CarriedStatistics, MAX_CARRIED_BYTES, NoTakeover, Tenure,
};
pub use client::{Client, Continuation, Gateway, GatewayInbox, SPARE_LIFE, Unavailable};
pub use decision::{Answer, Decision, NoTicket, Outcome, Reads, Recorded, Ticket, Verdict};
pub use draws::Draw;
pub use lineage::{LatestTerm, PrimaryId};
pub use machine::forced_recovery_commands;
pub use multiraft::Position;
pub use server::{Gauge, serve};
pub use successions::{Reliance, Succession};
pub use timeline::Timeline;

/// A timestamp, and the state of the schema at that time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub timestamp: Timestamp,
    pub catalog: CatalogEpoch,
    /// Of the oracles that issued it. The client fills it in, and it is never sent.
    #[serde(skip)]
    pub generation: Generation,
}

impl Stamp {
    pub fn new(timestamp: Timestamp, catalog: CatalogEpoch) -> Self {
        Self {
            timestamp,
            catalog,
            generation: Generation::default(),
        }
    }

    /// A later stamp of the same batch.
    fn plus(self, places: u32) -> Self {
        let timestamp = Timestamp(self.timestamp.0 + u64::from(places));
        Self { timestamp, ..self }
    }
}

/// No schema change commits between two timestamps of one epoch.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct CatalogEpoch(pub u64);

impl CatalogEpoch {
    /// Far more changes to the catalog than are made while anyone compares two epochs.
    const LEAST_LEAP: u64 = 1_000_000_000;

    /// Whether a group has gone on from its last copy since `earlier`, so that a change to the catalog
    /// which was made then may have been lost in part.
    pub fn has_leapt_since(self, earlier: Self) -> bool {
        self.0.saturating_sub(earlier.0) >= Self::LEAST_LEAP
    }

    /// How far to leap at the time `now`. Epochs are counted more slowly than timestamps, so to catch
    /// up with those is to pass any epoch that a last copy has missed, and any leap.
    fn leap_at(self, now: Timestamp) -> u64 {
        now.0.saturating_sub(self.0).max(Self::LEAST_LEAP)
    }
}

/// A budget for carried rows that suits about 50,000 transfers a second.
pub const CARRIED_BYTES_PER_SECOND: u64 = 16 << 20;

#[derive(Clone, Debug)]
pub struct Settings {
    /// How far ahead a primary reserves timestamps, and so how far a failover may jump.
    pub window: Duration,
    /// How much memory the newest decisions may take, at 16 bytes each. Older ones are only in the store.
    pub decision_cache_bytes: usize,
    /// Once stored decisions take this much, at about 3 bytes each, no more tickets are given. They
    /// pile up only while some shard cannot finish its transactions.
    pub max_decision_bytes: u64,
    /// How fast commits may carry rows through the oracle. Under a load that would need twice this,
    /// none does.
    ///
    /// Zero turns carrying off. A real node is given a rate that suits its machine, by `node::Share::budget`.
    /// A simulated one carries only if its test says so, since many tests stage faults around prepares.
    pub carried_bytes_per_second: u64,
    /// How much the carried rows that shards have yet to log may take, in memory and again in the store.
    pub max_held_bytes: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            window: Duration::from_secs(2),
            decision_cache_bytes: 64 << 20,
            max_decision_bytes: 4 << 30,
            carried_bytes_per_second: 0,
            max_held_bytes: 64 << 20,
        }
    }
}
