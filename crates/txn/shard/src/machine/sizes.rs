//! About how much a shard's newest versions take: by table, so that a dropped one can stop counting.

use std::collections::BTreeMap;

use base::TableId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sizes(BTreeMap<TableId, u64>);

impl Sizes {
    pub fn total_bytes(&self) -> u64 {
        self.0.values().sum()
    }

    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.0.keys().copied()
    }

    pub fn each(&self) -> impl Iterator<Item = (TableId, u64)> {
        self.0.iter().map(|(table, bytes)| (*table, *bytes))
    }

    pub fn grow(&mut self, table: TableId, growth_bytes: i64) {
        let bytes = self.0.entry(table).or_default();
        *bytes = bytes.saturating_add_signed(growth_bytes);
        if *bytes == 0 {
            self.forget(table);
        }
    }

    pub fn forget(&mut self, table: TableId) {
        self.0.remove(&table);
    }

    /// The same tables, in the same proportions, coming to about `total_bytes`.
    pub fn scaled_to(&self, total_bytes: u64) -> Self {
        let ratio = total_bytes as f64 / self.total_bytes().max(1) as f64;
        let scale = |(table, bytes): (&TableId, &u64)| (*table, (*bytes as f64 * ratio) as u64);
        Self(self.0.iter().map(scale).collect())
    }
}
