//! A relation's rows, which can be looked up by any column.

use std::cell::OnceCell;

use base::HashMap;
use types::Value;

use crate::Row;

const EFFORT_FOR_AN_ENTRY: usize = 64;

/// The positions of the rows that have each value in one column.
type Lookup = HashMap<Value, Vec<usize>>;

pub struct Rows {
    rows: Vec<Row>,
    size_bytes: usize,
    /// For each column, made when it is first asked for.
    lookups: Vec<OnceCell<Lookup>>,
}

impl From<Vec<Row>> for Rows {
    fn from(rows: Vec<Row>) -> Self {
        let lookups = vec![OnceCell::new(); rows.first().map_or(0, Vec::len)];
        let size_bytes = rows.iter().map(|it| types::row::held_bytes(it)).sum();
        Self {
            rows,
            size_bytes,
            lookups,
        }
    }
}

impl Rows {
    pub(crate) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn all(&self) -> &[Row] {
        &self.rows
    }

    /// The positions of those that have `value` in `column`, in order. This is what keeps a query
    /// with a subquery for each table from taking quadratic time.
    pub fn having(&self, column: usize, value: &Value) -> &[usize] {
        let Some(lookup) = self.lookups.get(column) else {
            return &[];
        };
        let lookup = lookup.get().unwrap_or_else(|| {
            // This may pause, and another session may then fill the cell first.
            let mut made = Lookup::default();
            for (position, row) in self.rows.iter().enumerate() {
                base::effort::progress(EFFORT_FOR_AN_ENTRY);
                made.entry(row[column].clone()).or_default().push(position);
            }
            lookup.get_or_init(|| made)
        });
        lookup.get(value).map_or(&[], Vec::as_slice)
    }
}
