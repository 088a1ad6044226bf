//! Remembers which shards have no leader, so that each caller need not wait to find that out again.
//!
//! Otherwise doomed transactions soon hold every connection of a pool. No verdict is kept: a caller
//! still asks one replica, and any leader which that names. So the first request after a leader's return is served.

use std::time::Duration;

use base::{HashMap, Instant, ShardId};
use rpc::Link;

use super::TIMEOUT;

/// Failures that are further apart than this are of different outages.
const MAX_GAP: Duration = Duration::from_secs(3);

/// What the links say of a shard's replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Majority {
    /// It answers, or else no replica does, and it may be this node that is cut off.
    MayBeUp,
    IsSilent,
    IsNotRunning,
}

impl Majority {
    pub fn of(replicas: &[Link]) -> Self {
        let most =
            |are: fn(&&Link) -> bool| 2 * replicas.iter().filter(are).count() > replicas.len();
        if most(|it| it.is_out_of_reach() && it.is_refused()) {
            Self::IsNotRunning
        } else if most(|it| it.is_out_of_reach()) && !replicas.iter().all(Link::is_out_of_reach) {
            Self::IsSilent
        } else {
            Self::MayBeUp
        }
    }

    /// How long the shard's callers wait for it, all of them together.
    fn timeout(self) -> Duration {
        match self {
            // As long as one caller and its retry.
            Self::MayBeUp => 2 * TIMEOUT,
            // A loaded machine can stall for seconds.
            Self::IsSilent => TIMEOUT / 2,
            // Long enough for a process to be started again.
            Self::IsNotRunning => TIMEOUT / 5,
        }
    }
}

#[derive(Default)]
pub struct Leaderless(HashMap<ShardId, Outage>);

#[derive(Clone, Copy)]
struct Outage {
    began: Instant,
    last_seen: Instant,
    majority: Majority,
}

impl Leaderless {
    pub fn note_answer(&mut self, shard: ShardId) {
        if !self.0.is_empty() {
            self.0.remove(&shard);
        }
    }

    /// Notes that a replica did not serve. Returns whether the shard has had all its time.
    /// That begins anew whenever the evidence changes, as when replicas come back to hold an election.
    pub fn note_failure(&mut self, shard: ShardId, majority: Majority, now: Instant) -> bool {
        let goes_on = |it: &&Outage| now - it.last_seen <= MAX_GAP && majority == it.majority;
        let began = self
            .0
            .get(&shard)
            .filter(goes_on)
            .map_or(now, |it| it.began);
        let last_seen = now;
        self.0.insert(
            shard,
            Outage {
                began,
                last_seen,
                majority,
            },
        );
        now - began >= majority.timeout() && !base::planted!("wait-for-a-shard-with-no-majority")
    }
}
