//! How one more member is joined: looked up for each row so far, or read once and hashed.
//!
//! Which is better depends on sizes, which may be unknown or misjudged. So a join that starts with
//! lookups may turn to hashing as it runs.

use types::{Comparison, Expr, Operation, Output, Test, Value};

use super::estimate::{FEW_ROWS, HOLD_COST};
use super::graph::Conditions;
use super::order::{MAX_EFFORT, Search};
use super::spread::{Place, Route};
use super::weigh::Joining;
use super::{Built, Demand, Estimate, Need};
use crate::expr::{Id, any_part, equal_sides, rewrite};
use crate::tree::Member;
use crate::{Binding, JoinKind, Operator, Planner, Together};

/// A filter alone can make a read this much cheaper, since the rows that it drops are not sent or held.
const MIN_KEYLESS_SHARE: f64 = 0.125;

pub(super) struct Step {
    pub kind: JoinKind,
    pub method: Method,
    /// Present if a hash join is to be made away from the statement's thread.
    pub route: Option<Route>,
    /// Conditions for the joined rows.
    pub after: Vec<Expr>,
    pub estimate: Estimate,
}

pub(super) enum Method {
    /// With what it may turn to.
    Lookup(Lookup, Option<Whole>),
    Hash(Whole),
    /// It is the rows so far that are held, being the fewer.
    TurnedHash(Whole),
}

/// The member's rows that go with one of the rows so far, and the slots that tell it which.
pub(super) struct Lookup {
    pub rows: Built,
    pub bindings: Vec<Binding>,
    pub together: Option<Together>,
}

/// All of the member's rows, and what pairs them with the rows so far.
#[derive(Clone)]
pub(super) struct Whole {
    pub rows: Built,
    pub conditions: Vec<Expr>,
}

