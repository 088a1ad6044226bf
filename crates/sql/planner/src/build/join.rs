//! The nodes for joins whose order has been chosen.

use types::{Expr, Output, Selection};

use super::spread::Route;
use super::step::{Lookup, Method, Step, Whole};
use super::{Built, Demand, Estimate, cheapest};
use crate::expr::{Id, Ids, all_of, columns_of, equal_sides, place, place_of, reads_only};
use crate::tree::Shaped;
use crate::{Band, Binding, HashJoin, JoinKind, LookupJoin, Node, Operator, Pairing, Planner};

impl Step {
    /// What is read to find partners.
    fn exprs(&self) -> Vec<&Expr> {
        match &self.method {
            Method::Lookup(lookup, _) => lookup.bindings.iter().map(|(_, it)| it).collect(),
            Method::Hash(whole) | Method::TurnedHash(whole) => whole.conditions.iter().collect(),
        }
    }
}

impl Planner {
    /// Each join passes on only the columns that are `wanted` in the end, or by a later step.
    pub(super) fn join_all(&mut self, mut built: Built, steps: Vec<Step>, wanted: &Ids) -> Built {
        let (mut wanted, mut kept) = (wanted.clone(), Vec::new());
        for step in steps.iter().rev() {
            wanted.extend(columns_of(&step.after));
            kept.push(wanted.clone());
            wanted.extend(columns_of(step.exprs()));
        }
        for (step, kept) in steps.into_iter().zip(kept.iter().rev()) {
            built = match (step.method, step.kind) {
                (Method::Lookup(lookup, whole), kind) => {
                    self.lookup_join(kind, built, (lookup, whole), kept)
                }
                (Method::Hash(it), kind) => {
                    self.spread_or_hash(step.route, kind, [built, it.rows], &it.conditions, kept)
                }
                (Method::TurnedHash(it), JoinKind::Left) => {
                    self.hash_join(JoinKind::Right, [it.rows, built], &it.conditions, kept)
                }
                (Method::TurnedHash(it), kind) => {
                    self.spread_or_hash(step.route, kind, [it.rows, built], &it.conditions, kept)
                }
            };
            built = self.estimated(built, step.estimate);
            built = self.filter(built, &step.after);
            built = self.estimated(built, step.estimate);
        }
        built
    }

    pub(super) fn full_join(
        &mut self,
        sides: &[Shaped; 2],
        conditions: &[Expr],
        demand: Demand,
    ) -> Built {
        let kept = demand.columns_read();
        let read = &kept | &columns_of(conditions);
        let sides = sides.each_ref().map(|side| {
            let columns = side.columns.iter().filter(|id| read.contains(id));
            self.build(&side.tree, Demand::of_columns(columns.copied().collect()))
        });
        self.facts.note_choice();
        let in_halves = self.full_join_in_halves(&sides, conditions, &demand);
        let built = self.hash_join(JoinKind::Full, sides, conditions, &kept);
        let need = demand.need.clone();
        cheapest(
            [self.meet(built, demand)].into_iter().chain(in_halves),
            &need,
        )
    }

    /// A left join, and then the right rows that have no partner. Other threads can make both.
    fn full_join_in_halves(
        &mut self,
        sides: &[Built; 2],
        conditions: &[Expr],
        demand: &Demand,
    ) -> Option<Built> {
        let bytes = sides
            .iter()
            .map(|it| it.estimate.rows * self.packed_bytes(it.layout.clone()));
        // A sum of floats may differ from one reading to the next, so the conditions must read stored values.
        self.facts
            .distinct(conditions)
            .filter(|_| self.may_shuffle(bytes.sum()))?;
        let (kept, mut halves) = (demand.columns_read(), Vec::new());
        let turned = [sides[1].clone(), sides[0].clone()];
        for (kind, sides) in [(JoinKind::Left, sides), (JoinKind::Anti, &turned)] {
            let (keys, rest) = self.keys_among(conditions, &|id| sides[1].layout.contains(&id));
            (!keys.is_empty() && is_repeatable(&sides[0].node)).then_some(())?;
            let half = self.join_by((Route::Shuffle, kind), sides, (&keys, &rest), &kept)?;
            let estimate = Estimate::shuffled(
                &sides.each_ref().map(|it| it.estimate),
                sides[0].estimate.rows / 2.0,
            );
            let half = self.filter(self.estimated(half, estimate), &demand.conditions);
            halves.push(self.arrange(half, &Vec::from_iter(kept.clone())));
        }
        let both = self.concatenate(halves, kept.into_iter().collect());
        Some(self.sort(both, &demand.order, &demand.need))
    }

