//! A percentile's fraction is evaluated once for each group, after all of the group's rows.
//!
//! An aggregate's arguments are evaluated for each row. So if the fraction has effects, the aggregate
//! only collects the group's values, and a subquery over those takes the percentile:
//!
//! ```text
//! percentile_disc(f()) WITHIN GROUP (ORDER BY v)
//!
//! (SELECT percentile_disc($1) WITHIN GROUP (ORDER BY v) FROM unnest($2) v)   with f(), array_agg(ROW(v))
//! ```

use types::{Aggregate, AggregateFunction, Expr, Operation, Pattern, Type};

use crate::algebra::{Limit, ProjectSet, Relation, SetCall, SubqueryKind};
use crate::scope::{Capture, Scope, Typed};
use crate::{Bound, ResultColumn};

/// A percentile that is taken once its group is complete.
pub(super) struct LatePercentile {
    /// Of the aggregate that collects its values, among those of the query.
    place: usize,
    aggregate: Aggregate,
    /// That of the array of those values.
    collected: Type,
}

impl Scope<'_> {
    /// Replaces each percentile whose fraction has effects by an aggregate that collects its values.
    pub(super) fn put_off_fractions(
        &mut self,
        aggregates: &mut [Aggregate],
    ) -> Bound<Vec<LatePercentile>> {
        let mut late = Vec::new();
        for (place, aggregate) in aggregates.iter_mut().enumerate() {
            let Some(ty) =
                ranked_type(aggregate).filter(|_| self.has_effects(&aggregate.arguments[0]))
            else {
                continue;
            };
            let value = Typed::new(aggregate.arguments[1].clone(), ty);
            let row = self.record(vec![(value, ResultColumn::new("value", ty))]);
            let (mut collector, (collected, _)) = self.plain_aggregate("array_agg", vec![row])?;
            collector.filter = aggregate.filter.take();
            late.push(LatePercentile {
                place,
                aggregate: std::mem::replace(aggregate, collector),
                collected,
            });
        }
        Ok(late)
    }

    /// Puts each percentile in the place of its values. The aggregates of `groups` begin at column `first`.
    pub(super) fn take_percentiles(
        &mut self,
        groups: Relation,
        first: usize,
        late: Vec<LatePercentile>,
    ) -> Bound<Relation> {
        if late.is_empty() {
            return Ok(groups);
        }
        let mut row = super::rewrite::columns_of(&groups);
        for LatePercentile {
            place,
            mut aggregate,
            collected,
        } in late
        {
            let [fraction, values] = [aggregate.arguments[0].clone(), row[first + place].clone()]
                .map(|value| Capture {
                    slot: self.inputs.slot(),
                    value,
                });
            let array = Typed::new(Expr::Parameter(values.slot), collected);
            let each = self.plain_call("unnest", vec![array], &[])?;
            aggregate
                .arguments
                .fill(Expr::Apply(Operation::Field(0), vec![Expr::Column(0)]));
            aggregate.arguments[0] = Expr::Parameter(fraction.slot);
            let percentile = Relation::Aggregate {
                input: Box::new(Relation::ProjectSet(Box::new(ProjectSet {
                    input: Relation::unit(),
                    calls: vec![SetCall::in_from(each.expr, 1)],
                    ordinality: false,
                }))),
                keys: Vec::new(),
                aggregates: vec![aggregate],
            };
            let captures = vec![fraction, values];
            row[first + place] =
                self.call_subquery(SubqueryKind::Scalar, percentile, captures, Vec::new())?;
        }
        // `OFFSET 0` keeps `HAVING` from dropping a group first.
        Ok(Relation::Limit(Box::new(Limit {
            input: groups.project(row),
            offset: Some(Expr::Constant(0.into())),
            count: None,
            ties: None,
            is_repeated: false,
        })))
    }
}

/// The type of the values that it ranks, if it is a percentile.
fn ranked_type(aggregate: &Aggregate) -> Option<Type> {
    let AggregateFunction::Collect(function, returns) = aggregate.function else {
        return None;
    };
    let declared = function.declaration();
    match &declared.parameters[..] {
        _ if !declared.within_group => None,
        [fraction, _] if fraction.pattern == Pattern::Exactly(Type::Double) => Some(returns),
        [_fractions, _] => returns.element(),
        _ => None,
    }
}
