//! Moves copies off the nodes that are lost or draining, and away from each other. It also puts each replica
//! set in the order of the regions.

use std::cmp::Reverse;

use super::draft::{Draft, Fate, Measure, Piece, Seats};
use super::space::{Margin, divert};
use crate::Standing;
use crate::layout::{Crowding, least_crowding};

/// A node is as good a choice as one with this much less data, for each new neighbour that it spares.
const STRANGER: f64 = 0.1;

/// Plans as much as the nodes have time for. True if there was nothing that could be mended.
pub(super) fn mend(draft: &mut Draft) -> bool {
    let nodes: Vec<_> = draft.available().map(|it| draft.nodes[it].info).collect();
    let attainable = least_crowding(&nodes, draft.copies);
    let mut pieces: Vec<_> = (0..draft.pieces.len()).collect();
    pieces.retain(|&piece| draft.pieces[piece].fate != Fate::Stalled);
    pieces.sort_by_cached_key(|&piece| {
        let seats = draft.pieces[piece].seats;
        Reverse(seats.iter().map(|&it| urgency(draft, it)).sum::<usize>())
    });
    let mut is_sound = true;
    for piece in pieces {
        let seats = vacate(draft, piece)
            .or_else(|| divert(draft, piece))
            .or_else(|| spread(draft, piece, attainable))
            .or_else(|| reorder(draft, piece));
        let Some(seats) = seats else {
            continue;
        };
        is_sound = false;
        if draft.has_time(piece, &seats) {
            draft.seat(piece, seats);
        }
    }
    is_sound
}

/// How badly a node's copies need replacing. One that is gone outweighs any number still running.
fn urgency(draft: &Draft, node: usize) -> usize {
    match (draft.nodes[node].is_active(), draft.nodes[node].is_up) {
        (true, _) => 0,
        (false, true) => 1,
        (false, false) => draft.copies + 1,
    }
}

/// The piece's replica set without the nodes that are not active, as far as there are others.
fn vacate(draft: &Draft, piece: usize) -> Option<Seats> {
    let before = draft.pieces[piece].seats;
    let mut order: Vec<_> = (0..draft.copies).collect();
    order.retain(|&seat| !draft.nodes[before[seat]].is_active());
    order.sort_by_key(|&seat| Reverse(urgency(draft, before[seat])));
    let mut seats = before;
    for seat in order {
        let refilled = refill(draft, piece, seats, seat, Margin::NONE);
        let (leaver, shard) = (&draft.nodes[seats[seat]], draft.pieces[piece].shard);
        // A copy is made again in haste only once its node has been given up.
        let can_await = |heir: usize| {
            leaver.is_up
                || leaver.info.standing == Standing::Draining
                || shard.is_held_by(draft.nodes[heir].info.id)
        };
        seats = refilled
            .filter(|it| !better_heirs_down(draft, *it, seat).any(can_await))
            .unwrap_or(seats);
    }
    (seats != before).then(|| choose_leader(draft, before, seats))
}

/// The nodes on which `seat` would be further from the rest, of those that are down and not yet given up.
fn better_heirs_down(draft: &Draft, seats: Seats, seat: usize) -> impl Iterator<Item = usize> {
    let is_down = |node: &usize| draft.nodes[*node].is_active() && !draft.nodes[*node].is_up;
    (0..draft.nodes.len()).filter(is_down).filter(move |&node| {
        let mut other = seats;
        other[seat] = node;
        !seats.contains(&node) && draft.crowding(&other) < draft.crowding(&seats)
    })
}

/// The piece's replica set with one copy further from the rest, if there is such a replica set.
fn spread(draft: &Draft, piece: usize, attainable: Crowding) -> Option<Seats> {
    let before = draft.pieces[piece].seats;
    let crowding = draft.crowding(&before);
    let is_whole = before.iter().all(|&node| draft.nodes[node].is_available());
    if crowding <= attainable || !is_whole || draft.pieces[piece].fate != Fate::Stays {
        return None;
    }
    let replica_sets =
        (1..draft.copies).filter_map(|seat| refill(draft, piece, before, seat, Margin::USUAL));
    let best = replica_sets.min_by_key(|seats| draft.crowding(seats))?;
    (draft.crowding(&best) < crowding).then_some(best)
}

/// The piece's replica set in the order of the regions, if it is not in that order.
fn reorder(draft: &Draft, piece: usize) -> Option<Seats> {
    let Piece {
        seats: before,
        fate,
        ..
    } = draft.pieces[piece];
    let seats = draft.by_region(before);
    (seats != before && fate == Fate::Stays).then(|| choose_leader(draft, before, seats))
}

/// Gives one seat to another node that has room: one apart from the rest, with time, little data and old neighbours.
pub(super) fn refill(
    draft: &Draft,
    piece: usize,
    seats: Seats,
    seat: usize,
    margin: Margin,
) -> Option<Seats> {
    let with = |node| {
        let mut seats = seats;
        seats[seat] = node;
        seats
    };
    let shard = draft.pieces[piece].shard;
    let rank = |&node: &usize| {
        let has_a_copy = shard.is_held_by(draft.nodes[node].info.id);
        let is_busy = !draft.has_time(piece, &[node]);
        (draft.crowding(&with(node)), !has_a_copy, is_busy)
    };
    let cost = |node| {
        draft.level(node, Measure::Data) + STRANGER * draft.strangers(node, &with(node)) as f64
    };
    let is_fit = |&node: &usize| {
        let info = |node: usize| draft.nodes[node].info;
        !seats.contains(&node)
            && draft.can_hold(node, &draft.pieces[piece], margin)
            && draft.regions.allow_swap(
                seats.iter().map(|it| info(*it)),
                info(seats[seat]),
                info(node),
            )
    };
    let candidates = || draft.available().filter(is_fit);
    let best = candidates().map(|node| rank(&node)).min()?;
    let finalists = candidates().filter(|node| rank(node) == best);
    let costs = finalists.map(|node| (cost(node), node));
    let (_, node) = costs.min_by(|a, b| a.0.total_cmp(&b.0))?;
    Some(with(node))
}

/// If the leader has left, puts first the running member with the least work, in the best region.
pub(super) fn choose_leader(draft: &Draft, before: Seats, mut seats: Seats) -> Seats {
    if seats[0] != before[0] {
        let work = |seat: &usize| draft.level(seats[*seat], Measure::Work);
        let fit = (0..draft.copies).filter(|&seat| draft.nodes[seats[seat]].is_available());
        let rank = |seat: &usize| draft.nodes[seats[*seat]].region_rank;
        let idlest = fit.min_by(|a, b| rank(a).cmp(&rank(b)).then(work(a).total_cmp(&work(b))));
        seats.swap(0, idlest.unwrap_or(0));
    }
    seats
}
