//! Gives the labels in a cursor's rows the names that they have by the time of the fetch.
//!
//! A value holds its label's name beside its rank, and a cursor may have read it before a rename. The old name
//! may by now be another label's.

use std::rc::Rc;

use catalog::Catalog;
use types::time::Style;
use types::{SqlError, Value};

use crate::execute::LateRows;
use crate::{Audience, ResultColumn, RowSink};

/// Passes all on to `sink`, with the labels' names that `catalog` has.
pub(super) struct Relabelled<'a, K> {
    pub sink: &'a mut K,
    pub columns: &'a [ResultColumn],
    /// `None` if no column can hold a label.
    pub catalog: Option<Rc<Catalog>>,
}

impl<K: RowSink> RowSink for Relabelled<'_, K> {
    fn columns(&mut self, columns: &[ResultColumn]) {
        self.sink.columns(columns);
    }

    fn rows(&mut self, mut rows: Vec<Vec<Value>>) -> impl Future<Output = Result<(), SqlError>> {
        if let Some(catalog) = &self.catalog {
            for (value, column) in rows
                .iter_mut()
                .flat_map(|it| it.iter_mut().zip(self.columns))
            {
                if let Some(renamed) = catalog.relabel(value, column.ty) {
                    *value = renamed;
                }
            }
        }
        self.sink.rows(rows)
    }

    fn restyle(&mut self, style: Rc<Style>) {
        self.sink.restyle(style);
    }

    fn define_by(&mut self, catalog: &Rc<Catalog>) {
        self.sink.define_by(catalog);
    }

    fn audience(&self) -> Audience {
        self.sink.audience()
    }

    fn notice(&mut self, message: String) {
        self.sink.notice(message);
    }

    fn rows_later(&mut self, rows: LateRows) -> Result<(), SqlError> {
        self.sink.rows_later(rows)
    }

    fn withhold(&mut self) {
        self.sink.withhold();
    }

    fn warning(&mut self, warning: &SqlError) {
        self.sink.warning(warning);
    }
}
