//! Goes through the versions of a shard that are later than some moment, a page at a time. A recovery
//! lists and retracts them, and a reader of changes catches up by them.

use std::collections::BTreeSet;
use std::ops::{Bound, ControlFlow};
use std::sync::Arc;

use base::{GroupId, Key, SlotRange, Timestamp};
use bytes::Bytes;
use protocol::changes::ChangeRef;
use serde::{Deserialize, Serialize};
use storage::{DiskError, Space, View, Visitor};

use super::read_ahead::ReadAhead;
use crate::Settings;
use crate::mvcc::spills::Spills;
use crate::mvcc::versions::{self, Version};
use crate::replica::Replica;

/// A stretch of history has this part of the rows that a page may examine.
const STRETCHES_TO_A_PAGE: usize = 64;

/// Where a walk goes on.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Cursor {
    key: Vec<u8>,
    /// The stamp of the last version that was passed of that row. They come newest first.
    passed: Option<Timestamp>,
}

impl Cursor {
    pub fn at(key: Vec<u8>) -> Self {
        Self { key, passed: None }
    }

    pub fn into_key(self) -> Vec<u8> {
        self.key
    }

    /// The same place, once the versions that were passed have been taken back.
    pub fn after_rollback(self) -> Self {
        let passed = None;
        Self { passed, ..self }
    }
}

/// One version that is too late, and the one that it replaced.
pub struct Late {
    pub key: Key,
    pub version: Version,
    /// `None` if its transaction spilled it, and has not committed here.
    pub committed: Option<Timestamp>,
    pub replaced: Option<Version>,
}

/// Which versions a walk finds.
#[derive(Clone)]
pub struct Scope {
    pub slots: SlotRange,
    /// The key before which it ends.
    pub end: Option<Vec<u8>>,
    /// If it has these, no other rows are looked at.
    pub keys: Option<Arc<BTreeSet<Key>>>,
    /// They had not committed by this,
    pub after: Timestamp,
    /// and had by this. Without it, they need not have committed at all.
    pub through: Option<Timestamp>,
}

impl Scope {
    pub(super) fn later_than(cut: Timestamp, slots: SlotRange) -> Self {
        Self {
            slots,
            end: None,
            keys: None,
            after: cut,
            through: None,
        }
    }
}

pub(super) struct Walk {
    store: Box<dyn View + Send + Sync>,
    group: GroupId,
    scope: Scope,
    spills: Spills,
    max_rows: usize,
    max_bytes: usize,
}

#[derive(Default)]
pub struct Page {
    pub versions: Vec<Late>,
    pub next: Option<Cursor>,
    bytes: usize,
}

impl Page {
    /// Those of its versions that have committed.
    pub fn changes(&self) -> impl Iterator<Item = ChangeRef<'_>> {
        self.versions.iter().filter_map(|it| {
            Some(ChangeRef {
                commit: it.committed?,
                key: it.key.as_bytes(),
                before: it.replaced.as_ref().and_then(|old| old.row.as_deref()),
                after: it.version.row.as_deref(),
            })
        })
    }
}

impl Replica {
    /// Reads off this thread the next of the versions in `slots` that had not committed by `cut`.
    pub(super) async fn later_than(&self, cut: Timestamp, slots: SlotRange, from: Cursor) -> Page {
        self.walk(Scope::later_than(cut, slots), from).await
    }

    pub async fn walk(&self, scope: Scope, from: Cursor) -> Page {
        let (node, group) = (&self.node, self.shard.into());
        let walk = Walk {
            store: node.store.freeze(group),
            spills: node.host.or_halt(Spills::load(&*node.store, group)),
            group,
            scope,
            max_rows: node.settings.page_rows,
            max_bytes: node.settings.spill_bytes,
        };
        let page = node.host.offload(move || walk.page(&from));
        node.host.or_halt(page.await)
    }
}

impl Walk {
    pub fn of(
        store: Box<dyn View + Send + Sync>,
        group: GroupId,
        scope: Scope,
        settings: &Settings,
    ) -> Result<Self, DiskError> {
        Ok(Self {
            spills: Spills::load(&*store, group)?,
            store,
            group,
            scope,
            max_rows: settings.page_rows,
            max_bytes: settings.spill_bytes,
        })
    }