impl Search<'_> {
    /// The ways to join a member to the rows so far.
    pub fn steps(
        &mut self,
        planner: &mut Planner,
        joined: &[usize],
        (member, conditions): (usize, &Conditions),
        (so_far, is_sorted): (Estimate, bool),
    ) -> Vec<Step> {
        let Member {
            kind,
            bindings,
            shaped,
            ..
        } = &self.graph.members[member];
        let (kind, is_lateral, linking) = (*kind, !bindings.is_empty(), &conditions.linking);
        // Each lookup would run the whole query under a LIMIT again, and it might keep other rows.
        let may_look_up = is_lateral
            || !linking.is_empty() && planner.effort <= 2 * MAX_EFFORT && !shaped.tree.has_limit();
        let lookup = may_look_up.then(|| self.lookup(planner, joined, member, conditions));
        let lookup = lookup.filter(|it| is_lateral || !it.rows.node.has_effects);
        let whole = (!is_lateral).then(|| Whole {
            rows: self.member(
                planner,
                member,
                self.demand_of(member, conditions.own.clone()),
            ),
            conditions: linking.clone(),
        });
        let partners = (lookup.as_ref().map(|it| it.rows.estimate))
            .or(whole.as_ref().map(|it| it.rows.estimate.filtered(linking)))
            .map_or(1.0, |it| it.rows);
        let must_follow = whole.as_ref().is_some_and(|it| it.rows.node.has_effects)
            && planner.uses.locks_what_it_writes()
            && planner.plan_context.has_writes();
        let may_turn = kind.gives_pairs() && !is_sorted && !must_follow;
        if let Some(whole) = whole.as_ref().filter(|_| planner.facts.are_known()) {
            let is_members = |id| self.graph.owner(id) == member;
            let is_joined = |id| joined.contains(&self.graph.owner(id));
            let bytes = |is_its: &dyn Fn(Id) -> bool| {
                planner.packed_bytes(self.columns.iter().copied().filter(|it| is_its(*it)))
            };
            let joining = Joining {
                kind,
                so_far,
                whole,
                after: &conditions.after,
                row_bytes: [bytes(&is_joined), bytes(&is_members)],
                may_turn,
                is_sorted,
            };
            return planner.weigh(&joining, lookup, &is_members);
        }
        let ways = guessed_ways(lookup, whole, so_far, partners, kind, may_turn);
        let rows = so_far.rows * if kind.gives_pairs() { partners } else { 1.0 };
        let step = |(estimate, method)| Step {
            kind,
            method,
            route: None,
            after: conditions.after.clone(),
            estimate: planner.filtered_estimate(
                Estimate {
                    rows,
                    place: Place::Here,
                    ..estimate
                },
                &conditions.after,
            ),
        };
        ways.into_iter().map(step).collect()
    }

    fn lookup(
        &mut self,
        planner: &mut Planner,
        joined: &[usize],
        member: usize,
        conditions: &Conditions,
    ) -> Lookup {
        let Member { kind, bindings, .. } = &self.graph.members[member];
        let (kind, mut bindings, graph) = (*kind, bindings.clone(), &self.graph);
        let mut through_slots = |part: &Expr| {
            let is_outer = matches!(part, Expr::Column(id) if graph.owner(*id) != member);
            is_outer.then(|| planner.bind(part, &mut bindings))
        };
        let mut plain = conditions.own.clone();
        plain.extend((conditions.linking.iter()).map(|it| rewrite(it, &mut through_slots)));
        let volatile: Vec<_> = plain.extract_if(.., |it| planner.is_volatile(it)).collect();
        let (mut demand, overall) = (self.demand_of(member, plain), self.demand);
        // The first few rows of all are among the first few of each lookup.
        let leads_order = kind == JoinKind::Inner
            && overall.need.count().is_some()
            && graph.members_of(overall.order.iter().map(|it| &it.by)) == [member]
            && graph.loses_no_rows_after(&[joined, &[member]].concat());
        if leads_order {
            (demand.order, demand.need) = (overall.order.clone(), overall.need.clone());
        } else if volatile.is_empty() {
            demand.need = Need::of_partners(kind);
        }
        let mut rows = self.member(planner, member, demand.clone());
        if leads_order {
            rows = planner.cut(rows, &overall.need);
        }
        let rows = planner.filter(rows, &volatile);
        let wants_all = !leads_order && (kind.gives_pairs() || rows.estimate.rows <= FEW_ROWS);
        let together = match &bindings[..] {
            [(slot, _)] if wants_all && !rows.node.has_effects => {
                self.together(planner, (member, demand), *slot, &rows.layout)
            }
            _ => None,
        };
        Lookup {
            rows,
            bindings,
            together,
        }
    }

    /// The same lookup for many values of `slot` at once, if that is only said to equal a column of a table.
    fn together(
        &mut self,
        planner: &mut Planner,
        (member, mut demand): (usize, Demand),
        slot: usize,
        layout: &[Id],
    ) -> Option<Together> {
        let is_slot = |it: &Expr| *it == Expr::Parameter(slot);
        let mut linking = demand
            .conditions
            .iter_mut()
            .filter(|it| any_part(it, &is_slot));
        let (link, None) = (linking.next()?, linking.next()) else {
            return None;
        };
        let column = match equal_sides(link)? {
            [&Expr::Column(column), other] | [other, &Expr::Column(column)] if is_slot(other) => {
                column
            }
            _ => return None,
        };
        let ty = planner
            .facts
            .type_of(column)
            .filter(|it| it.element().is_none())?
            .array()?;
        self.graph.members[member]
            .bindings
            .is_empty()
            .then_some(())?;
        *link = Expr::Apply(
            Operation::Any(Test::Compare(Comparison::Equal)),
            vec![Expr::Column(column), Expr::Parameter(slot)],
        );
        let found = self.member(
            planner,
            member,
            Demand {
                need: Need::All,
                ..demand
            },
        );
        let value = |id| {
            if found.layout.contains(&id) {
                Expr::Column(id)
            } else {
                Expr::Constant(Value::Null)
            }
        };
        let outputs = Vec::from_iter(
            layout
                .iter()
                .map(|&id| (id, value(id)))
                .chain([(column, Expr::Column(column))]),
        );
        Some(Together {
            right: planner.project(found, outputs).node,
            slot,
            ty,
        })
    }
}

