//! About how much a shard's newest versions take: by table, so that a dropped one can stop counting.

use std::collections::BTreeMap;

use base::TableId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sizes(BTreeMap<TableId, Size>);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Size {
    pub bytes: u64,
    /// Counts this replica's writes to the table, from no moment in particular.
    #[serde(skip)]
    pub writes: u64,
}

impl Sizes {
    pub fn total_bytes(&self) -> u64 {
        self.0.values().map(|it| it.bytes).sum()
    }

    pub fn of(&self, table: TableId) -> Size {
        self.0.get(&table).copied().unwrap_or_default()
    }

    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.0.keys().copied()
    }

    pub fn each(&self) -> impl Iterator<Item = (TableId, u64)> {
        self.0.iter().map(|(table, size)| (*table, size.bytes))
    }

    pub fn grow(&mut self, table: TableId, growth_bytes: i64) {
        let Size { bytes, writes } = self.0.entry(table).or_default();
        *writes += 1;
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
        let scale = |(table, size): (&TableId, &Size)| {
            let bytes = (size.bytes as f64 * ratio) as u64;
            (*table, Size { bytes, ..*size })
        };
        Self(self.0.iter().map(scale).collect())
    }
}