    pub fn page(&self, from: &Cursor) -> Result<Page, DiskError> {
        let (mut page, mut examined, mut outcome) = (Page::default(), 0, Ok(()));
        let mut passed_bytes = 0;
        // A recovery's walk finds few versions, and one that has its keys looks at scattered rows.
        let may_scan = self.scope.through.is_some() && self.scope.keys.is_none();
        let max_versions = may_scan.then(|| self.max_rows.div_ceil(STRETCHES_TO_A_PAGE));
        let mut history = ReadAhead::new(&*self.store, self.group, max_versions);
        let mut visit = |key: &[u8], stored: &[u8]| {
            examined += 1;
            if examined > self.max_rows || passed_bytes >= versions::MAX_PASSED_BYTES {
                let (key, passed) = (key.to_vec(), None);
                page.next = Some(Cursor { key, passed });
            } else if Key::slot_in(key).is_some_and(|slot| self.scope.slots.contains(slot)) {
                let passed = from.passed.filter(|_| key == from.key);
                outcome = self.add_row((key, stored), passed, &mut history, &mut page);
            }
            passed_bytes += key.len() + stored.len();
            match page.next.is_some() || outcome.is_err() {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        };
        self.visit_rows(&from.key, &mut visit)?;
        outcome.map(|()| page)
    }

    fn visit_rows(&self, start: &[u8], visit: &mut Visitor<'_>) -> Result<(), DiskError> {
        let end = self.scope.end.as_deref();
        let Some(keys) = &self.scope.keys else {
            return (self.store).scan(self.group, Space::Latest, start, end, visit);
        };
        let keys = keys.range::<[u8], _>((Bound::Included(start), Bound::Unbounded));
        for key in (keys.map(Key::as_bytes)).take_while(|key| end.is_none_or(|end| *key < end)) {
            if let Some(stored) = self.store.get(self.group, Space::Latest, key)?
                && visit(key, &stored).is_break()
            {
                break;
            }
        }
        Ok(())
    }

    /// Follows one row's versions back. Their stamps need not be in order, since a spill's is its start.
    fn add_row(
        &self,
        (key, latest): (&[u8], &[u8]),
        mut passed: Option<Timestamp>,
        history: &mut ReadAhead<'_>,
        page: &mut Page,
    ) -> Result<(), DiskError> {
        let mut replaced_at = |stamp| history.replaced_at(key, stamp);
        let mut next = match passed {
            Some(stamp) => replaced_at(stamp)?,
            None if self.is_kept(versions::split(latest)?.0) => None,
            None => Some(Version::decode(Bytes::copy_from_slice(latest))?),
        };
        while let Some(version) = next.filter(|it| !self.is_kept(it.committed)) {
            if page.bytes >= self.max_bytes {
                let key = key.to_vec();
                page.next = Some(Cursor { key, passed });
                break;
            }
            let stamp = version.committed;
            next = replaced_at(stamp)?;
            if next.as_ref().is_some_and(|it| it.committed == stamp) {
                base::rare!("shard: a rollback spares a sequence");
                break;
            }
            passed = Some(stamp);
            let committed = self.commit_of(stamp);
            if (self.scope.through).is_some_and(|last| committed.is_none_or(|at| at > last)) {
                continue;
            }
            let rows = next.iter().chain([&version]).flat_map(|it| &it.row);
            page.bytes += size_of::<Late>() + key.len() + rows.map(Bytes::len).sum::<usize>();
            page.versions.push(Late {
                key: versions::key(key)?,
                version,
                committed,
                replaced: next.clone(),
            });
        }
        Ok(())
    }

    fn commit_of(&self, stamp: Timestamp) -> Option<Timestamp> {
        match base::planted!("roll-a-spill-back-by-its-start") {
            true => Some(stamp),
            false => {
                (!self.spills.is_open(base::TxnId(stamp))).then(|| self.spills.commit_of(stamp))
            }
        }
    }

    fn is_kept(&self, stamp: Timestamp) -> bool {
        self.commit_of(stamp)
            .is_some_and(|at| at <= self.scope.after)
    }
}
