//! Whether what a transaction has read of a table is the same now that a new column has rewritten it.
//!
//! A shard tells whether a row has changed by its versions, and in new storage every row is new. So
//! these reads are made twice more, in the old storage at the snapshot and in the new at the present.

use std::collections::BTreeSet;
use std::sync::Arc;

use base::{Key, KeySpan, Slot, TableId};
use bytes::Bytes;
use catalog::{Index, Table};
use coordinator::{Copies, Order, OwnWrites, Reader, Scan, Transaction};
use types::{ColumnSet, Direction, Expr, Output, Padding, Selected, Selection, row};

use crate::Failure;

/// A transaction that has read more than this of one table or index is taken to have a conflict.
const MAX_BYTES: usize = 1 << 20;
/// What a request counts for besides its rows.
const REQUEST_BYTES: usize = 4 << 10;
const KEYS_IN_A_REQUEST: usize = 16;

/// Some columns of the rows of one table or index.
struct Excerpt {
    keys: Vec<Key>,
    spans: Vec<(Option<Slot>, KeySpan)>,
    columns: Vec<usize>,
}

/// Each of `tables` is given as `txn` has it, and as `later` has. `None` if some read differs.
pub(super) async fn compare<'a>(
    tables: impl Iterator<Item = [&'a Table; 2]>,
    txn: &Transaction,
    later: &Transaction,
) -> Result<Option<Copies>, Failure> {
    let mut copies = Copies::new();
    for [old, new] in tables.filter(|[old, new]| old.id != new.id) {
        let columns = |read: ColumnSet| {
            let visible = old.visible_columns().map(|(at, _)| at);
            let read = visible.filter(|at| read.contains(*at));
            read.chain(old.key.iter().copied()).collect()
        };
        let stores = [old, new].map(|it| (it.id, &it.padding));
        if !is_read_alike(stores, columns, [txn, later]).await? {
            return Ok(None);
        }
        copies.insert(old.id, new.id);
        for index in &old.indexes {
            let Some(copy) = new.index(index.oid).filter(|it| it.is_readable()) else {
                continue;
            };
            let (padding, width) = (Padding::default(), entry_width(old, index));
            let stores = [index, copy].map(|it| (it.id, &padding));
            if !is_read_alike(stores, |_| (0..width).collect(), [txn, later]).await? {
                return Ok(None);
            }
            copies.insert(index.id, copy.id);
        }
    }
    Ok(Some(copies))
}

fn entry_width(table: &Table, index: &Index) -> usize {
    table.key.len()
        + if index.is_inverted() {
            1
        } else {
            index.keys.len()
        }
}

/// `columns` gives those to compare, for those that were read.
async fn is_read_alike(
    [old, new]: [(TableId, &Padding); 2],
    columns: impl Fn(ColumnSet) -> BTreeSet<usize>,
    [txn, later]: [&Transaction; 2],
) -> Result<bool, Failure> {
    for reads in txn.reads() {
        let mut excerpt = Excerpt {
            keys: (reads.keys.into_iter().filter(|it| it.table() == old.0)).collect(),
            spans: Vec::new(),
            columns: columns(reads.columns).into_iter().collect(),
        };
        for (slots, span) in reads.spans {
            let span = ((slots.first == slots.last).then_some(slots.first), span);
            if span.1.table_id() == old.0 && !excerpt.spans.contains(&span) {
                excerpt.spans.push(span);
            }
        }
        let then = excerpt.read(old, &txn.reader().detached()).await?;
        if then.is_none() || then != excerpt.read(new, &later.reader()).await? {
            return Ok(false);
        }
    }
    Ok(true)
}

impl Excerpt {
    /// Its rows in that storage, sorted. `None` if they are too many.
    async fn read(
        &self,
        (store, padding): (TableId, &Padding),
        reader: &Reader,
    ) -> Result<Option<Vec<Bytes>>, Failure> {
        let batches = self.keys.chunks(KEYS_IN_A_REQUEST);
        let (mut rows, mut bytes) = (
            Vec::new(),
            REQUEST_BYTES * (batches.len() + self.spans.len()),
        );
        if bytes > MAX_BYTES {
            return Ok(None);
        }
        let mut try_keep = |row: Bytes| {
            bytes += size_of::<Bytes>() + row.len();
            rows.push(row);
            bytes <= MAX_BYTES
        };
        for batch in batches {
            let keys = Vec::from_iter(batch.iter().map(|it| it.in_table(store)));
            for stored in reader.get(&keys).await?.iter().flatten() {
                let values = row::decode(&padding.fill(stored)?)?;
                let values = Vec::from_iter(self.columns.iter().map(|at| values[*at].clone()));
                if !try_keep(row::encode(&values)) {
                    return Ok(None);
                }
            }
        }
        for (slot, span) in &self.spans {
            let mut pages = reader.scan(self.scan(*slot, span.in_table(store), padding));
            while let Some(page) = pages.next().await? {
                if !matches!(page, Selected::Rows(page) if page.iter().all(|it| try_keep(row::encode(it))))
                {
                    return Ok(None);
                }
            }
        }
        rows.sort_unstable();
        Ok(Some(rows))
    }

    fn scan(&self, slot: Option<Slot>, span: KeySpan, padding: &Padding) -> Scan {
        Scan {
            span,
            slot,
            selection: Arc::new(Selection {
                joins: Vec::new(),
                packing: None,
                padding: padding.clone(),
                filter: None,
                output: Output::Rows {
                    columns: self.columns.iter().copied().map(Expr::Column).collect(),
                    order: Vec::new(),
                    limit: None,
                },
            }),
            parameters: Arc::default(),
            order: Order::Any,
            direction: Direction::Ascending,
            own_writes: OwnWrites::Ignored,
        }
    }
}
