//! Evens out the work, by choosing leaders, and then the data, by choosing followers.
//!
//! The node furthest from its share gives to, or takes from, one at the other extreme. A whole shard
//! moves if one fits the gap. Shards never merge and each thins its leader's batches, so a split is
//! the last resort.

use std::cmp::Ordering;

use super::children::seat_in_a_ring;
use super::draft::{Draft, Fate, Measure, Piece, Seats};
use super::space::Margin;
use crate::MAX_SHARDS;

/// How far from its share a node may be, and how far apart two must be for one to give to the other.
/// A step about halves their gap, so noise must then be half of this to provoke another.
pub(super) const TOLERANCE: f64 = 0.12;
/// The most of a gap that may be moved across it. More would swap the two nodes' troubles.
const MOST_OF_A_GAP: f64 = 0.75;
/// The least of a gap that is worth a move.
const LEAST_OF_A_GAP: f64 = 0.001;
/// No split leaves less than this part of one node's share of the slots. It is fine enough to meet
/// the tolerance, and ends the hunt for a hot row after five splits.
const NARROWEST: f64 = 1.0 / 24.0;
/// Hot rows that come and go would otherwise grind every shard down to the narrowest.
const MAX_SHARDS_PER_NODE: usize = 8;
/// A shard this much heavier than its slots warrant has its weight in some unknown place.
const LOPSIDED: f64 = 1.5;

/// In rising order of preference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Way {
    /// Halves a lopsided shard where it is, to learn which half can be spared.
    Probe,
    Cut,
    Copy,
    /// Changes the leader among the members, or the replica set of a child.
    Free,
}

#[derive(Clone, Copy)]
struct Step {
    way: Way,
    has_time: bool,
    /// How much more even it leaves things, less for each new pair of neighbours.
    merit: f64,
    piece: usize,
    /// The part of the piece that goes to `seats`.
    part: f64,
    seats: Seats,
}

impl Step {
    fn compare(&self, other: &Self) -> Ordering {
        let order = (self.way, self.has_time).cmp(&(other.way, other.has_time));
        order.then(self.merit.total_cmp(&other.merit))
    }
}

pub(super) fn level(draft: &mut Draft) {
    let before = draft.pieces.len();
    even_out(draft, Measure::Work, Way::Probe);
    let mut children: Vec<_> = (before..draft.pieces.len()).collect();
    // The next wave may well split again, and children go anywhere for nothing.
    let last_resort = if children.is_empty() {
        Way::Probe
    } else {
        Way::Free
    };
    children.retain(|&it| {
        let child = &draft.pieces[it];
        !child.is_fat && draft.nodes[child.seats[0]].info.id != child.shard.replicas[0]
    });
    seat_in_a_ring(draft, &children);
    even_out(draft, Measure::Data, last_resort);
}

fn even_out(draft: &mut Draft, measure: Measure, last_resort: Way) {
    let mut unfinished: Vec<_> = draft.sharing(measure).collect();
    loop {
        let distance = |place: &usize| (draft.level(unfinished[*place], measure) - 1.0).abs();
        let worst = (0..unfinished.len()).max_by(|a, b| distance(a).total_cmp(&distance(b)));
        let Some(worst) = worst.filter(|worst| distance(worst) > TOLERANCE) else {
            return;
        };
        let step = Search { draft, measure }.best_for(unfinished[worst]);
        // A better way that must wait is worth waiting for.
        match step.filter(|step| step.has_time && step.way >= last_resort) {
            Some(step) if step.way >= Way::Copy => draft.seat(step.piece, step.seats),
            Some(step) => draft.cut(step.piece, step.part, step.seats),
            None => drop(unfinished.remove(worst)),
        }
    }
}

struct Search<'a, 'map> {
    draft: &'a Draft<'map>,
    measure: Measure,
}

impl Search<'_, '_> {
    fn best_for(&self, node: usize) -> Option<Step> {
        let has_too_much = self.level(node) > 1.0;
        let pairs = self
            .draft
            .sharing(self.measure)
            .map(|other| match has_too_much {
                true => (node, other),
                false => (other, node),
            });
        let pairs = pairs.filter(|&(from, to)| {
            self.level(from) - self.level(to) > TOLERANCE && !self.is_guessed(from)
        });
        let steps = pairs.flat_map(|(from, to)| {
            let held = self.draft.nodes[from].held.iter();
            held.filter_map(move |&piece| self.step(piece, from, to))
        });
        let best = steps.max_by(Step::compare)?;
        (has_too_much || best.way == Way::Free || !self.can_expect_better(&best)).then_some(best)
    }

    /// Whether the next wave will offer a giver with far more to spare.
    fn can_expect_better(&self, step: &Step) -> bool {
        let giver = self.draft.pieces[step.piece].seats[0];
        let mut guessed = self.draft.available().filter(|&it| self.is_guessed(it));
        guessed.any(|it| self.level(it) > self.level(giver) + TOLERANCE)
    }

    fn level(&self, node: usize) -> f64 {
        self.draft.level(node, self.measure)
    }

    /// Whether a node's work depends on where in some shard the requests fall, which shows only
    /// after the split.
    fn is_guessed(&self, node: usize) -> bool {
        let mut held = self.draft.nodes[node].held.iter();
        let is_cut =
            |it: &Piece| matches!(it.fate, Fate::Splits | Fate::Inherits) && it.seats[0] == node;
        self.measure == Measure::Work && held.any(|&piece| is_cut(&self.draft.pieces[piece]))
    }

