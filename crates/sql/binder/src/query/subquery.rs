//! Queries inside expressions.

use parser::ast::{self, Expression, SubqueryUse};
use types::{Comparison, Expr, Operation, SqlError, SqlState, Type};

use super::Query;
use super::rewrite::{contains, replace, shift_left};
use super::sets::holds_set;
use crate::Bound;
use crate::algebra::{Relation, Subquery, SubqueryKind};
use crate::scope::{Boundary, Capture, Clause, Scope, Typed, syntax_error};

/// A query that is bound, and the outer values that it reads.
pub(super) type Correlated = (Query, Vec<Capture>);

/// What a row must do to settle a comparison with a subquery: pass it for `ANY`, or fail it for `ALL`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sought {
    Pass,
    Failure,
}

impl Sought {
    /// The condition that `test` has this outcome.
    pub fn of(self, test: Expr) -> Expr {
        match self {
            Self::Pass => test,
            Self::Failure => Expr::Apply(Operation::Not, vec![test]),
        }
    }
}

impl Scope<'_> {
    pub fn subquery(&mut self, written: &ast::Subquery) -> Bound<Typed> {
        let may_repeat = !(matches!(self.clause(), Clause::Plain(_)) || self.level().in_aggregate);
        let mut known = self.level().subqueries.iter();
        if may_repeat
            && let Some((_, value, name)) = known.find(|known| known.0 == *written).cloned()
        {
            if self.choices.is_some() {
                // Its names stand elsewhere in the text, and so must be noted too.
                self.new_subquery(written)?;
            }
            self.subquery_names.insert(written, name);
            return Ok(value);
        }
        let value = self.new_subquery(written)?;
        if may_repeat && !self.has_effects(&value.expr) {
            let name = self
                .subquery_names
                .get(&std::ptr::from_ref(written))
                .cloned();
            let known = (written.clone(), value.clone(), name.unwrap_or_default());
            self.level_mut().subqueries.push(known);
        }
        Ok(value)
    }

    /// The columns of a query that gives at most one row. They are null if it gives none.
    pub fn row_subquery(&mut self, query: &ast::Query) -> Bound<Vec<Typed>> {
        let (query, captures) = self.correlated(query)?;
        let mut row = self.record(query.values(0).into_iter().zip(query.columns).collect());
        let relation = query.relation.project(vec![row.expr]);
        let call = self.call_subquery(SubqueryKind::Scalar, relation, captures, Vec::new())?;
        row.expr = self.share(call);
        let fields = self.fields(&row)?.into_iter().flatten();
        Ok(fields.map(|(value, _)| value).collect())
    }

    /// Makes a subquery of `value`, which reads no columns, so that it is evaluated once each time
    /// that this level's query runs.
    pub(super) fn once_for_all_rows(&mut self, mut value: Expr) -> Bound<Expr> {
        let outer = self.outer_values_in(&value).into_iter();
        let captures = Vec::from_iter(outer.map(|value| Capture {
            slot: self.inputs.slot(),
            value,
        }));
        replace(&mut value, &mut |part| {
            let capture = captures.iter().find(|it| it.value == *part)?;
            Some(Expr::Parameter(capture.slot))
        });
        let row = Relation::Values(vec![vec![value]]);
        self.call_subquery(SubqueryKind::Scalar, row, captures, Vec::new())
    }

    fn correlated(&mut self, query: &ast::Query) -> Bound<Correlated> {
        if let Clause::Stored(place) = self.clause() {
            let message = format!("cannot use subquery in {place}");
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        let reads = self.working_reads.len();
        let bound = self.descend(Boundary::Closed, |scope| scope.query_here(query))?;
        self.forbid_recursion(reads, "a subquery").map(|()| bound)
    }

    fn new_subquery(&mut self, written: &ast::Subquery) -> Bound<Typed> {
        let ast::Subquery { usage, query } = written;
        let (query, captures) = self.correlated(query)?;
        let test = match (usage, &query.columns[..]) {
            (SubqueryUse::Scalar, [column]) => {
                self.subquery_names.insert(written, column.name.clone());
                let value =
                    self.call_subquery(SubqueryKind::Scalar, query.relation, captures, Vec::new())?;
                return Ok(column.typed(value));
            }
            (SubqueryUse::Array, [_]) => return self.array_subquery((query, captures)),
            (SubqueryUse::Scalar | SubqueryUse::Array, _) => {
                return Err(syntax_error("subquery must return only one column"));
            }
            (SubqueryUse::Exists, _) => {
                // Nothing looks at its select list, so that must have no effects either.
                let rows = match query.relation {
                    Relation::Project { input, outputs }
                        if outputs.iter().any(|it| self.has_effects(it)) =>
                    {
                        *input
                    }
                    rows => rows,
                };
                self.call_subquery(SubqueryKind::Exists, rows, captures, Vec::new())?
            }
            (SubqueryUse::Any(subject, operator), _) => {
                self.any((query, captures), subject, operator, Sought::Pass)?
            }
            (SubqueryUse::All(subject, operator), _) => Sought::Failure.of(self.any(
                (query, captures),
                subject,
                operator,
                Sought::Failure,
            )?),
        };
        Ok(Typed::new(test, Type::Boolean))
    }

    fn array_subquery(&mut self, (query, captures): Correlated) -> Bound<Typed> {
        let (aggregate, (ty, _)) = self.plain_aggregate("array_agg", query.values(0))?;
        let relation = Relation::Aggregate {
            input: Box::new(query.relation),
            keys: Vec::new(),
            aggregates: vec![aggregate],
        };
        let array = self.call_subquery(SubqueryKind::Scalar, relation, captures, Vec::new())?;
        let empty = Expr::Constant(types::Array::list(ty, Vec::new())?.into());
        // A stack of the arrays of a domain is not of that domain.
        let modifier = query.columns[0].modifier;
        let is_kept =
            self.resolver.domain_base(ty, modifier) != Some(ty) || self.keeps_old_choices();
        Ok(Typed {
            modifier: modifier.filter(|_| is_kept),
            collation: query.columns[0].collation.implicit().for_result(ty),
            ..Typed::new(Expr::Apply(Operation::Coalesce, vec![array, empty]), ty)
        })
    }

    /// Whether the comparison with `subject` has the outcome `sought` for any row.
    fn any(
        &mut self,
        (query, captures): Correlated,
        subject: &[Expression],
        operator: &str,
        sought: Sought,
    ) -> Bound<Expr> {
        let subject = self.bind_all(subject)?;
        let width = subject.len();
        if query.columns.len() != width {
            let how = if query.columns.len() > width {
                "many"
            } else {
                "few"
            };
            return Err(syntax_error(format!("subquery has too {how} columns")));
        }
        let is_volatile = subject.iter().any(|it| self.is_unrepeatable(&it.expr))
            && !subject.iter().any(|it| holds_set(&it.expr));
        let is_hashed = (operator, sought) == ("=", Sought::Pass)
            && !captures.iter().any(|it| it.value.reads_columns());
        if is_volatile && !is_hashed {
            return self.any_by_each_row((query, captures), subject, operator, sought);
        }
        if is_volatile && captures.is_empty() {
            return self.unless_empty(query, |scope, query| {
                scope.any_at_once((query, captures), subject, operator, sought)
            });
        }
        self.any_at_once((query, captures), subject, operator, sought)
    }

    /// The same, with the subject evaluated once, before any row is looked at.
    fn any_at_once(
        &mut self,
        (query, captures): Correlated,
        subject: Vec<Typed>,
        operator: &str,
        sought: Sought,
    ) -> Bound<Expr> {
        let width = subject.len();
        // The test reads the subject as columns, except where it has yet to give one a type.
        let (mut values, mut left) = (Vec::new(), Vec::new());
        for (position, mut value) in subject.into_iter().enumerate() {
            values.push(value.expr.clone());
            if value.ty.is_some() {
                value.expr = Expr::Column(position);
            }
            left.push(value);
        }
        let (operator, sought) = match (operator, sought) {
            ("<>", Sought::Failure) => ("=", Sought::Pass),
            other => other,
        };
        let test = sought.of(self.compare_rows(operator, left, query.values(width))?);
        let Some((mut subject, mut row)) = equated(&test, width) else {
            return self.call_subquery(SubqueryKind::Any(test), query.relation, captures, values);
        };
        for value in &mut subject {
            replace(value, &mut |part| match part {
                Expr::Column(position) => Some(values[*position].clone()),
                _ => None,
            });
        }
        row.iter_mut().for_each(|value| shift_left(value, width));
        let relation = query.relation.project(row);
        self.call_subquery(SubqueryKind::In, relation, captures, subject)
    }

    pub(crate) fn call_subquery(
        &mut self,
        kind: SubqueryKind,
        mut relation: Relation,
        captures: Vec<Capture>,
        subject: Vec<Expr>,
    ) -> Bound<Expr> {
        let height = self.budget.height(&mut relation)?;
        self.budget.subquery_heights.push(height);
        let has_effects = self.relation_has_effects(&mut relation);
        let captures = captures.into_iter().map(|it| (it.slot, it.value));
        let (slots, mut operands): (Vec<_>, Vec<_>) = captures.unzip();
        let outer_slot = |value: &Expr| match value {
            Expr::Parameter(slot) if has_effects => Some(*slot),
            _ => None,
        };
        let outer_slots: Option<_> = operands.iter().map(outer_slot).collect();
        operands.iter().for_each(|it| self.note_calls_in(it));
        operands.extend(subject);
        let call = Operation::Subquery(self.nested.subqueries.len());
        self.nested.subqueries.push(Subquery {
            kind,
            relation,
            slots,
            has_effects,
            outer_slots: outer_slots.unwrap_or_default(),
        });
        self.note_call(call);
        Ok(Expr::Apply(call, operands))
    }
}

/// If `test` only equates values of the subject with values of the row, both lists.
fn equated(test: &Expr, width: usize) -> Option<(Vec<Expr>, Vec<Expr>)> {
    let tests = match test {
        Expr::Apply(Operation::And, tests) => tests,
        _ => std::slice::from_ref(test),
    };
    let reads = |expr: &Expr, in_row: bool| {
        contains(
            expr,
            &|it| matches!(it, Expr::Column(at) if (*at >= width) == in_row),
        )
    };
    let sides = |test: &Expr| match test {
        Expr::Apply(Operation::Compare(Comparison::Equal), sides)
            if !reads(&sides[0], true) && !reads(&sides[1], false) =>
        {
            Some((sides[0].clone(), sides[1].clone()))
        }
        _ => None,
    };
    tests.iter().map(sides).collect()
}
