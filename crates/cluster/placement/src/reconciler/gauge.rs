//! Measures each shard's load, over a time in which the map stood still.
//!
//! A split cannot be undone, so a burst, an election or a stall must not cause one. Slots are hashes,
//! so a shard is expected to get its slots' share of the requests. The gauge reads all shards at the
//! same moments, and believes only as much of a difference as three readings in four bear out.
//!
//! Reports are of slightly different ages, so shards that grow alike seem to differ by what they gain in a
//! second or two. A difference in size is therefore believed only as far as recent growth does not explain it.

use std::collections::VecDeque;
use std::time::Duration;

use super::Hearing;
use crate::balancer::{Usage, width};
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

    /// Gives a reading once in each calm. Time counts only while every shard is being served,
    /// by a leader that has measured its load.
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
            (report.slots == Some(shard.slots)).then_some(Usage {
                bytes: report.bytes as f64,
                requests_per_second: report.requests_per_second?.into(),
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
        self.samples.push_back(now);
        if self.since_reading < self.calm {
            return None;
        }
        self.since_reading = Duration::ZERO;
        let sizes = self.sizes(map).into_iter();
        let usage = |(bytes, requests_per_second)| Usage {
            bytes,
            requests_per_second,
        };
        Some(sizes.zip(self.rates(map)).map(usage).collect())
    }

    fn rates(&self, map: &ClusterMap) -> Vec<f64> {
        let total = |sample: &Vec<Usage>| sample.iter().map(|it| it.requests_per_second).sum();
        let totals: Vec<f64> = self.samples.iter().map(total).collect();
        let [_, usual_total, _] = quartiles(totals.clone());
        let rate = |(place, shard): (usize, &ShardInfo)| {
            let samples = self.samples.iter().zip(&totals);
            let shares = samples.map(|(it, total)| it[place].requests_per_second / total.max(1.0));
            let [low, _, high] = quartiles(shares.collect());
            usual_total * width(shard.slots).clamp(low, high)
        };
        map.shards().iter().enumerate().map(rate).collect()
    }

    /// Each shard's size as of the middle of the last calm.
    fn sizes(&self, map: &ClusterMap) -> Vec<f64> {
        let recent = || self.samples.iter().rev().take(SAMPLES_PER_CALM as usize);
        let totals = recent().map(|sample| sample.iter().map(|it| it.bytes).sum());
        let [_, total, _] = quartiles(totals.collect());
        let size = |(place, shard): (usize, &ShardInfo)| {
            let [low, _, high] = quartiles(recent().map(|it| it[place].bytes).collect());
            (total * width(shard.slots)).clamp(low, high)
        };
        map.shards().iter().enumerate().map(size).collect()
    }
}

fn quartiles(mut values: Vec<f64>) -> [f64; 3] {
    values.sort_by(f64::total_cmp);
    [1, 2, 3].map(|quarters| values[values.len() * quarters / 4])
}
