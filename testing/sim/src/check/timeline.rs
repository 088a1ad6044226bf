//! Timestamps against true time: none repeats, and each is above all that were known before it.

use std::time::Duration;

use base::Timestamp;

use super::Violation;
use super::fates::Fate;
use crate::workload::{Outcome, Statement};

/// A timestamp, and the span of true time within which it must have been issued.
struct Sighting {
    timestamp: Timestamp,
    asked: Duration,
    known: Duration,
    /// Its transaction's place among the fates.
    owner: usize,
}

/// Every timestamp of a run, in order.
pub struct Timeline(Vec<Sighting>);

impl Timeline {
    pub fn of(fates: &[Fate<'_>]) -> Self {
        let mut sightings = Vec::new();
        for (owner, fate) in fates.iter().enumerate() {
            let record = fate.record;
            let mut sight = |timestamp, asked, known| {
                sightings.push(Sighting {
                    timestamp,
                    asked,
                    known,
                    owner,
                });
            };
            // A client that heard nothing may have left its transaction still to run.
            let settled = match record.outcome {
                Outcome::Unknown => Duration::MAX,
                Outcome::Committed | Outcome::Aborted => record.ended,
            };
            if let (Some(snapshot), None) = (fate.snapshot, record.plan.imported()) {
                let heard = !record.answers.is_empty();
                let known = if heard { record.ended } else { settled };
                sight(snapshot, record.began, known);
            }
            for now in fate.told(|statement| matches!(statement, Statement::Now)) {
                sight(now, record.began, record.ended);
            }
            if let Some(commit) = fate.commit {
                sight(commit, record.commit_asked, settled);
            }
        }
        sightings.sort_by_key(|sighting| sighting.timestamp);
        Self(sightings)
    }

    /// Anything asked for at `moment` is above this.
    pub fn newest_known_at(&self, moment: Duration) -> Timestamp {
        let known = self.0.iter().rfind(|sighting| sighting.known <= moment);
        known.map_or(Timestamp::ZERO, |sighting| sighting.timestamp)
    }

    /// Anything issued by `moment` is below this.
    pub fn oldest_asked_after(&self, moment: Duration) -> Timestamp {
        let asked = self.0.iter().find(|sighting| sighting.asked >= moment);
        asked.map_or(Timestamp(u64::MAX), |sighting| sighting.timestamp)
    }

    pub fn check(&self, fates: &[Fate<'_>]) -> Result<(), Violation> {
        let Some(mut asked_last) = self.0.first() else {
            return Ok(());
        };
        for [lower, higher] in self.0.array_windows() {
            let blame = |one: &Sighting, what: &str| {
                let (low, high) = (one.timestamp, higher.timestamp);
                let other = fates[higher.owner].violation(format!("{high}, of"));
                Err(fates[one.owner].violation(format!("{what} {other}\ncame {low}, of")))
            };
            if lower.timestamp == higher.timestamp {
                return blame(lower, "a timestamp repeated: beside");
            }
            if higher.known <= asked_last.asked {
                return blame(asked_last, "time went back: after");
            }
            if higher.asked > asked_last.asked {
                asked_last = higher;
            }
        }
        Ok(())
    }
}
