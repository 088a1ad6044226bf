//! Turns EXISTS and IN into joins, so that they can be hashed, or can lead to the outer rows.
//!
//! Only a subquery that reads outer values nowhere but in its own WHERE and its outputs is turned.
//! Any other is run for each distinct list of those values.

use binder::algebra::{Relation, SubqueryKind};
use types::{Comparison, Expr, Operation};

use super::Member;
use crate::expr::{compare, conjuncts, fill_slots};
use crate::{Binding, JoinKind, Planned, Planner};

impl Planner {
    /// The member of a region that does just what this condition does, if there is one.
    pub(super) fn unnest(&mut self, condition: &Expr) -> Planned<Option<Member>> {
        let (kind, call) = match condition {
            Expr::Apply(Operation::Not, operands) => (JoinKind::Anti, &operands[0]),
            _ => (JoinKind::Semi, condition),
        };
        let Expr::Apply(Operation::Subquery(index), operands) = call else {
            return Ok(None);
        };
        let subqueries = self.subqueries();
        let subquery = &subqueries[*index];
        let is_joinable = match subquery.kind {
            SubqueryKind::Exists => !subquery.slots.is_empty(),
            SubqueryKind::In => kind == JoinKind::Semi,
            SubqueryKind::Scalar | SubqueryKind::Any(_) | SubqueryKind::Or => false,
        };
        if !is_joinable || !call.reads_columns() || self.is_volatile(call) {
            return Ok(None);
        }
        let (arguments, subject) = operands.split_at(subquery.slots.len());
        let bindings: Vec<Binding> = (subquery.slots.iter().copied())
            .zip(arguments.iter().cloned())
            .collect();
        let (core, filter, outputs) = peel(&subquery.relation);
        if reads_slots(&mut core.clone(), &bindings) {
            return Ok(None);
        }
        let core = self.lower_part(core)?;
        let named = |expr: &Expr| fill_slots(&core.name(expr), &bindings);
        let (linking, own): (Vec<_>, Vec<_>) =
            (filter.into_iter().flat_map(conjuncts)).partition(|it| reads_any(it, &bindings));
        let mut on: Vec<_> = linking.into_iter().map(named).collect();
        for (place, subject) in subject.iter().enumerate() {
            let output = named(outputs.map_or(&Expr::Column(place), |it| &it[place]));
            on.push(compare(output, Comparison::Equal, subject.clone()));
        }
        let own = own.into_iter().map(named).collect();
        let member = Member::inner(self.filtered(core, own)?);
        Ok(Some(Member { kind, on, ..member }))
    }
}

/// What a subquery selects from, its WHERE and its outputs. Order and duplicates do not matter.
pub(super) fn peel(relation: &Relation) -> (&Relation, Option<&Expr>, Option<&[Expr]>) {
    match relation {
        Relation::Sort { input, .. } => peel(input),
        Relation::Distinct { input, on } if on.len() == input.width() => peel(input),
        Relation::Project { input, outputs } => match &**input {
            Relation::Filter { input, condition } => (input, Some(condition), Some(outputs)),
            other => (other, None, Some(outputs)),
        },
        Relation::Filter { input, condition } => (input, Some(condition), None),
        other => (other, None, None),
    }
}

pub(super) fn reads_slots(relation: &mut Relation, bindings: &[Binding]) -> bool {
    relation
        .exprs_mut()
        .iter()
        .any(|it| reads_any(it, bindings))
        || (relation.inputs_mut().into_iter()).any(|it| reads_slots(it, bindings))
}

pub(super) fn reads_any(expr: &Expr, bindings: &[Binding]) -> bool {
    match expr {
        Expr::Parameter(index) => bindings.iter().any(|(slot, _)| slot == index),
        _ => expr.operands().iter().any(|it| reads_any(it, bindings)),
    }
}
