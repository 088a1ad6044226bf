//! What one shard learns in a pass over its rows of a table.
//!
//! It keeps the rows whose keys have the least hashes. So no dice are thrown, and the samples of
//! several shards, cut at one hash, make a fair sample of them all.

use std::collections::BinaryHeap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::sketch::Sketch;
use crate::Value;
use crate::row::{self, RowWriter};

/// A wider value is kept as [`STAND_IN`].
const MAX_VALUE_BYTES: usize = 512;
const MAX_SAMPLE_BYTES: usize = 256 << 10;
const MAX_SKETCHED_COLUMNS: usize = 128;
/// It is not null, and is of no type that has wide values.
pub(super) const STAND_IN: Value = Value::Boolean(true);

#[derive(Default, Serialize, Deserialize)]
pub struct Sample {
    /// Of all the rows.
    pub count: u64,
    /// Those whose hashes are below `cutoff`, each after its hash.
    pub(super) rows: Vec<(u64, Bytes)>,
    pub(super) cutoff: u64,
    /// Of the values of each column, in all the rows, and how many bytes those take.
    pub(super) columns: Vec<(Sketch, u64)>,
}

pub struct Sampler {
    sample: Sample,
    kept: BinaryHeap<(u64, Bytes)>,
    kept_bytes: usize,
    wanted: usize,
}

impl Sampler {
    pub fn new(wanted: usize) -> Self {
        let sample = Sample {
            cutoff: u64::MAX,
            ..Sample::default()
        };
        Self {
            sample,
            kept: BinaryHeap::new(),
            kept_bytes: 0,
            wanted,
        }
    }

    pub fn feed(&mut self, key: &[u8], row: &[u8]) {
        let (sample, fields) = (&mut self.sample, || row::fields(row).map_while(Result::ok));
        sample.count += 1;
        for (place, field) in fields().take(MAX_SKETCHED_COLUMNS).enumerate() {
            if place == sample.columns.len() {
                sample.columns.push(Default::default());
            }
            let ((sketch, bytes), (tag, payload)) = (&mut sample.columns[place], field.parts());
            if !field.is_null() {
                sketch.add(xxh3_64_with_seed(payload, tag.into()));
                *bytes += payload.len().max(1) as u64;
            }
        }
        let hash = xxh3_64(key);
        if hash >= sample.cutoff {
            return;
        }
        let mut narrowed = RowWriter::default();
        fields().for_each(|field| match field.parts().1.len() {
            ..=MAX_VALUE_BYTES => narrowed.copy(field),
            _ => narrowed.push(&STAND_IN),
        });
        self.kept_bytes += narrowed.as_bytes().len();
        self.kept.push((hash, narrowed.finish()));
        while (self.kept.len() > self.wanted || self.kept_bytes > MAX_SAMPLE_BYTES)
            && let Some((hash, row)) = self.kept.pop()
        {
            sample.cutoff = hash;
            self.kept_bytes -= row.len();
        }
    }

    pub fn finish(self) -> Sample {
        Sample {
            rows: self.kept.into_vec(),
            ..self.sample
        }
    }
}
