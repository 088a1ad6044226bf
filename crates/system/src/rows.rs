//! A relation's rows, which can be looked up by any column.

use std::cell::OnceCell;

use base::HashMap;
use value::Value;

use crate::Row;

/// The positions of the rows that have each value in one column.
type Lookup = HashMap<Value, Vec<usize>>;

pub struct Rows {
    rows: Vec<Row>,
    /// For each column, made when it is first asked for.
    lookups: Vec<OnceCell<Lookup>>,
}

impl From<Vec<Row>> for Rows {
    fn from(rows: Vec<Row>) -> Self {
        let lookups = vec![OnceCell::new(); rows.first().map_or(0, Vec::len)];
        Self { rows, lookups }
    }
}

impl Rows {
    pub fn all(&self) -> &[Row] {
        &self.rows
    }

    /// The positions of those that have `value` in `column`, in order. This is what keeps a query
    /// with a subquery for each table from taking quadratic time.
    pub fn having(&self, column: usize, value: &Value) -> &[usize] {
        let Some(lookup) = self.lookups.get(column) else {
            return &[];
        };
        let lookup = lookup.get_or_init(|| {
            let mut lookup = Lookup::default();
            for (position, row) in self.rows.iter().enumerate() {
                let positions = lookup.entry(row[column].clone()).or_default();
                positions.push(position);
            }
            lookup
        });
        lookup.get(value).map_or(&[], Vec::as_slice)
    }
}
