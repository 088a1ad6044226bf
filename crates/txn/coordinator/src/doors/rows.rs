//! Bounds how many of a commit queue's write sets wait at a shard for one row, as they are run in order.
//!
//! A row that is not merely added to serves one writer at a time, so a few waiters keep it as busy as thousands would.
//! The rest wait here, where they hold no other row and do not time out. Each waits only behind others that are
//! asking for a row which it needs too, as it would have at the shard.

use std::rc::{Rc, Weak};

use base::{HashMap, Key, SharedCell};
use protocol::Change;

use super::Door;
use crate::write_set::{is_addition, is_row_lock, takes_a_turn};

/// Enough that the next has arrived at the shard by the time that the row is free.
const MAX_WAITERS: usize = 4;

/// A row has a door for as long as anyone is in it, or waits for it.
#[derive(Default)]
pub(crate) struct RowDoors(SharedCell<HashMap<Key, Weak<Door>>>);

/// The row that a round must have to itself, or the first of several. Additions share their turns at a
/// row, and the more of them are queued at its shard, the fewer turns they take.
pub(crate) fn exclusive_row(round: &[(Key, Change)]) -> Option<&Key> {
    let is_exclusive = |change: &Change| match change {
        Change::InsertOrFind(..) | Change::Put(_) => true,
        _ => is_row_lock(change) || takes_a_turn(change) && !is_addition(change),
    };
    round.iter().find(|it| is_exclusive(&it.1)).map(|it| &it.0)
}

impl RowDoors {
    pub fn of(&self, row: &Key) -> Rc<Door> {
        let doors = &mut *self.0.borrow_mut();
        if let Some(door) = doors.get(row).and_then(Weak::upgrade) {
            return door;
        }
        if doors.len() == doors.capacity() {
            doors.retain(|_, door| door.strong_count() > 0);
            doors.reserve(doors.len());
        }
        let door = Door::new(MAX_WAITERS);
        doors.insert(row.clone(), Rc::downgrade(&door));
        door
    }

    /// Of the rows that `rounds` must have to themselves, the one whose door is full and has most waiting.
    pub fn busiest(&self, rounds: &[Vec<(Key, Change)>]) -> Option<Key> {
        let doors = self.0.borrow();
        let waiting_for = |row| {
            let door = doors.get(row)?.upgrade().filter(|it| it.is_full())?;
            let count = door.waiting.borrow().len();
            Some((count, row))
        };
        let rows = rounds.iter().filter_map(|it| exclusive_row(it));
        let busiest = rows.filter_map(waiting_for).max();
        busiest.map(|(_, row)| row.clone())
    }
}
