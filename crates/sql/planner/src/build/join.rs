//! The nodes for joins whose order has been chosen.

use types::Expr;

use super::step::{Lookup, Method, Step, Whole};
use super::{Built, Demand};
use crate::expr::{Id, Ids, all_of, columns_of, equal_sides, place, place_of, reads_only};
use crate::tree::Shaped;
use crate::{Binding, HashJoin, JoinKind, LookupJoin, Operator, Pairing, Planner};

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
                    self.hash_join(kind, [built, it.rows], &it.conditions, kept)
                }
                (Method::TurnedHash(it), JoinKind::Left) => {
                    self.hash_join(JoinKind::Right, [it.rows, built], &it.conditions, kept)
                }
                (Method::TurnedHash(it), kind) => {
                    self.hash_join(kind, [it.rows, built], &it.conditions, kept)
                }
            };
            built = self.filter(built, &step.after);
            built.estimate = step.estimate;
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
        let built = self.hash_join(JoinKind::Full, sides, conditions, &kept);
        self.meet(built, demand)
    }

    fn lookup_join(
        &mut self,
        kind: JoinKind,
        left: Built,
        (Lookup { rows, bindings }, whole): (Lookup, Option<Whole>),
        kept: &Ids,
    ) -> Built {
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
        };
        self.built(join, layout, left.estimate)
    }

    fn hash_join(
        &mut self,
        kind: JoinKind,
        sides: [Built; 2],
        conditions: &[Expr],
        kept: &Ids,
    ) -> Built {
        let (pairing, layout) = pairing(kind, &sides, kept);
        let [left, right] = sides;
        let both = [&left.layout[..], &right.layout].concat();
        let key = |of_left: &Expr, of_right: &Expr| {
            let is_split = reads_only(of_left, &|id| left.layout.contains(&id))
                && reads_only(of_right, &|id| right.layout.contains(&id));
            is_split.then(|| (place(of_left, &left.layout), place(of_right, &right.layout)))
        };
        let (mut keys, mut rest) = ((Vec::new(), Vec::new()), Vec::new());
        for condition in conditions {
            let sides = equal_sides(condition).filter(|_| !self.is_volatile(condition));
            match sides.and_then(|[a, b]| key(a, b).or_else(|| key(b, a))) {
                Some(pair) => keys.extend([pair]),
                None => rest.push(place(condition, &both)),
            }
        }
        let join = HashJoin {
            left: left.node,
            right: right.node,
            left_key: keys.0,
            right_key: keys.1,
            condition: all_of(rest),
            pairing,
        };
        self.built(join, layout, right.estimate.gathered().then(left.estimate))
    }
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
