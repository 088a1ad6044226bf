//! Turns a correlated aggregate into a join, so that it can be worked out for all rows at once.
//!
//! ```text
//! WHERE balance <> (SELECT sum(amount) FROM entries WHERE account = a.id)
//!
//! LEFT JOIN (SELECT account, sum(amount) FROM entries GROUP BY account) e ON e.account = a.id WHERE balance <> e.sum
//! ```
//!
//! Such a join can still be made by lookups, which is what the subquery was.

use std::rc::Rc;

use binder::algebra::{Join, Relation, SubqueryKind};
use types::{AggregateFunction, Comparison, Expr, Operation};

use super::unnest::{peel, reads_any, reads_slots};
use super::{Member, Shaped, Tree};
use crate::expr::{
    compare, conjuncts, equal_sides, fill_slots, never_fails, or_else, rewrite, suits_any_row,
};
use crate::{Binding, JoinKind, Planned, Planner};

/// A subquery that is some `outputs` of some `aggregates`, over the rows of `core` that meet its conditions.
struct Correlated<'r> {
    core: &'r Relation,
    own: Vec<&'r Expr>,
    /// What a row has, and the slot that this must equal.
    links: Vec<[&'r Expr; 2]>,
    aggregates: &'r [types::Aggregate],
    outputs: Vec<Expr>,
}

impl Planner {
    /// The same condition, reading any members that it adds in place of its subqueries.
    pub(super) fn decorrelate(&mut self, expr: Expr, members: &mut Vec<Member>) -> Planned<Expr> {
        match expr {
            _ if !self.may_spread || !expr.contains(&|it| matches!(it, Operation::Subquery(_))) => {
                Ok(expr)
            }
            Expr::Apply(Operation::Subquery(index), ref arguments) => {
                Ok(self.joined(index, arguments, members)?.unwrap_or(expr))
            }
            // A column of a join is evaluated once already.
            Expr::Apply(Operation::Once(_), ref shared)
                if let [Expr::Apply(Operation::Subquery(index), arguments)] = &shared[..] =>
            {
                Ok(self.joined(*index, arguments, members)?.unwrap_or(expr))
            }
            // A later arm of an OR or of a CASE may be there to keep its subquery from running.
            Expr::Apply(operation, operands)
                if operation.is_strict()
                    || matches!(operation, Operation::IsDistinctFrom | Operation::Coalesce) =>
            {
                let each =
                    operands
                        .into_iter()
                        .enumerate()
                        .map(|(place, it)| match (operation, place) {
                            (Operation::Coalesce, 1..) => Ok(it),
                            _ => self.decorrelate(it, members),
                        });
                Ok(Expr::Apply(operation, each.collect::<Planned<_>>()?))
            }
            _ => Ok(expr),
        }
    }

    fn joined(
        &mut self,
        index: usize,
        arguments: &[Expr],
        members: &mut Vec<Member>,
    ) -> Planned<Option<Expr>> {
        let subqueries = self.subqueries();
        let subquery = &subqueries[index];
        let bindings = Vec::from_iter(
            subquery
                .slots
                .iter()
                .copied()
                .zip(arguments.iter().cloned()),
        );
        let is_plain = subquery.kind == SubqueryKind::Scalar
            && !subquery.has_effects
            && arguments.iter().all(|it| matches!(it, Expr::Column(_)));
        match Correlated::of(&subquery.relation, &bindings).filter(|_| is_plain) {
            Some(found) => Ok(self
                .join_groups(&found, &bindings, members)?
                .into_iter()
                .next()),
            None => Ok(None),
        }
    }

