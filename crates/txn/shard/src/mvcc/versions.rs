//! Committed rows, as the store holds them.
//!
//! ```text
//! Latest:   key                            ->  commit timestamp ++ row   (no row: deleted)
//! History:  key ++ when it was replaced    ->  commit timestamp ++ row
//! ```
//!
//! A fresh snapshot needs one lookup in `Latest`, and an old one a single seek more, however long
//! the row's history. An audit reads `Latest` and never wades through the rest.
//!
//! In both timestamps, a large transaction's start stands for its commit: see [`super::spills`].

use std::collections::BTreeSet;
use std::ops::Deref;

use base::{GroupId, Key, Slot, TableId, Timestamp};
use bytes::{Buf, Bytes};
use protocol::Mode;
use serde::{Deserialize, Serialize};
use storage::{Batch, DiskError, Space, View};

use super::visibility::Visibility;

/// A page of a walk ends once it has passed this much, so that a slow disk reads it in good time.
pub const MAX_PASSED_BYTES: usize = 16 << 20;
const TIMESTAMP_BYTES: usize = size_of::<u64>();

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version<Row = Bytes> {
    pub committed: Timestamp,
    /// `None` if the row was deleted.
    pub row: Option<Row>,
}

impl Version {
    pub(crate) fn into_row(self) -> Option<(Timestamp, Bytes)> {
        Some((self.committed, self.row?))
    }

    pub(crate) fn decode(mut stored: Bytes) -> Result<Self, DiskError> {
        let (committed, _) = split(&stored)?;
        stored.advance(TIMESTAMP_BYTES);
        let row = (!stored.is_empty()).then_some(stored);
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

/// Whether a stored version bears a timestamp after `moment`.
pub fn is_later(stored: &[u8], moment: Timestamp) -> bool {
    split(stored).is_ok_and(|(committed, _)| committed > moment)
}

/// Whether a stored key is that of a [move's marker](protocol::move_marker), or of a piece of a change
/// log. Each only marks what its commit did, and goes when the horizon passes that.
pub fn is_marker(key: &[u8]) -> bool {
    let table = key.first_chunk().map(|id| TableId(u64::from_be_bytes(*id)));
    matches!(table, Some(TableId::MOVE_MARKERS | TableId::CHANGE_LOG))
}

/// The slot of the row whose version a stored key holds, if it holds one.
pub fn slot_of(space: Space, key: &[u8]) -> Option<Slot> {
    match space {
        Space::Latest => Key::slot_in(key),
        Space::History => Key::slot_in(key.split_last_chunk::<TIMESTAMP_BYTES>()?.0),
        Space::State | Space::Local => None,
    }
}

/// When the version under a key of `Space::History` was replaced.
pub fn replaced_at(key: &[u8]) -> Option<Timestamp> {
    storage::split_stamp(key).map(|(_, stamp)| stamp)
}

pub fn key(stored: &[u8]) -> Result<Key, DiskError> {
    Key::from_bytes(stored).ok_or_else(|| DiskError("a row's key is too short".into()))
}

/// An uncommitted change to one row. It carries the version that it replaces, so that replicas can
/// commit it without reading, and from rows that they only borrow from the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowWrite<Row = Bytes> {
    pub row: Option<Row>,
    pub replaces: Option<Version<Row>>,
}

impl<Row: Deref<Target = [u8]>> RowWrite<Row> {
    /// The new row and the one that it replaces, of those that exist.
    pub fn rows(&self) -> impl Iterator<Item = &[u8]> {
        let replaced = self.replaces.as_ref().and_then(|it| it.row.as_deref());
        self.row.as_deref().into_iter().chain(replaced)
    }

    pub fn size_bytes(&self) -> usize {
        self.rows().map(<[u8]>::len).sum()
    }

    /// The lock that it amounts to. Only a row that comes or goes concerns those who share its key.
    pub fn mode(&self) -> Mode {
        match (self.replaces.as_ref().map(|old| &old.row), &self.row) {
            (Some(Some(_)), Some(_)) => Mode::NoKeyUpdate,
            _ => Mode::Update,
        }
    }

