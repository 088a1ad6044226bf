//! The tables that have been dropped, as far as one data node knows.
//!
//! A transaction that drops a table inserts its *grave*: an ordinary row, and so committed with the
//! drop or not at all. Graves all lie in one slot, and a data node reads them when the catalog has
//! changed. A grave is deleted once every shard has taken over the work of [purging](super::purge).

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeMap;

use base::{Key, KeySpan, Slot, TableId, Timestamp, TxnId};
use bytes::Bytes;
use oracle::Stamp;
use value::{Expr, Output, Selected, Selection, Value, row};

use crate::Router;
use crate::protocol::{Caller, PackedSelection, PageEnd, Scan};

pub const SLOT: Slot = Slot(0);

/// The key and the row that say that `table` is dropped.
pub fn grave(table: TableId) -> (Key, Bytes) {
    let key = Key::new(TableId::GRAVES, &table.0.to_be_bytes(), SLOT);
    (key, row::encode(&[table.0.cast_signed().into()]))
}

/// Two snapshots, between which a table was dropped.
#[derive(Clone, Copy)]
pub struct Dropped {
    pub after: Timestamp,
    pub by: Timestamp,
}

#[derive(Default)]
pub struct Graves {
    dropped: RefCell<BTreeMap<TableId, Dropped>>,
    /// Every grave that this snapshot shows is known.
    known: Cell<Stamp>,
}

impl Graves {
    pub fn dropped(&self) -> Ref<'_, BTreeMap<TableId, Dropped>> {
        self.dropped.borrow()
    }

    pub fn known_through(&self) -> Timestamp {
        self.known.get().timestamp
    }

    /// Reads the graves if there may be new ones, or if some that are `cleared` everywhere may have
    /// gone. Returns whether there were new ones.
    pub async fn refresh(&self, router: &Router, now: Stamp, cleared: Timestamp) -> bool {
        let known = self.known.get();
        if now.timestamp < known.timestamp {
            return false;
        }
        if now.catalog == known.catalog && self.dropped().values().all(|it| it.by > cleared) {
            self.known.set(now);
            return false;
        }
        let mut found = Vec::new();
        let is_whole = read(router, now.timestamp, &mut found).await.is_some();
        let (mut dropped, mut has_news) = (self.dropped.borrow_mut(), false);
        for &table in &found {
            has_news |= !dropped.contains_key(&table);
            let (after, by) = (known.timestamp, now.timestamp);
            dropped.entry(table).or_insert(Dropped { after, by });
        }
        if is_whole {
            dropped.retain(|table, _| found.binary_search(table).is_ok());
            self.known.set(now);
        }
        has_news
    }
}

/// Lists the graves in order. `None` if it may have missed one.
async fn read(router: &Router, snapshot: Timestamp, found: &mut Vec<TableId>) -> Option<()> {
    let mut scan = every_grave(snapshot);
    loop {
        let page = router.call_at(SLOT, scan.clone()).await.ok()?;
        let Selected::Rows(rows) = page.selected else {
            return None;
        };
        found.extend(rows.iter().flatten().filter_map(|value| match value {
            Value::Integer(id) => Some(TableId(id.cast_unsigned())),
            _ => None,
        }));
        page.doubts.is_empty().then_some(())?;
        match page.end {
            PageEnd::FullBefore(start) => scan.span.start = start,
            _ => return Some(()),
        }
    }
}

fn every_grave(snapshot: Timestamp) -> Scan {
    let (filter, txn, progress) = (None, TxnId(snapshot), None);
    let output = Output::Rows {
        columns: vec![Expr::Column(0)],
        order: Vec::new(),
        limit: None,
    };
    Scan {
        caller: Caller {
            txn,
            snapshot,
            progress,
        },
        direction: base::Direction::Ascending,
        span: KeySpan::table(TableId::GRAVES),
        page_bytes: usize::MAX,
        selection: PackedSelection::new(
            &Selection {
                padding: value::Padding::default(),
                filter,
                output,
            },
            &[],
        )
        .expect("it is short"),
    }
}
