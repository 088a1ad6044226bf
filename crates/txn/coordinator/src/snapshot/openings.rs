//! The moments at which a transaction's cursors were opened. [`crate::cursor`] keeps later commits from them.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use base::{Key, TableId, Timestamp};
use protocol::Reads;
use types::ColumnSet;

/// When a cursor was opened, in a transaction above READ COMMITTED.
pub struct Opening {
    pub(crate) timestamp: Cell<Timestamp>,
    /// False while opening and fetching are one step, which may read as a plain statement does.
    pub(crate) is_dated: Cell<bool>,
    /// Nothing after its first fetch.
    pub(crate) awaited: RefCell<Awaited>,
    /// Whether it reads only to find rows that it can lock without waiting.
    pub(crate) is_of_a_queue: bool,
}

/// What a cursor would rather read before the snapshot moves.
#[derive(Clone, Default)]
pub enum Awaited {
    #[default]
    Nothing,
    Keys(Rc<[Key]>, ColumnSet),
    Tables(Vec<TableId>),
    /// Whatever its routines read.
    Anything,
    /// Nothing, since it is a queue's.
    FreeRows,
}

/// Those of one transaction's cursors.
#[derive(Default)]
pub struct Openings(pub(crate) Vec<Weak<Opening>>);

impl Openings {
    /// The awaited keys, which must be unchanged for the snapshot to move on from `snapshot`.
    pub fn to_reads(&self, snapshot: Timestamp) -> impl Iterator<Item = Reads> {
        let open = self.0.iter().filter_map(Weak::upgrade);
        open.filter_map(move |opening| match &*opening.awaited.borrow() {
            Awaited::Keys(keys, columns) if opening.is_dated.get() => Some(Reads {
                snapshot: snapshot.max(opening.timestamp.get()),
                keys: keys.to_vec(),
                spans: Vec::new(),
                columns: *columns,
            }),
            _ => None,
        })
    }

    /// What the cursors from before `timestamp` await, if their keys are not known.
    pub fn awaited_before(&self, timestamp: Timestamp) -> impl Iterator<Item = Awaited> {
        let open = self.0.iter().filter_map(Weak::upgrade);
        let older = open.filter(move |it| it.is_before(timestamp));
        (older.map(|it| it.awaited.borrow().clone()))
            .filter(|it| matches!(it, Awaited::Tables(_) | Awaited::Anything))
    }
}
