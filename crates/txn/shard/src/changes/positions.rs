//! Where a shard's readers are expected to go on from, so that it knows what to keep for them.
//!
//! Readers have no names. Each answer leaves a position, which the answer to the next request replaces.
//! That of a reader which has gone expires. Positions are only hints: a wrong one costs a walk, or some disk.

use std::cell::RefCell;

use base::Instant;
use protocol::changes::Cursor;

/// Beyond this many, the position that would expire first is forgotten.
const MAX_POSITIONS: usize = 128;

#[derive(Default)]
pub struct Positions(RefCell<Vec<Position>>);

struct Position {
    cursor: Cursor,
    expires: Instant,
}

impl Positions {
    /// Notes that a reader which asked `from` one place has been answered as far as `next`.
    pub fn advance(&self, from: &Cursor, next: &Cursor, expires: Instant) {
        let mut positions = self.0.borrow_mut();
        let first_to_expire = || (0..positions.len()).min_by_key(|at| positions[*at].expires);
        let replaced = (positions.iter().position(|it| it.cursor == *from))
            .or_else(|| first_to_expire().filter(|_| positions.len() >= MAX_POSITIONS));
        if let Some(place) = replaced {
            positions.swap_remove(place);
        }
        let cursor = next.clone();
        positions.push(Position { cursor, expires });
    }

    pub fn expire(&self, now: Instant) {
        self.0.borrow_mut().retain(|it| it.expires > now);
    }

    /// The least of those that `is_wanted` picks.
    pub fn earliest(&self, is_wanted: impl Fn(&Cursor) -> bool) -> Option<Cursor> {
        let positions = self.0.borrow();
        let cursors = positions.iter().map(|it| &it.cursor);
        cursors.filter(|it| is_wanted(it)).min().cloned()
    }
}
