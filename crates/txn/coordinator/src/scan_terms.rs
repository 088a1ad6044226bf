//! What a caller asks of a scan. [`crate::scan`] runs it.

use std::sync::Arc;

use base::{Direction, KeySpan, Slot};
use types::{Expr, Output, Padding, Selection, Value};

pub struct Scan {
    pub span: KeySpan,
    /// The slot of every key in the span, if they have but one.
    pub slot: Option<Slot>,
    /// Which way through the span each shard goes.
    pub direction: Direction,
    pub selection: Arc<Selection>,
    pub parameters: Arc<[Value]>,
    pub order: Order,
    pub own_writes: OwnWrites,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    /// As the pages arrive.
    Any,
    /// That of the selection's rows, which must also be the order in which their keys are met.
    Sorted,
}

/// Whether a scan shows what its own transaction has written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OwnWrites {
    /// All so far, and perhaps what it writes while the scan goes on.
    Seen,
    Ignored,
}

impl Scan {
    /// Gives the values of `columns` for each row in `span` that passes `filter`, in any order. It
    /// asks every shard, and ignores its transaction's own writes.
    pub fn of_rows(
        span: KeySpan,
        columns: Vec<Expr>,
        padding: Padding,
        filter: Option<Expr>,
    ) -> Self {
        let output = Output::Rows {
            columns,
            order: Vec::new(),
            limit: None,
        };
        Self {
            span,
            slot: None,
            direction: Direction::Ascending,
            selection: Arc::new(Selection {
                padding,
                filter,
                ..Selection::of(output)
            }),
            parameters: Arc::default(),
            order: Order::Any,
            own_writes: OwnWrites::Ignored,
        }
    }

    /// The same for the columns at these places of every row, in a table that has never gained a column.
    pub fn of_columns(span: KeySpan, places: impl IntoIterator<Item = usize>) -> Self {
        let columns = places.into_iter().map(Expr::Column).collect();
        Self::of_rows(span, columns, Padding::default(), None)
    }
}
