//! Measures each shard's load, over a time in which the map stood still.
//!
//! A split cannot be undone, so a burst or an election must not cause one. The gauge therefore
//! reads all shards at the same moments, and gives each one's median.

use std::collections::VecDeque;
use std::time::Duration;

use super::Hearing;
use crate::balancer::Usage;
use crate::{ClusterMap, ShardInfo};

const SAMPLES_PER_CALM: u32 = 10;
const MAX_SAMPLES: usize = 30;

pub(super) struct Gauge {
    calm: Duration,
    /// The map's version when the samples were taken.
    version: u64,
    /// Oldest first, each with an entry for every shard.
    samples: VecDeque<Vec<Usage>>,
    since_sample: Duration,
    since_reading: Duration,
}

impl Gauge {
    pub fn new(calm: Duration) -> Self {
        Self {
            calm,
            version: 0,
            samples: VecDeque::new(),
            since_sample: Duration::ZERO,
            since_reading: Duration::ZERO,
        }
    }

    /// Gives a reading once in each calm. Time counts only while every shard is being served.
    pub fn read(
        &mut self,
        map: &ClusterMap,
        heard: &Hearing,
        span: Duration,
    ) -> Option<Vec<Usage>> {
        if self.version != map.version() || !map.is_still() {
            *self = Self::new(self.calm);
            self.version = map.version();
            return None;
        }
        let usage = |shard: &ShardInfo| {
            let report = heard.leader_on(shard.id)?;
            (report.slots == Some(shard.slots)).then(|| Usage {
                bytes: report.bytes as f64,
                requests_per_second: report.requests_per_second.into(),
            })
        };
        let now: Vec<_> = map.shards().iter().map(usage).collect::<Option<_>>()?;
        self.since_sample += span;
        self.since_reading += span;
        if self.since_sample < self.calm / SAMPLES_PER_CALM {
            return None;
        }
        self.since_sample = Duration::ZERO;
        if self.samples.len() == MAX_SAMPLES {
            self.samples.pop_front();
        }
        self.samples.push_back(now.clone());
        if self.since_reading < self.calm {
            return None;
        }
        self.since_reading = Duration::ZERO;
        let reading = now.iter().enumerate().map(|(shard, now)| Usage {
            requests_per_second: self.median_requests(shard),
            ..*now
        });
        Some(reading.collect())
    }

    fn median_requests(&self, shard: usize) -> f64 {
        let rates = self.samples.iter().map(|it| it[shard].requests_per_second);
        let mut rates: Vec<_> = rates.collect();
        rates.sort_by(f64::total_cmp);
        rates[rates.len() / 2]
    }
}
