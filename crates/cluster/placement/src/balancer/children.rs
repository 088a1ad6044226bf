//! Splits shards that are too large or too busy, and finds followers for the children of a wave.

use std::collections::BTreeSet;

use super::Usage;
use super::draft::{Draft, Fate, Seats};
use super::level::TOLERANCE;
use super::space::Margin;
use crate::MAX_SHARDS;
use crate::layout::{replica_set, ring};

/// Rows with one first column share a slot, so no split can part them. A shard whose slots would on
/// average hold less than this part of the limit is large for that reason, and is left alone.
const NARROWEST_LARGE_SHARD: f64 = 1.0 / 8.0;

/// Past these, shards grow larger instead of more numerous. Each costs its nodes heartbeats and thins
/// their batches, while all that its size costs is a longer copy. See journal/large-maps.md.
const MAX_LARGE_SHARDS_PER_NODE: usize = 64;
const MAX_LARGE_SHARDS: usize = MAX_SHARDS / 4 * 3;

/// Both halves stay where they are, so no node gains or loses.
pub(super) fn halve_the_large(draft: &mut Draft, usage: &[Usage], max_bytes: u64) {
    let total: f64 = usage.iter().map(|it| it.bytes).sum();
    let most = MAX_LARGE_SHARDS.min(MAX_LARGE_SHARDS_PER_NODE * draft.active);
    // Shards grow alike, so without the tolerance all could be just at the limit.
    let max_bytes = (max_bytes as f64).max(2.0 * (1.0 + TOLERANCE) * total / most as f64);
    for (place, usage) in usage.iter().enumerate() {
        let piece = draft.pieces[place];
        let is_wide = piece.width() * total > max_bytes * NARROWEST_LARGE_SHARD;
        if usage.bytes > max_bytes && is_wide {
            halve_if_free(draft, place);
        }
    }
}

/// One core serves a shard, so a busy node is given one to lead for each of its cores, busiest first.
/// A shard that is no wider than a core's share is busy for its hot rows, which no split would part.
pub(super) fn halve_the_busy(draft: &mut Draft, usage: &[Usage], requests_per_second: u32) {
    let rate = |place: &usize| usage[*place].requests_per_second;
    let mut busy =
        Vec::from_iter((0..usage.len()).filter(|it| rate(it) > requests_per_second.into()));
    busy.sort_by(|one, other| rate(other).total_cmp(&rate(one)));
    for place in busy {
        let piece = draft.pieces[place];
        let leader = &draft.nodes[piece.seats[0]];
        let led = (leader.held.iter()).filter(|&&it| draft.pieces[it].seats[0] == piece.seats[0]);
        let is_wide = piece.width() * (draft.leading * leader.threads) as f64 > 1.0 + TOLERANCE;
        if led.count() < leader.threads && is_wide {
            halve_if_free(draft, place);
        }
    }
}

fn halve_if_free(draft: &mut Draft, place: usize) {
    let piece = draft.pieces[place];
    let is_free = piece.fate == Fate::Stays
        && piece.seats.iter().all(|&it| draft.nodes[it].is_available())
        && draft.can_inherit(&piece.seats, &piece, 0.5)
        && draft.has_time(place, &piece.seats);
    if is_free && piece.slots.first < piece.slots.last && draft.pieces.len() < MAX_SHARDS {
        draft.cut(place, 0.5, piece.seats);
    }
}

/// Stands the leaders of `children` in a ring, as in a new cluster, so that they follow one another.
///
/// Nodes that are short of work are as a rule short of data, in the same measure. So when the
/// cluster doubles, this leaves nothing more to move.
pub(super) fn seat_in_a_ring(draft: &mut Draft, children: &[usize]) {
    let leaders: BTreeSet<_> = children
        .iter()
        .map(|&it| draft.pieces[it].seats[0])
        .collect();
    if leaders.len() < draft.copies {
        return;
    }
    let infos: Vec<_> = leaders.iter().map(|&it| draft.nodes[it].info).collect();
    let ring = ring(&infos);
    for &child in children {
        let before = draft.pieces[child].seats;
        let leader = ring
            .iter()
            .position(|it| draft.place_of(it.id) == before[0]);
        let chosen = replica_set(
            &ring,
            leader.expect("every leader is in the ring"),
            draft.copies,
        );
        let seats: Seats = chosen.iter().map(|it| draft.place_of(it.id)).collect();
        let fits =
            (seats.iter()).all(|&it| draft.can_hold(it, &draft.pieces[child], Margin::USUAL));
        if fits
            && draft.crowding(&seats) <= draft.crowding(&before)
            && draft.has_time(child, &seats)
        {
            draft.seat(child, seats);
        }
    }
}