impl Lookup {
    pub fn estimate(&self, so_far: Estimate, kind: JoinKind) -> Estimate {
        so_far.looking_up_by(self.rows.estimate.limited(&Need::of_partners(kind)))
    }

    /// What it may turn to, if the rows so far prove to be many.
    pub fn fallback(&self, whole: &Whole) -> Option<Whole> {
        (self.may_turn_to(whole) || self.is_keyless(whole)).then(|| whole.clone())
    }

    /// Whether it reads much of the whole each time, though the whole could be hashed.
    pub fn is_keyless(&self, whole: &Whole) -> bool {
        let share = self.rows.estimate.share_read_of(whole.rows.estimate);
        whole.has_key() && !self.may_turn_to(whole) && share >= MIN_KEYLESS_SHARE
    }

    /// Whether it has a key that the whole lacks, and the whole can be read a page at a time.
    fn may_turn_to(&self, whole: &Whole) -> bool {
        let read = match &whole.rows.node.operator {
            Operator::Fetch(fetch) => &fetch.input.operator,
            other => other,
        };
        matches!(read, Operator::Read(it) if matches!(it.selection.output, Output::Rows { .. }))
            && whole.has_key()
            && self.rows.estimate.has_key_unlike(whole.rows.estimate)
    }
}

impl Whole {
    fn has_key(&self) -> bool {
        self.conditions.iter().any(|it| equal_sides(it).is_some())
    }

    pub fn estimate(&self, so_far: Estimate, partners: f64) -> Estimate {
        hashing(
            self.rows.estimate,
            so_far,
            so_far.rows * self.tried(partners),
        )
    }

    pub fn turned_estimate(&self, so_far: Estimate, partners: f64) -> Estimate {
        hashing(
            so_far,
            self.rows.estimate,
            so_far.rows * self.tried(partners),
        )
    }

    /// How many of its rows each of the rows so far is tried with.
    fn tried(&self, partners: f64) -> f64 {
        match self.has_key() {
            true => partners,
            false => self.rows.estimate.rows,
        }
    }
}

/// The ways to join a member where there are no statistics.
fn guessed_ways(
    lookup: Option<Lookup>,
    whole: Option<Whole>,
    so_far: Estimate,
    partners: f64,
    kind: JoinKind,
    may_turn: bool,
) -> Vec<(Estimate, Method)> {
    match (lookup, whole) {
        (Some(lookup), Some(whole)) if lookup.may_turn_to(&whole) => {
            let mut estimate = lookup.estimate(so_far, kind);
            let hashed = whole.estimate(so_far, partners);
            estimate.cost = estimate.cost.min(estimate.startup + hashed.cost);
            vec![(estimate, Method::Lookup(lookup, Some(whole)))]
        }
        (lookup, whole) => {
            let looked_up = lookup.map(|it| {
                let instead = whole.as_ref().and_then(|whole| it.fallback(whole));
                (it.estimate(so_far, kind), Method::Lookup(it, instead))
            });
            let hashed = |it: Whole| match may_turn && so_far.rows < it.rows.estimate.rows {
                true => (it.turned_estimate(so_far, partners), Method::TurnedHash(it)),
                false => (it.estimate(so_far, partners), Method::Hash(it)),
            };
            looked_up.into_iter().chain(whole.map(hashed)).collect()
        }
    }
}

pub(super) fn hashing(held: Estimate, streamed: Estimate, pairs: f64) -> Estimate {
    let startup = held.costing(HOLD_COST).cost;
    Estimate {
        rows: pairs,
        startup: startup + streamed.startup,
        cost: startup + streamed.costing(1.0).cost + pairs,
        waits: held.waits + streamed.waits,
        scanned: held.scanned + streamed.scanned,
        place: Place::Here,
    }
}

impl Need {
    /// How many of its partners a left row needs.
    fn of_partners(kind: JoinKind) -> Self {
        match kind.gives_pairs() {
            true => Self::All,
            false => Self::one(),
        }
    }
}
