//! Tells a cursor that locks rows which of them its own transaction has changed since it was opened,
//! and a statement that writes or locks which rows its routines have changed since it began.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use base::{HashMap, Key, TableId};
use coordinator::Written;
use planner::Changes;
use resources::Share;
use types::SqlError;

use super::Context;
use super::write::Shift;

/// Orders a session's savepoints, and the portals and changes that come among them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SavepointNumber(pub(crate) u64);

/// What has been changed in the tables that one cursor locks, or that one statement writes or locks.
pub struct Watch {
    tables: Vec<TableId>,
    /// Each key with the last savepoint that had been set when its row first changed.
    changed: RefCell<HashMap<Key, SavepointNumber>>,
    bytes: Cell<usize>,
    share: RefCell<Share>,
}

/// The watches of a session's open cursors and running statements. Most sessions have none.
#[derive(Default)]
pub struct Watches {
    all: Vec<Weak<Watch>>,
    /// Those of its running statements, which the statements of their routines must not see.
    shifts: Vec<Weak<Shift>>,
    /// The last savepoint that was set before the running statement.
    pub last_savepoint: SavepointNumber,
}

impl Watch {
    pub fn has_seen(&self, key: &Key) -> bool {
        self.changed.borrow().contains_key(key)
    }
}

impl Context<'_> {
    /// Whether this is a cursor that locks, and another statement has changed the row at `key` since it was opened.
    pub(super) fn has_changed_since_opening(&self, key: &Key) -> bool {
        (self.run.kept.watch.as_ref()).is_some_and(|it| it.has_seen(key))
            && !self.has_overwritten(key)
    }
}

impl Watches {
    /// Starts a watch, which ends when it is dropped.
    pub fn start(&mut self, tables: Vec<TableId>) -> Rc<Watch> {
        let watch = Rc::new(Watch {
            tables,
            changed: RefCell::default(),
            bytes: Cell::default(),
            share: RefCell::default(),
        });
        self.all.retain(|it| it.strong_count() > 0);
        self.all.push(Rc::downgrade(&watch));
        watch
    }

    pub(super) fn note_shift(&mut self, shift: &Rc<Shift>) {
        self.shifts.retain(|it| it.strong_count() > 0);
        self.shifts.push(Rc::downgrade(shift));
    }

    pub(super) fn shifts(&self) -> impl Iterator<Item = Rc<Shift>> {
        self.shifts.iter().filter_map(Weak::upgrade)
    }

    /// The keys of `changes`, or none if nobody is watching.
    pub fn keys_among(&self, changes: &Changes) -> Vec<Key> {
        match self.live().next() {
            Some(_) => changes.iter().map(|(key, _)| key.clone()).collect(),
            None => Vec::new(),
        }
    }

    /// Notes those of `keys` whose rows were changed, or fails with 53200 if they are too many.
    pub fn note_changes(
        &self,
        cx: &Context<'_>,
        keys: Vec<Key>,
        written: &[Written],
    ) -> Result<(), SqlError> {
        for watch in self.live().filter(|it| !cx.owns(it)) {
            let changed = (keys.iter().zip(written)).filter(|(_, it)| it.has_changed_row());
            for (key, _) in changed {
                if watch.tables.contains(&key.table()) && !watch.has_seen(key) {
                    (watch.changed.borrow_mut()).insert(key.clone(), self.last_savepoint);
                    let size = size_of::<(Key, SavepointNumber)>() + key.as_bytes().len();
                    watch.bytes.update(|bytes| bytes + size);
                }
            }
            cx.hold(&mut watch.share.borrow_mut(), watch.bytes.get())?;
        }
        Ok(())
    }

    /// Forgets the changes that a rollback to `savepoint` undoes.
    pub fn go_back_to(&self, savepoint: SavepointNumber) {
        for watch in self.live() {
            (watch.changed.borrow_mut()).retain(|_, under| *under < savepoint);
        }
    }

    /// For the end of the transaction, which closes its cursors.
    pub fn clear(&mut self) {
        self.all.clear();
    }

    fn live(&self) -> impl Iterator<Item = Rc<Watch>> {
        self.all.iter().filter_map(Weak::upgrade)
    }
}
