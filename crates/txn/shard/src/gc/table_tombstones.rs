//! The tables that have been dropped, as far as one data node knows.
//!
//! A transaction that drops a table inserts its *table tombstone*: an ordinary row, and so committed
//! with the drop or not at all. Table tombstones all lie in one slot, and a data node reads them when
//! the catalog has changed. A table tombstone is deleted once every shard has taken over the work of
//! [purging](super::purge).
//!
//! After `recover --keep-later`, a shard may have lost a drop whose table tombstone another has kept, and
//! the table is then in use again. So a table tombstone from before such a recovery is *void*. Any other
//! recovery keeps a drop whole, or discards it whole. One that bears no time is void after every recovery,
//! which shows as a leap of the epoch. The command writes it anew if the catalog shows that the drop stands.

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeMap;

use base::{KeySpan, TableId, Timestamp, TxnId};
use oracle::{CatalogEpoch, Stamp};
use placement::Bulletin;
use protocol::Router;
use protocol::gc::TABLE_TOMBSTONE_SLOT;
use protocol::{Caller, PackedSelection, PageEnd, Scan};
use types::{Expr, Output, Selected, Selection, Value};

/// Two snapshots, between which a table was dropped.
#[derive(Clone, Copy)]
pub struct Dropped {
    pub after: Timestamp,
    pub by: Timestamp,
    origin: Origin,
}

/// The epoch in which the drop's transaction began, and its start, or zero.
type Origin = (CatalogEpoch, Timestamp);

#[derive(Default)]
pub struct TableTombstones {
    dropped: RefCell<BTreeMap<TableId, Dropped>>,
    /// Every table tombstone that this snapshot shows is known.
    known: Cell<Stamp>,
    /// The latest that this node has heard of, whether or not it could then read the table tombstones.
    epoch: Cell<CatalogEpoch>,
}

impl TableTombstones {
    pub fn dropped(&self) -> Ref<'_, BTreeMap<TableId, Dropped>> {
        self.dropped.borrow()
    }

    /// Whether the table may be in use after all. Its rows stay, and its table tombstone goes like any
    /// other.
    pub fn is_void(&self, dropped: &Dropped, bulletin: &Bulletin) -> bool {
        let (epoch, start) = dropped.origin;
        let is_whole = || {
            (bulletin.incarnation())
                .is_some_and(|it| !it.generation.is_fenced() && start > it.written_off)
        };
        self.epoch.get().has_leapt_since(epoch)
            && (!is_whole() || base::planted!("void-every-table-tombstone"))
            && !base::planted!("heed-a-void-table-tombstone")
    }

    /// The drop of `table`, unless none is known or it is void.
    pub fn standing_drop(&self, table: TableId, bulletin: &Bulletin) -> Option<Dropped> {
        let dropped = self.dropped().get(&table).copied();
        dropped.filter(|it| !self.is_void(it, bulletin))
    }

    pub fn known_through(&self) -> Timestamp {
        self.known.get().timestamp
    }

    /// Reads the table tombstones if there may be new ones, or if some that are `cleared` everywhere
    /// may have gone. Returns whether there were new ones.
    pub async fn refresh(&self, router: &Router, now: Stamp, cleared: Timestamp) -> bool {
        self.epoch.update(|epoch| epoch.max(now.catalog));
        let known = self.known.get();
        if now.timestamp < known.timestamp {
            return false;
        }
        if now.catalog == known.catalog && self.dropped().values().all(|it| it.by > cleared) {
            self.known.set(now);
            return false;
        }
        let mut found = BTreeMap::new();
        let is_whole = read(router, now.timestamp, &mut found).await.is_some();
        let (mut dropped, mut has_news) = (self.dropped.borrow_mut(), false);
        for (&table, &origin) in &found {
            if dropped.get(&table).is_none_or(|it| it.origin != origin) {
                let (after, by) = (known.timestamp, now.timestamp);
                dropped.insert(table, Dropped { after, by, origin });
                has_news = true;
            }
        }
        if is_whole {
            dropped.retain(|table, _| found.contains_key(table));
            self.known.set(now);
        }
        has_news
    }
}

/// Lists the table tombstones. `None` if it may have missed one.
async fn read(
    router: &Router,
    snapshot: Timestamp,
    found: &mut BTreeMap<TableId, Origin>,
) -> Option<()> {
    let mut scan = every_table_tombstone(snapshot);
    loop {
        let page = router
            .call_at(TABLE_TOMBSTONE_SLOT, scan.clone())
            .await
            .ok()?;
        let Selected::Rows(rows) = page.selected else {
            return None;
        };
        found.extend(rows.iter().filter_map(|row| match row[..] {
            [
                Value::Integer(id),
                Value::Integer(epoch),
                Value::Integer(start),
            ] => Some((
                TableId(id.cast_unsigned()),
                (
                    CatalogEpoch(epoch.cast_unsigned()),
                    Timestamp(start.cast_unsigned()),
                ),
            )),
            _ => None,
        }));
        page.in_doubt.is_empty().then_some(())?;
        match page.end {
            PageEnd::FullBefore(start) => scan.span.start = start,
            _ => return Some(()),
        }
    }
}

fn every_table_tombstone(snapshot: Timestamp) -> Scan {
    let (filter, txn, progress) = (None, TxnId(snapshot), None);
    let output = Output::Rows {
        columns: vec![Expr::Column(0), Expr::Column(1), Expr::Column(2)],
        order: Vec::new(),
        limit: None,
    };
    Scan {
        pieces: None,
        caller: Caller {
            txn,
            snapshot,
            progress,
        },
        direction: base::Direction::Ascending,
        span: KeySpan::table(TableId::TABLE_TOMBSTONES),
        page_bytes: usize::MAX,
        selection: PackedSelection::new(
            &Selection {
                joins: Vec::new(),
                packing: None,
                padding: types::Padding::new(3, vec![Value::Integer(0)]),
                filter,
                output,
            },
            &[],
        )
        .expect("it is short"),
    }
}