    /// Joins to `input` the subqueries of `exprs`, which are sure to be worked out for each of its rows.
    pub(super) fn decorrelate_all<'e>(
        &mut self,
        input: Shaped,
        exprs: impl Iterator<Item = &'e mut Expr>,
    ) -> Planned<Rc<Tree>> {
        let mut members = Vec::new();
        // A join would lose an order that the reader may count on, or draw more rows through a lock.
        let is_plain = matches!(*input.tree, Tree::Scan(_) | Tree::Region(_));
        for expr in exprs.filter(|it| is_plain && !it.is_pure()) {
            *expr = self.decorrelate(expr.clone(), &mut members)?;
        }
        Ok(self.with_members(input, members))
    }

    /// The rows of `left`, each with the one row of a lateral aggregate, if that is what the join's right side is.
    pub(super) fn decorrelate_lateral(
        &mut self,
        left: &Shaped,
        join: &Join,
        bindings: &[Binding],
    ) -> Planned<Option<Shaped>> {
        let is_plain = self.may_spread
            && !bindings.is_empty()
            && bindings.iter().all(|it| matches!(it.1, Expr::Column(_)))
            && matches!(
                join.condition,
                None | Some(Expr::Constant(types::Value::Boolean(true)))
            );
        let has_no_effects = |it: &Correlated<'_>| {
            matches!(it.core, Relation::Scan(_))
                && !it
                    .own
                    .iter()
                    .copied()
                    .chain(&it.outputs)
                    .any(|it| self.is_volatile(it))
        };
        let found = is_plain.then(|| Correlated::of(&join.right, bindings));
        let Some(found) = found.flatten().filter(has_no_effects) else {
            return Ok(None);
        };
        let (mut members, mut outputs) = (
            Vec::new(),
            Vec::from_iter(left.columns.iter().copied().map(Expr::Column)),
        );
        outputs.extend(self.join_groups(&found, bindings, &mut members)?);
        let joined = self.with_members(left.clone(), members);
        Ok(Some(self.computed(joined, outputs)))
    }

    fn with_members(&self, input: Shaped, members: Vec<Member>) -> Rc<Tree> {
        if members.is_empty() {
            return input.tree;
        }
        let mut region = self.region_of(input);
        region.members.extend(members);
        Tree::Region(region).into()
    }

    /// Adds its groups to the `members`, and returns its outputs in terms of those.
    fn join_groups(
        &mut self,
        found: &Correlated<'_>,
        bindings: &[Binding],
        members: &mut Vec<Member>,
    ) -> Planned<Vec<Expr>> {
        let core = self.lower(found.core)?;
        let keys = found
            .links
            .iter()
            .map(|[inner, _]| core.name(inner))
            .collect();
        let aggregates = found
            .aggregates
            .iter()
            .map(|it| core.name_aggregate(it))
            .collect();
        let own = found.own.iter().map(|it| core.name(it)).collect();
        let rows = self.filtered(core, own)?;
        let groups = self.new_grouping(rows.tree, keys, aggregates).shaped();
        let (keys, values) = groups.columns.split_at(found.links.len());
        let equal = |(&key, [_, outer]): (&usize, &[&Expr; 2])| {
            compare(
                Expr::Column(key),
                Comparison::Equal,
                fill_slots(outer, bindings),
            )
        };
        let on = keys.iter().zip(&found.links).map(equal).collect();
        let mut value = |part: &Expr| match *part {
            Expr::Column(it) if found.aggregates[it].function == AggregateFunction::Count => {
                Some(or_else(values[it], 0))
            }
            Expr::Column(it) => Some(Expr::Column(values[it])),
            _ => None,
        };
        let outputs = Vec::from_iter(
            found
                .outputs
                .iter()
                .map(|it| fill_slots(&rewrite(it, &mut value), bindings)),
        );
        members.push(Member {
            kind: JoinKind::Left,
            on,
            ..Member::inner(groups)
        });
        Ok(outputs)
    }
}

impl<'r> Correlated<'r> {
    fn of(relation: &'r Relation, bindings: &[Binding]) -> Option<Self> {
        let (
            Relation::Aggregate {
                input,
                keys,
                aggregates,
            },
            None,
            outputs,
        ) = peel(relation)
        else {
            return None;
        };
        let Relation::Filter {
            input: core,
            condition,
        } = &**input
        else {
            return None;
        };
        let (linking, own): (Vec<_>, Vec<_>) = conjuncts(condition)
            .into_iter()
            .partition(|it| reads_any(it, bindings));
        let is_inner = |it: &Expr| never_fails(it) && !reads_any(it, bindings);
        let link = |condition| {
            let [a, b] = equal_sides(condition)?;
            [[a, b], [b, a]]
                .into_iter()
                .find(|[inner, outer]| is_inner(inner) && matches!(outer, Expr::Parameter(_)))
        };
        let links = linking.into_iter().map(link).collect::<Option<Vec<_>>>()?;
        let is_simple = |it: &types::Aggregate| {
            it.is_compact() && it.arguments.iter().chain(&it.filter).all(is_inner)
        };
        let outputs = outputs.map_or_else(
            || (0..aggregates.len()).map(Expr::Column).collect(),
            <[_]>::to_vec,
        );
        let suits = keys.is_empty()
            && !links.is_empty()
            && aggregates.iter().all(is_simple)
            && own.iter().copied().all(is_harmless)
            && is_all_harmless(&mut core.clone())
            && !reads_slots(&mut core.clone(), bindings);
        suits.then_some(Self {
            core,
            own,
            links,
            aggregates,
            outputs,
        })
    }
}

/// Whether it may be tried on rows that no outer row would have led to.
fn is_harmless(expr: &Expr) -> bool {
    suits_any_row(expr) && !expr.contains(&|it| matches!(it, Operation::Subquery(_)))
}

fn is_all_harmless(relation: &mut Relation) -> bool {
    !matches!(relation, Relation::CommonTable { .. })
        && relation.exprs_mut().iter().all(|it| is_harmless(it))
        && relation.inputs_mut().into_iter().all(is_all_harmless)
}
