//! The nodes that a map replica has lately heard from.

use std::collections::BTreeMap;
use std::time::Duration;

use base::Instant;

use crate::admission::MAX_NODES;
use crate::client::HEARTBEAT;
use crate::{Profile, Report};

/// Each node's part of the pause between heartbeats, so that a map replica hears at most 400 a second.
const SPACING_PER_NODE: Duration = Duration::from_micros(2500);

#[derive(Default)]
pub(super) struct Roll(BTreeMap<Profile, (Instant, Report)>);

impl Roll {
    /// The least pause that a node must make between its messages to this map replica.
    pub fn spacing(&self) -> Duration {
        SPACING_PER_NODE * self.0.len() as u32
    }

    /// How often each node is heard from.
    pub fn period(&self) -> Duration {
        self.spacing().max(HEARTBEAT)
    }

    /// How long a report stands for its node. After that, whoever wants to know asks the node.
    fn lifetime(&self) -> Duration {
        self.period() * 2
    }

    pub fn note(&mut self, report: Report, now: Instant) {
        if self.0.len() >= MAX_NODES {
            let lifetime = self.lifetime();
            self.0.retain(|_, (heard, _)| now - *heard < lifetime);
        }
        if self.0.len() < MAX_NODES {
            self.0.insert(report.profile.clone(), (now, report));
        }
    }

    /// The reports that still stand, each with its age.
    pub fn fresh(&self, now: Instant) -> impl Iterator<Item = (Duration, &Report)> {
        let (aged, lifetime) = (self.0.values(), self.lifetime());
        let aged = aged.map(move |(heard, report)| (now - *heard, report));
        aged.filter(move |(age, _)| *age < lifetime)
    }
}
