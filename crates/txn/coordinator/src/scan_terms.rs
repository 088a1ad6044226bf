//! What a caller asks of a scan. [`crate::scan`] runs it.

use std::sync::Arc;

use base::{Direction, KeySpan, Slot};
use types::{Selection, Value};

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
