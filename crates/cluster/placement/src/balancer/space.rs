//! Keeps copies off the disks that are filling.
//!
//! A node gives copies away once it has less than a quarter of a reserve to spare, and takes one only
//! if that leaves it half a reserve. So nothing goes back and forth. A copy that is missing may use all
//! but the reserve itself.

use super::draft::{Draft, Fate, Piece, Seats};
use super::mend::{choose_leader, refill};
use crate::Room;

/// How much of a reserve a node must still have to spare.
#[derive(Clone, Copy)]
pub(super) struct Margin(f64);

impl Margin {
    pub const NONE: Self = Self(0.0);
    pub const USUAL: Self = Self(0.5);
}

impl Draft<'_> {
    /// Whether a node can take `bytes`, beside all that is planned for it.
    pub fn has_room(&self, node: usize, bytes: f64, Margin(margin): Margin) -> bool {
        let node = &self.nodes[node];
        node.headroom.is_none_or(|it| {
            let after = it.after((node.arriving_bytes + bytes) as u64);
            after.space.free_bytes as f64 >= after.reserve_bytes as f64 * (1.0 + margin)
        })
    }

    /// Whether a node has a copy of a piece that it can keep, or else room for one.
    pub fn can_hold(&self, node: usize, piece: &Piece, margin: Margin) -> bool {
        let is_filling = (self.nodes[node].headroom).is_some_and(|it| it.excess_bytes() > 0);
        piece.seats.contains(&node)
            || self.has_copy(node, piece) && !is_filling
            || self.has_room(node, piece.bytes, margin)
    }

    /// Whether `seats` have room for a child with this `part` of a piece. Its rows are written anew.
    pub fn can_inherit(&self, seats: &Seats, piece: &Piece, part: f64) -> bool {
        (seats.iter()).all(|&node| self.has_room(node, piece.bytes * part, Margin::USUAL))
    }

    pub fn has_copy(&self, node: usize, piece: &Piece) -> bool {
        piece.fate != Fate::Inherits && piece.shard.is_held_by(self.nodes[node].info.id)
    }
}

pub(super) fn relieve(draft: &mut Draft) {
    for node in Vec::from_iter(draft.available()) {
        let mut excess = (draft.nodes[node].headroom).map_or(0.0, |it| it.excess_bytes() as f64);
        let mut held = draft.nodes[node].held.clone();
        held.sort_by_key(|&piece| draft.pieces[piece].seats[0] == node);
        for piece in held {
            if excess > 0.0
                && let Some(seats) = without(draft, piece, node)
            {
                excess -= draft.pieces[piece].bytes;
                draft.seat(piece, seats);
            }
        }
    }
}

/// Another replica set for a piece that is moving onto a node so full that a snapshot waits there.
/// Such a move would never end, and nothing is relieved until all have.
pub(super) fn divert(draft: &Draft, piece: usize) -> Option<Seats> {
    let Piece {
        seats: before,
        fate,
        ..
    } = draft.pieces[piece];
    let is_exhausted = |&node: &usize| {
        let node = &draft.nodes[node];
        node.is_available() && node.headroom.is_some_and(|it| it.room() == Room::Exhausted)
    };
    let seat = before
        .iter()
        .position(is_exhausted)
        .filter(|_| fate == Fate::UnderWay)?;
    let seats = refill(draft, piece, before, seat, Margin::NONE)?;
    (draft.crowding(&seats) <= draft.crowding(&before)).then(|| choose_leader(draft, before, seats))
}

/// A replica set that is as safe as the piece's, and has another in the place of `node`.
fn without(draft: &Draft, piece: usize, node: usize) -> Option<Seats> {
    let Piece {
        seats: before,
        fate,
        ..
    } = draft.pieces[piece];
    let is_free = fate == Fate::Stays && before.iter().all(|&it| draft.nodes[it].is_available());
    let seat = before
        .iter()
        .position(|it| *it == node)
        .filter(|_| is_free)?;
    let seats = refill(draft, piece, before, seat, Margin::USUAL)?;
    (draft.crowding(&seats) <= draft.crowding(&before) && draft.has_time(piece, &seats))
        .then(|| choose_leader(draft, before, seats))
}
