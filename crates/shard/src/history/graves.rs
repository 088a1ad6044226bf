//! The tables that have been dropped, whose rows are leftovers once the horizon has passed that.
//!
//! A transaction that drops a table inserts its *grave*: an ordinary row, and so committed with the
//! drop or not at all. Graves all lie in one slot, and a data node reads them when the catalog has
//! changed. What it learns is true for ever, so it need not be logged, nor agree with other nodes.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use base::{HashMap, Key, KeySpan, Slot, TableId, Timestamp, TxnId};
use bytes::Bytes;
use oracle::{CatalogEpoch, Stamp};
use value::{Expr, Output, Selected, Selection, Value, row};

use crate::Router;
use crate::protocol::{Caller, PageEnd, Scan};

const SLOT: Slot = Slot(0);

/// For each dropped table, a snapshot that no longer has it.
pub type Dropped = Arc<HashMap<TableId, Timestamp>>;

/// The key and the row that say that `table` is dropped.
pub fn grave(table: TableId) -> (Key, Bytes) {
    let key = Key::new(TableId::GRAVES, &table.0.to_be_bytes(), SLOT);
    (key, row::encode(&[table.0.cast_signed().into()]))
}

#[derive(Default)]
pub struct Graves {
    dropped: RefCell<Dropped>,
    /// All that were dug before this epoch began, or as it did, are known.
    known: Cell<CatalogEpoch>,
}

impl Graves {
    pub fn dropped(&self) -> Dropped {
        self.dropped.borrow().clone()
    }

    /// Reads the graves if there may be new ones, and says whether there were.
    pub async fn refresh(&self, router: &Router, now: Stamp) -> bool {
        let before = self.dropped.borrow().len();
        if self.known.get() != now.catalog && self.read(router, now.timestamp).await.is_some() {
            self.known.set(now.catalog);
        }
        self.dropped.borrow().len() > before
    }

    /// `None` if it may have missed one.
    async fn read(&self, router: &Router, snapshot: Timestamp) -> Option<()> {
        let mut scan = every_grave(snapshot);
        loop {
            let page = router.call_at(SLOT, scan.clone()).await.ok()?;
            let Selected::Rows(rows) = page.selected else {
                return None;
            };
            let mut dropped = self.dropped.borrow_mut();
            for value in rows.iter().flatten() {
                if let Value::Integer(id) = value {
                    let grave = Arc::make_mut(&mut dropped).entry(TableId(id.cast_unsigned()));
                    grave.or_insert(snapshot);
                }
            }
            page.doubts.is_empty().then_some(())?;
            match page.end {
                PageEnd::FullBefore(start) => scan.span.start = start,
                _ => return Some(()),
            }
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
        selection: Selection {
            padding: value::Padding::default(),
            filter,
            output,
        }
        .into(),
        parameters: Arc::default(),
    }
}
