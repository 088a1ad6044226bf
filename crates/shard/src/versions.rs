//! Committed rows, as the store holds them.
//!
//! ```text
//! Latest:   key                            ->  commit timestamp ++ row   (no row: deleted)
//! History:  key ++ when it was replaced    ->  commit timestamp ++ row
//! ```
//!
//! A fresh snapshot needs one lookup in `Latest`, and an old one a single seek more, however long
//! the row's history. An audit reads `Latest` and never wades through the rest.

use std::ops::ControlFlow;

use base::{GroupId, Key, Timestamp};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use storage::{Batch, DiskError, Space, View};

use crate::protocol::Step;

const TIMESTAMP_BYTES: usize = size_of::<u64>();

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub committed: Timestamp,
    /// `None` if the row was deleted.
    pub row: Option<Bytes>,
}

impl Version {
    pub(crate) fn decode(stored: &Bytes) -> Result<Self, DiskError> {
        let (committed, row) = split(stored)?;
        let row = row.map(|row| stored.slice_ref(row));
        Ok(Self { committed, row })
    }
}

/// Takes a stored version apart, without copying its row.
pub fn split(stored: &[u8]) -> Result<(Timestamp, Option<&[u8]>), DiskError> {
    let too_short = || DiskError("a row version has no timestamp".into());
    let (committed, row) = stored.split_first_chunk().ok_or_else(too_short)?;
    let committed = Timestamp(u64::from_be_bytes(*committed));
    Ok((committed, (!row.is_empty()).then_some(row)))
}

/// An uncommitted change to one row. It carries the version that it replaces, so that replicas can
/// commit it without reading.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowWrite {
    pub last: Step,
    /// What the members of a group before the last made of it.
    pub earlier: Vec<Step>,
    pub replaces: Option<Version>,
}

impl RowWrite {
    pub fn new(row: Option<Bytes>, replaces: Option<Version>) -> Self {
        Self {
            last: Step { place: 0, row },
            earlier: Vec::new(),
            replaces,
        }
    }

    pub fn size_bytes(&self) -> usize {
        let replaced = self.replaces.iter().flat_map(|version| &version.row);
        self.steps()
            .flat_map(|step| &step.row)
            .chain(replaced)
            .map(Bytes::len)
            .sum()
    }

    pub fn commit(&self, group: GroupId, key: &Key, first: Timestamp, batch: &mut Batch) {
        let key = key.as_bytes();
        let stored = |at: u64, row| (at.to_be_bytes(), Option::as_deref(row).unwrap_or_default());
        let mut newest = self
            .replaces
            .as_ref()
            .map(|old| stored(old.committed.0, &old.row));
        for step in self.steps() {
            let (at, row) = stored(first.0 + u64::from(step.place), &step.row);
            if let Some((committed, old)) = newest.replace((at, row)) {
                batch.put(group, Space::History, &[key, &at], &[&committed, old]);
            }
        }
        let (at, row) = newest.expect("there is a last step");
        batch.put(group, Space::Latest, &[key], &[&at, row]);
    }

    fn steps(&self) -> impl Iterator<Item = &Step> {
        self.earlier.iter().chain([&self.last])
    }
}

/// One shard's committed rows.
#[derive(Clone, Copy)]
pub struct Versions<'a> {
    pub store: &'a dyn View,
    pub group: GroupId,
}

impl Versions<'_> {
    pub fn latest(self, key: &Key) -> Result<Option<Version>, DiskError> {
        let stored = self.store.get(self.group, Space::Latest, key.as_bytes())?;
        stored.as_ref().map(Version::decode).transpose()
    }

    /// The row as it was at `snapshot`.
    pub fn row_at(self, key: &Key, snapshot: Timestamp) -> Result<Option<Bytes>, DiskError> {
        match self.latest(key)? {
            Some(latest) if latest.committed <= snapshot => Ok(latest.row),
            Some(_) => self.earlier_row(key.as_bytes(), snapshot),
            None => Ok(None),
        }
    }

    /// The row as it was at `snapshot`, given that its latest version is newer than that.
    pub(crate) fn earlier_row(
        self,
        key: &[u8],
        snapshot: Timestamp,
    ) -> Result<Option<Bytes>, DiskError> {
        let start = [key, &snapshot.0.saturating_add(1).to_be_bytes()].concat();
        let end = [key, &[u8::MAX; TIMESTAMP_BYTES]].concat();
        let mut first = None;
        let mut take_first = |_: &[u8], stored: &[u8]| {
            first = Some(Bytes::copy_from_slice(stored));
            ControlFlow::Break(())
        };
        let Self { store, group } = self;
        store.scan(group, Space::History, &start, Some(&end), &mut take_first)?;
        let version = first.as_ref().map(Version::decode).transpose()?;
        Ok(version.and_then(|version| version.row.filter(|_| version.committed <= snapshot)))
    }
}