    fn lookup_join(
        &mut self,
        kind: JoinKind,
        left: Built,
        (lookup, whole): (Lookup, Option<Whole>),
        kept: &Ids,
    ) -> Built {
        let is_keyless = whole.as_ref().is_some_and(|it| lookup.is_keyless(it));
        let Lookup {
            rows,
            bindings,
            together,
        } = lookup;
        let hashed =
            |it: Whole| self.hash_join(kind, [left.clone(), it.rows], &it.conditions, kept);
        let instead = whole.map(hashed).and_then(|it| match it.node.operator {
            Operator::HashJoin(join) => Some(join),
            _ => None,
        });
        let sides = [left, rows];
        let (pairing, layout) = pairing(kind, &sides, kept);
        let [left, right] = sides;
        let placed = |(slot, value): &Binding| (*slot, place(value, &left.layout));
        let join = LookupJoin {
            bindings: bindings.iter().map(placed).collect(),
            left: left.node,
            right: right.node,
            pairing,
            instead,
            is_keyless,
            together,
        };
        self.built(join, layout, left.estimate)
    }

    /// The conditions that equate something on the left with something on the right, as those two; and the others.
    pub(super) fn keys_among(
        &self,
        conditions: &[Expr],
        is_right: &impl Fn(Id) -> bool,
    ) -> (Vec<[Expr; 2]>, Vec<Expr>) {
        let key = |left: &Expr, right: &Expr| {
            (reads_only(left, &|id| !is_right(id)) && reads_only(right, is_right))
                .then(|| [left.clone(), right.clone()])
        };
        let (mut keys, mut rest) = (Vec::new(), Vec::new());
        for condition in conditions {
            let sides = equal_sides(condition).filter(|_| !self.is_volatile(condition));
            match sides.and_then(|[a, b]| key(a, b).or_else(|| key(b, a))) {
                Some(pair) => keys.push(pair),
                None => rest.push(condition.clone()),
            }
        }
        (keys, rest)
    }

    fn spread_or_hash(
        &mut self,
        route: Option<Route>,
        kind: JoinKind,
        sides: [Built; 2],
        conditions: &[Expr],
        kept: &Ids,
    ) -> Built {
        let spread = route.and_then(|route| {
            let (keys, rest) = self.keys_among(conditions, &|id| sides[1].layout.contains(&id));
            self.join_by((route, kind), &sides, (&keys, &rest), kept)
        });
        spread.unwrap_or_else(|| self.hash_join(kind, sides, conditions, kept))
    }

    fn hash_join(
        &mut self,
        kind: JoinKind,
        sides: [Built; 2],
        conditions: &[Expr],
        kept: &Ids,
    ) -> Built {
        let (pairing, layout) = pairing(kind, &sides, kept);
        let (keys, rest) = self.keys_among(conditions, &|id| sides[1].layout.contains(&id));
        let [left, right] = sides;
        let band = Band::among(&rest, &|id| right.layout.contains(&id)).map(|it| Band {
            left: it.left.map(|it| place(&it, &left.layout)),
            right: it.right.map(|it| place(&it, &right.layout)),
        });
        let both = [&left.layout[..], &right.layout].concat();
        let keys: (Vec<_>, Vec<_>) = keys
            .iter()
            .map(|[a, b]| (place(a, &left.layout), place(b, &right.layout)))
            .unzip();
        let rest = rest.iter().map(|it| place(it, &both)).collect();
        let join = HashJoin {
            left: left.node,
            right: right.node,
            left_key: keys.0,
            right_key: keys.1,
            condition: all_of(rest),
            band,
            pairing,
        };
        self.built(join, layout, right.estimate.gathered().then(left.estimate))
    }
}

/// Whether it is sure to give the same rows if it is read twice. A limit may not.
fn is_repeatable(node: &Node) -> bool {
    let is_whole = |it: &Selection| match &it.output {
        Output::Rows { limit, order, .. } => limit.is_none() && order.is_empty(),
        Output::Groups { aggregates, .. } => aggregates.iter().all(types::Aggregate::is_compact),
    };
    let is_plain = match &node.operator {
        Operator::Read(it) => is_whole(&it.selection),
        Operator::Shuffle(it) => {
            is_whole(&it.selection) && it.grouping.as_deref().is_none_or(is_whole)
        }
        _ => false,
    };
    is_plain && node.operator.inputs().into_iter().all(is_repeatable)
}

/// How a join gives those of its sides' columns that are `kept`, and which those are.
fn pairing(kind: JoinKind, [left, right]: &[Built; 2], kept: &Ids) -> (Pairing, Vec<Id>) {
    let both = [&left.layout[..], &right.layout].concat();
    let layout: Vec<_> = (kept.iter().copied().filter(|id| both.contains(id))).collect();
    let pairing = Pairing {
        kind,
        left_width: left.layout.len(),
        columns: layout.iter().map(|&id| place_of(id, &both)).collect(),
    };
    (pairing, layout)
}
