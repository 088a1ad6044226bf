//! Tells whether a row has changed between two timestamps, from its versions and its lock.

use std::collections::BTreeMap;
use std::ops::ControlFlow::{Break, Continue};

use base::{Key, KeySpan, Slot, Timestamp};
use oracle::Ticket;
use protocol::{Caller, Edit, Refusal};
use storage::{DiskError, Space};
use types::ColumnSet;

use super::columns::is_alike;
use crate::leader::Leader;
use crate::locks::Lock;
use crate::mvcc::uncommitted::Uncommitted;
use crate::mvcc::versions::{self, Versions};
use crate::mvcc::visibility::Visibility;

/// The writers that have prepared changes to the rows, each with one of those rows.
pub type Rivals = BTreeMap<Ticket, Key>;

pub struct Judge {
    /// The transaction whose reads are checked, at the later timestamp.
    pub reader: Caller,
    pub earlier: Visibility,
    later: Visibility,
    pub columns: ColumnSet,
    pub rivals: Rivals,
}

pub enum Finding {
    Unchanged,
    UnchangedBefore(Vec<u8>),
    Changed(Key),
}

impl Judge {
    pub fn new(reader: Caller, earlier: Visibility, later: Visibility, columns: ColumnSet) -> Self {
        Self {
            reader,
            earlier,
            later,
            columns,
            rivals: Rivals::new(),
        }
    }

    /// Judges a stored row, given the stamp of its newest version.
    pub fn has_changed(
        &mut self,
        versions: Versions<'_>,
        key: &[u8],
        stamp: Timestamp,
    ) -> Result<bool, DiskError> {
        if self.earlier.shows(stamp) || stamp == self.reader.txn.start() {
            return Ok(false);
        }
        if !self.later.is_open(stamp) {
            return Ok(self.columns == ColumnSet::ALL || self.has_other_columns(versions, key)?);
        }
        if let Some(Uncommitted::Others { prepared, .. }) = self.later.uncommitted(stamp, None) {
            self.note_rivals(&versions::key(key)?, prepared);
        }
        let beneath = |visibility| versions.earlier_row(key, stamp, visibility);
        Ok(beneath(&self.earlier)? != beneath(&self.later)?)
    }

    fn has_other_columns(&self, versions: Versions<'_>, key: &[u8]) -> Result<bool, DiskError> {
        let key = versions::key(key)?;
        let latest = versions.latest(&key)?;
        let earlier = versions.visible_row(&key, latest.clone(), &self.earlier)?;
        let later = versions.visible_row(&key, latest, &self.later)?;
        let [earlier, later] = [&earlier, &later].map(|it| it.as_ref().map(|(_, row)| &row[..]));
        Ok(!self.columns.are_alike(earlier, later))
    }

    /// Whether all that has happened to a row, or is about to, spares the columns that were read.
    pub fn passes_over(&self, leader: &Leader, key: &Key) -> bool {
        let earlier = Caller {
            snapshot: self.earlier.snapshot,
            ..self.reader
        };
        is_alike(leader, self.columns, [earlier, self.reader], key)
    }

    /// Judges what is in memory of a row.
    pub fn pass_lock(&mut self, key: &Key, lock: &Lock) -> Result<(), Refusal> {
        if let Some(Uncommitted::Others {
            unstored,
            committed,
            prepared,
        }) = lock.as_seen_by(self.reader)
        {
            let unstored = unstored.filter(|_| !base::planted!("verify-only-what-is-stored"));
            let added = committed.iter().map(|(at, _)| *at);
            let mut commits = added.chain(unstored.map(|it| it.committed));
            if commits.any(|at| at > self.earlier.snapshot) {
                return Err(Refusal::Conflict(key.clone()));
            }
            self.note_rivals(key, prepared);
        }
        Ok(())
    }

    /// Judges up to `most` of the stored rows of a span, those in slots that were read.
    pub fn pass_versions(
        &mut self,
        versions: Versions<'_>,
        span: &KeySpan,
        most: usize,
        is_read: impl Fn(Slot) -> bool,
    ) -> Result<Finding, DiskError> {
        let (mut finding, mut rows, mut bytes) = (None, 0, 0);
        let mut judge = |key: &[u8], stored: &[u8]| {
            if rows == most || bytes >= versions::MAX_PASSED_BYTES {
                return Ok(Some(Finding::UnchangedBefore(key.to_vec())));
            }
            rows += 1;
            bytes += key.len() + stored.len();
            let (stamp, _) = versions::split(stored)?;
            if Key::slot_in(key).is_some_and(&is_read) && self.has_changed(versions, key, stamp)? {
                return Ok(Some(Finding::Changed(versions::key(key)?)));
            }
            Ok(None)
        };
        let mut visit = |key: &[u8], stored: &[u8]| {
            finding = judge(key, stored).transpose();
            finding.as_ref().map_or(Continue(()), |_| Break(()))
        };
        let Versions { store, group } = versions;
        let end = Some(&span.end[..]);
        store.scan(group, Space::Latest, &span.start, end, &mut visit)?;
        finding.unwrap_or(Ok(Finding::Unchanged))
    }

    fn note_rivals(&mut self, key: &Key, prepared: Vec<Edit>) {
        for edit in prepared {
            let rival = self.rivals.entry(edit.ticket);
            rival.or_insert_with(|| key.clone());
        }
    }
}