    /// How some of a piece's weight could pass from one node to the other.
    fn step(&self, place: usize, from: usize, to: usize) -> Option<Step> {
        let (draft, piece) = (self.draft, &self.draft.pieces[place]);
        let passed = self.pass(piece, from, to)?;
        let (weight, gap) = (
            piece.weight.of(self.measure),
            self.level(from) - self.level(to),
        );
        let fits = |part: f64| weight * part <= gap * MOST_OF_A_GAP;
        let is_member = piece.seats.contains(&to);
        // The node that gets a fat shard must shed many thin ones. So one is copied only for the sake of
        // the data, and only whole, since nobody knows which part of it holds the lump.
        let is_anchored = piece.is_fat && !is_member;
        let may_go_whole =
            !is_anchored || self.measure == Measure::Data && piece.fate != Fate::Inherits;
        let (way, part, seats) = if fits(1.0) && may_go_whole {
            let is_free = piece.fate == Fate::Inherits || is_member;
            (if is_free { Way::Free } else { Way::Copy }, 1.0, passed)
        } else {
            let part = self.part(piece, from, to)?;
            if fits(part) && !is_anchored {
                (Way::Cut, part, passed)
            } else if (is_anchored || self.is_lopsided(piece)) && self.level(from) > 1.0 + TOLERANCE
            {
                (Way::Probe, part, piece.seats)
            } else {
                return None;
            }
        };
        let has_room = match way {
            Way::Probe | Way::Cut => draft.can_inherit(&seats, piece, part),
            Way::Copy | Way::Free => draft.can_hold(to, piece, Margin::USUAL),
        };
        has_room.then_some(())?;
        let amount = weight * part;
        let parent = (way <= Way::Cut).then_some(&piece.seats[..1]);
        Some(Step {
            way,
            has_time: draft.has_time(place, &seats)
                && parent.is_none_or(|it| draft.has_time(place, it)),
            merit: amount * (gap - amount) / (1.0 + draft.strangers(to, &seats) as f64),
            piece: place,
            part,
            seats,
        })
        .filter(|step| amount > gap * LEAST_OF_A_GAP || step.way <= Way::Cut)
    }

    /// The replica set in which `to` bears the piece's weight and `from` does not, if there is a good one.
    fn pass(&self, piece: &Piece, from: usize, to: usize) -> Option<Seats> {
        let (draft, before) = (self.draft, piece.seats);
        let is_movable = match self.measure {
            Measure::Work => before[0] == from && piece.fate == Fate::Stays,
            Measure::Data => {
                let is_open = matches!(piece.fate, Fate::Stays | Fate::Moves | Fate::Inherits);
                is_open && before[0] != from && !before.contains(&to)
            }
        };
        if !is_movable || !before.iter().all(|&it| draft.nodes[it].is_available()) {
            return None;
        }
        let without = |seat: usize| {
            let mut seats = before;
            seats[seat] = to;
            if self.measure == Measure::Work {
                seats.swap(0, seat);
            }
            seats
        };
        if let Some(seat) = before.iter().position(|&node| node == to) {
            return Some(without(seat));
        }
        let may_leave = |seat: &usize| self.measure == Measure::Work || before[*seat] == from;
        let is_apart = |seat: &usize| draft.crowding(&without(*seat)) <= draft.crowding(&before);
        let data = |seat: &usize| draft.level(before[*seat], Measure::Data);
        let seats = (0..draft.copies).rev().filter(may_leave).filter(is_apart);
        seats
            .max_by(|a, b| data(a).total_cmp(&data(b)))
            .map(without)
    }

    /// The part of a piece to cut off for `to`, unless it may not be cut.
    fn part(&self, piece: &Piece, from: usize, to: usize) -> Option<f64> {
        let draft = self.draft;
        let least = NARROWEST / draft.active as f64 / piece.width();
        let most = MAX_SHARDS_PER_NODE * draft.active + 2 * draft.further_threads;
        let has_room = draft.pieces.len() < MAX_SHARDS.min(most);
        if piece.fate != Fate::Stays || least > 0.5 || !has_room {
            return None;
        }
        if piece.is_fat || self.is_lopsided(piece) {
            return Some(0.5);
        }
        let amount = amount(self.level(from) - 1.0, 1.0 - self.level(to));
        Some((amount / piece.weight.of(self.measure)).clamp(least, 1.0 - least))
    }

    fn is_lopsided(&self, piece: &Piece) -> bool {
        // Hot rows raise the mean, and so would hide each other.
        let usual = match self.measure {
            Measure::Work => (self.draft.leading as f64).min(self.draft.usual_work),
            Measure::Data => self.draft.active as f64 / piece.seats.len() as f64,
        };
        piece.weight.of(self.measure) > piece.width() * usual * LOPSIDED
    }
}

/// How much a node with this surplus gives to one with this deficit.
///
/// As a rule they meet in the middle, and others help both from there: so a lone newcomer is not
/// left leading a crumb of every shard. But if one of them can be put right by a piece of some size,
/// and meeting would put neither right, it is.
fn amount(surplus: f64, deficit: f64) -> f64 {
    let (less, more) = (surplus.min(deficit), surplus.max(deficit));
    match more - less > TOLERANCE * 1.5 && less > more * 0.3 {
        true => less,
        false => (surplus + deficit) / 2.0,
    }
}
