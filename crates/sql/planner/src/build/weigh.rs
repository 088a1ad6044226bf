//! Every way to make one join, with what the statistics say that it gives and costs.

use types::Expr;

use super::Estimate;
use super::spread::{DELIVERY_COST, Place, Route};
use super::step::{Lookup, Method, Step, Whole, hashing};
use crate::expr::Id;
use crate::{Band, JoinKind, Planner};

/// At least this share of rows is taken to have no partner, however many partners an average one has.
const MIN_LONE_SHARE: f64 = 0.1;

/// One member, and the rows so far.
pub(super) struct Joining<'a> {
    pub kind: JoinKind,
    pub so_far: Estimate,
    pub whole: &'a Whole,
    /// Conditions for the joined rows.
    pub after: &'a [Expr],
    /// Of one of the rows so far, and of one of the member's.
    pub row_bytes: [f64; 2],
    /// Whether the rows so far may be the ones that are held.
    pub may_turn: bool,
    /// Whether their order must be kept.
    pub is_sorted: bool,
}

impl Planner {
    pub(super) fn weigh(
        &mut self,
        joining: &Joining<'_>,
        lookup: Option<Lookup>,
        is_members: &impl Fn(Id) -> bool,
    ) -> Vec<Step> {
        let Joining {
            kind,
            so_far,
            whole,
            ..
        } = *joining;
        let ((keys, rest), member) = (
            self.keys_among(&whole.conditions, is_members),
            whole.rows.estimate,
        );
        let tried = member.rows * self.share_with_equal(&keys, [so_far.rows, member.rows]);
        // Each row of the larger side is taken to lie in one range of the other's, and only that is tried here.
        let in_band = (keys.is_empty() && Band::among(&rest, is_members).is_some())
            .then(|| so_far.rows.max(member.rows));
        let partners = match in_band {
            Some(pairs) => pairs / so_far.rows.max(1.0),
            None => tried * self.facts.share(&rest),
        };
        let rows = (so_far.rows * rows_for_each(kind, partners)).max(1.0);
        let mut ways = Vec::from_iter(lookup.map(|it| {
            let instead = it.fallback(whole);
            (it.estimate(so_far, kind), Method::Lookup(it, instead), None)
        }));
        ways.push((
            in_band.map_or_else(
                || whole.estimate(so_far, tried),
                |it| hashing(member, so_far, it),
            ),
            Method::Hash(whole.clone()),
            None,
        ));
        if joining.may_turn {
            ways.push((
                in_band.map_or_else(
                    || whole.turned_estimate(so_far, tried),
                    |it| hashing(so_far, member, it),
                ),
                Method::TurnedHash(whole.clone()),
                None,
            ));
        }
        if !joining.is_sorted
            && !whole.rows.node.has_effects
            && whole.conditions.iter().all(|it| self.could_ship(it))
        {
            let [left, right] = [
                (so_far, joining.row_bytes[0]),
                (member, joining.row_bytes[1]),
            ];
            let route = |sides| self.route(sides, !keys.is_empty(), [so_far.rows * tried, rows]);
            ways.extend(
                route([left, right])
                    .map(|(route, it)| (it, Method::Hash(whole.clone()), Some(route))),
            );
            let turned =
                route([right, left]).filter(|_| joining.may_turn && kind == JoinKind::Inner);
            ways.extend(
                turned.map(|(route, it)| (it, Method::TurnedHash(whole.clone()), Some(route))),
            );
        }
        self.finish_steps(joining, rows, ways)
    }

    /// Each of the `ways` gives so many `rows`, before the conditions that follow it.
    fn finish_steps(
        &mut self,
        joining: &Joining<'_>,
        rows: f64,
        ways: Vec<(Estimate, Method, Option<Route>)>,
    ) -> Vec<Step> {
        // What is known of a table says nothing of the nulls that an outer join adds.
        let passing = rows * self.facts.share(joining.after).max(MIN_LONE_SHARE);
        let step = |(estimate, method, route): (Estimate, _, Option<_>)| {
            let (place, cost) = match route {
                Some(_) => (
                    estimate.place,
                    estimate.cost - DELIVERY_COST * (rows - passing),
                ),
                None => (Place::Here, estimate.cost),
            };
            let estimate = Estimate {
                rows: passing.max(1.0),
                cost,
                place,
                ..estimate
            };
            Step {
                kind: joining.kind,
                method,
                route,
                after: joining.after.to_vec(),
                estimate,
            }
        };
        ways.into_iter().map(step).collect()
    }

    /// Of all pairs of rows. If nothing is known of the keys, they are taken to tell apart the larger side's rows.
    pub(super) fn share_with_equal(&self, keys: &[[Expr; 2]], [left, right]: [f64; 2]) -> f64 {
        let known = self
            .facts
            .share_of_pairs(&Vec::from_iter(keys.iter().map(<[_; 2]>::each_ref)));
        known.unwrap_or(left.max(right).max(1.0).recip())
    }

    fn could_ship(&mut self, condition: &Expr) -> bool {
        let mut shipped = condition.clone();
        self.hoist_safely(&mut shipped, &mut Vec::new());
        shipped.is_pure()
    }
}

/// For each left row, which has so many partners on average.
fn rows_for_each(kind: JoinKind, partners: f64) -> f64 {
    match kind {
        JoinKind::Inner | JoinKind::Right => partners,
        JoinKind::Left | JoinKind::Full => partners.max(1.0),
        JoinKind::Semi => partners.min(1.0),
        JoinKind::Anti => (1.0 - partners).max(MIN_LONE_SHARE),
    }
}
