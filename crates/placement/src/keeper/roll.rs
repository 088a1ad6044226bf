//! The nodes that a keeper has lately heard from. None of this is durable.

use std::collections::BTreeMap;
use std::time::Duration;

use base::Instant;

use crate::admission::MAX_NODES;
use crate::client::HEARTBEAT;
use crate::{Profile, Report};

/// How long a report stands for its node. After that, whoever wants to know asks the node itself.
const FRESH: Duration = HEARTBEAT.saturating_mul(2);

#[derive(Default)]
pub(super) struct Roll(BTreeMap<Profile, (Instant, Report)>);

impl Roll {
    pub fn note(&mut self, report: Report, now: Instant) {
        if self.0.len() >= MAX_NODES {
            self.0.retain(|_, (heard, _)| now - *heard < FRESH);
        }
        if self.0.len() < MAX_NODES {
            self.0.insert(report.profile.clone(), (now, report));
        }
    }

    /// The reports that still stand, each with its age.
    pub fn fresh(&self, now: Instant) -> impl Iterator<Item = (Duration, &Report)> {
        let aged = self.0.values();
        let aged = aged.map(move |(heard, report)| (now - *heard, report));
        aged.filter(|(age, _)| *age < FRESH)
    }
}