    /// How much more the newest version of its row will take. A deleted row counts for nothing, and
    /// nor does a marker, which goes by itself.
    pub fn growth_bytes(&self, key: &Key) -> i64 {
        if is_marker(key.as_bytes()) {
            return 0;
        }
        let stored = |row: &Row| (key.as_bytes().len() + TIMESTAMP_BYTES + row.len()) as i64;
        let old = self.replaces.as_ref().and_then(|old| old.row.as_ref());
        self.row.as_ref().map_or(0, stored) - old.map_or(0, stored)
    }

    pub fn commit(&self, group: GroupId, key: &Key, at: Timestamp, batch: &mut Batch) {
        let (key, at) = (key.as_bytes(), at.0.to_be_bytes());
        let row = self.row.as_deref().unwrap_or_default();
        batch.put(group, Space::Latest, &[key], &[&at, row]);
        if let Some(old) = &self.replaces {
            let committed = old.committed.0.to_be_bytes();
            // A row that is spilled again: the version before that is in the history already.
            if committed == at {
                return;
            }
            let row = old.row.as_deref().unwrap_or_default();
            batch.put(group, Space::History, &[key, &at], &[&committed, row]);
        }
    }
}

/// Leaves a row as it was before the version stamped `at` replaced `old`.
pub fn take_back(
    group: GroupId,
    key: &Key,
    at: Timestamp,
    old: Option<Version>,
    batch: &mut Batch,
) {
    let key = key.as_bytes();
    let Some(Version { committed, row }) = old else {
        return batch.delete(group, Space::Latest, &[key]);
    };
    let (committed, row) = (committed.0.to_be_bytes(), row.unwrap_or_default());
    batch.put(group, Space::Latest, &[key], &[&committed, &row]);
    batch.delete(group, Space::History, &[key, &at.0.to_be_bytes()]);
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
        stored.map(Version::decode).transpose()
    }

    /// The row as it was at the snapshot, and since when.
    pub(crate) fn visible_row(
        self,
        key: &Key,
        latest: Option<Version>,
        visibility: &Visibility,
    ) -> Result<Option<(Timestamp, Bytes)>, DiskError> {
        match latest {
            Some(latest) if visibility.shows(latest.committed) => Ok(latest.into_row()),
            Some(latest) => self.earlier_row(key.as_bytes(), latest.committed, visibility),
            None => Ok(None),
        }
    }

    /// The same, given the stamp of its latest version, which the snapshot does not show.
    ///
    /// The row wanted is the one that the oldest hidden version replaced, and the first stamp above
    /// the snapshot is nearly always that version's. But a spill's stamp may be below the snapshot,
    /// or below those of versions before it. Each such spill costs a few more steps.
    pub(crate) fn earlier_row(
        self,
        key: &[u8],
        latest: Timestamp,
        visibility: &Visibility,
    ) -> Result<Option<(Timestamp, Bytes)>, DiskError> {
        let (mut hidden, mut passed) = (latest, visibility.snapshot);
        let mut followed = BTreeSet::new();
        loop {
            let earlier = if hidden <= visibility.snapshot {
                let is_new = followed.insert((hidden, passed));
                assert!(is_new, "no version replaces one that has replaced it");
                self.replaced_at(key, hidden)?
            } else {
                let Some((stamp, replaced)) = self.first_replaced_after(key, passed)? else {
                    return Ok(None);
                };
                passed = stamp;
                Some(replaced)
            };
            hidden = match earlier {
                Some(version) if visibility.shows(version.committed) => {
                    return Ok(version.into_row());
                }
                Some(version) => version.committed,
                None => return Ok(None),
            };
            if hidden > visibility.snapshot {
                if self.replaced_at(key, hidden)?.is_none() || base::planted!("trust-stamp-order") {
                    return Ok(None);
                }
                base::rare!("shard: a spill has replaced a version that is newer than its stamp");
            }
        }
    }

    pub(crate) fn replaced_at(
        self,
        key: &[u8],
        stamp: Timestamp,
    ) -> Result<Option<Version>, DiskError> {
        let key = [key, &stamp.0.to_be_bytes()].concat();
        let stored = self.store.get(self.group, Space::History, &key)?;
        stored.map(Version::decode).transpose()
    }

    pub(super) fn first_replaced_after(
        self,
        key: &[u8],
        stamp: Timestamp,
    ) -> Result<Option<(Timestamp, Version)>, DiskError> {
        let first = self.store.first_replaced_after(self.group, key, stamp)?;
        let decode = |(at, stored)| Ok((at, Version::decode(stored)?));
        first.map(decode).transpose()
    }
}
