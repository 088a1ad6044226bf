//! Small parts of a transaction's state, which the modules above it work on.

use std::rc::Rc;

use base::TxnId;
use protocol::Search;
use tokio::sync::oneshot;

use crate::column_read_set::ColumnReadSet;
use crate::read_set::ReadSet;

/// What a transaction changed, which decides whether its commit starts an epoch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reach {
    Rows,
    Catalog,
}

/// What the requests of the write that is under way say of its statement.
#[derive(Default)]
pub(crate) struct Terms {
    pub minds_stale_rows: bool,
    /// Whether each change is made only once those before it have been.
    pub is_in_order: bool,
    pub never_waits: bool,
    /// While the halves of a shard that has split are asked how far such a write had got.
    pub only_reports: bool,
    pub search: Option<Box<Search>>,
}

/// What a transaction had read when its running statement began.
pub struct RetryPoint {
    pub(crate) read_set: ReadSet,
    pub(crate) by_column: ColumnReadSet,
    pub(crate) savepoints: usize,
}

/// A retry's claim on its predecessor's locks, which are released when every clone has been dropped.
#[derive(Clone)]
pub(crate) struct Inheritance {
    pub from: TxnId,
    pub(crate) _line: Rc<oneshot::Sender<()>>,
}

/// Held by each running statement and each open cursor, whose plan may have yet to read anything.
#[derive(Clone, Default)]
pub struct PlanInUse(Rc<()>);

impl PlanInUse {
    /// Whether anyone but its transaction holds it.
    pub(crate) fn is_shared(&self) -> bool {
        Rc::strong_count(&self.0) > 1
    }
}
