//! Operators, and the forms that stand for comparisons: IN, BETWEEN, IS NULL, IS DISTINCT FROM.
//!
//! Each of those also takes rows, which it compares a pair of values at a time.

use base::effort::progress;
use parser::ast::{Expression, Literal, SubqueryUse};
use types::{Comparison, Expr, Operation, SqlError, Test, Type, signature};

use crate::Bound;
use crate::coerce::types_of;
use crate::collation::Derivation;
use crate::inputs::EFFORT_FOR_A_NODE;
use crate::scope::{Clause, Scope, Typed, syntax_error};

pub fn boolean(operation: Operation, operands: Vec<Expr>) -> Typed {
    Typed::new(Expr::Apply(operation, operands), Type::Boolean)
}

fn not(test: Expr) -> Expr {
    Expr::Apply(Operation::Not, vec![test])
}

/// Joins tests with AND or OR, unless there is only one.
fn joined(connective: Operation, tests: Vec<Expr>) -> Typed {
    match <[Expr; 1]>::try_from(tests) {
        Ok([only]) => Typed::new(only, Type::Boolean),
        Err(tests) => boolean(connective, tests),
    }
}

impl Scope<'_> {
    pub fn infix(&mut self, name: &str, left: &Expression, right: &Expression) -> Bound<Typed> {
        let (left, right) = match (left, right) {
            (Expression::Row(left), Expression::Row(right)) => {
                (self.row_values(left)?, self.row_values(right)?)
            }
            (Expression::Row(left), Expression::Subquery(right))
                if right.usage == SubqueryUse::Scalar =>
            {
                // As with IN, PostgreSQL finds the mistakes in the subquery first.
                let right = self.row_subquery(&right.query)?;
                (self.row_values(left)?, right)
            }
            _ => {
                let operands = vec![self.bind(left)?, self.bind(right)?];
                return self.apply_operator(name, operands);
            }
        };
        Ok(Typed::new(
            self.compare_rows(name, left, right)?,
            Type::Boolean,
        ))
    }

    pub fn apply_operator(&mut self, name: &str, operands: Vec<Typed>) -> Bound<Typed> {
        progress(EFFORT_FOR_A_NODE);
        let signature = self.operator(name, &types_of(&operands))?;
        let collation = Derivation::among(&operands)?;
        let modifier = self.domain_returned(signature.function, &operands);
        let operands = self.convert_arguments(operands, &signature)?;
        let expr = Expr::Apply(self.collated(signature.callee, collation)?, operands);
        Ok(Typed {
            modifier,
            ..Typed::new(expr, signature.returns).deriving(collation)
        })
    }

    /// Two operands as `=` would take them.
    fn comparable(&mut self, operands: Vec<Typed>) -> Bound<(Vec<Expr>, Type)> {
        let signature = self.operator("=", &types_of(&operands))?;
        Derivation::among(&operands)?.check_comparable()?;
        Ok((
            self.convert_arguments(operands, &signature)?,
            signature.parameters[0],
        ))
    }

    pub fn null_if(&mut self, pair: &[Expression; 2]) -> Bound<Typed> {
        let mut operands = self.bind_all(pair)?;
        let Typed {
            ty: own, modifier, ..
        } = operands[0];
        // A domain is compared as its base type, and so comes out as that.
        let is_domain = own.is_some_and(|ty| self.resolver.domain_base(ty, modifier) == own);
        let modifier = modifier.filter(|_| !is_domain);
        operands[0].modifier = modifier;
        let (first, collation) = (operands[0].clone(), Derivation::among(&operands)?);
        let (mut operands, common) = self.comparable(operands)?;
        // A local time that the zone's clocks skip would not come back from being made a moment.
        if let (Some(Type::Date | Type::Timestamp), Type::TimestampTz) = (own, common) {
            operands[0] = first.expr;
            operands.push(Expr::time_zone());
            let expr = Expr::Apply(Operation::NullIf, operands);
            return Ok(Typed { expr, ..first });
        }
        let value = Expr::Apply(Operation::NullIf, operands);
        // PostgreSQL compares these across types, so the first is not converted.
        let ty = match (own, common) {
            (Some(own), _) if own.is_integer() && common.is_integer() => {
                return Ok(Typed::new(value, own));
            }
            (Some(Type::Name), Type::Text) => {
                return Ok(Typed::new(value, Type::Name).deriving(collation));
            }
            (Some(own @ Type::Real), Type::Double)
            | (Some(own @ (Type::Date | Type::Timestamp)), _) => own,
            _ => common,
        };
        let modifier = modifier.filter(|_| own == Some(ty));
        Ok(Typed {
            modifier,
            ..Typed::new(value.cast(common, ty), ty).deriving(collation)
        })
    }

    pub fn is_distinct(&mut self, pair: &[Expression; 2]) -> Bound<Typed> {
        let (left, right) = match pair {
            [Expression::Literal(Literal::Null), value]
            | [value, Expression::Literal(Literal::Null)] => {
                let test = Expr::Apply(Operation::IsNull, vec![self.bind(value)?.expr]);
                return Ok(boolean(Operation::Not, vec![test]));
            }
            [Expression::Row(left), Expression::Row(right)] => {
                (self.row_values(left)?, self.row_values(right)?)
            }
            [left, right] => (vec![self.bind(left)?], vec![self.bind(right)?]),
        };
        if left.len() != right.len() {
            return Err(syntax_error("unequal number of entries in row expressions"));
        }
        let tests = left.into_iter().zip(right).map(|(left, right)| {
            Ok(Expr::Apply(
                Operation::IsDistinctFrom,
                self.comparable(vec![left, right])?.0,
            ))
        });
        Ok(joined(Operation::Or, tests.collect::<Bound<_>>()?))
    }

    /// A row is null if all its values are.
    pub fn is_null(&mut self, value: &Expression) -> Bound<Typed> {
        self.null_test(value, Operation::RowIsNull)
    }

    /// A row is not null if none of its values is.
    pub fn is_not_null(&mut self, value: &Expression) -> Bound<Typed> {
        self.null_test(value, Operation::RowIsNotNull)
    }

    /// Tests each field apart where that repeats no work, since shards and indexes can serve such
    /// tests. Any other row is given whole to `of_row`.
    fn null_test(&mut self, value: &Expression, of_row: Operation) -> Bound<Typed> {
        let parts = match value {
            Expression::Row(values) => {
                (self.row_values(values)?.into_iter().map(|it| it.expr)).collect()
            }
            _ => {
                let whole = self.bind(value)?;
                match self.contents(&whole)? {
                    Some(contents) if self.may_test_fields(&whole.expr) => contents,
                    None if whole.ty != Some(Type::Record) => vec![whole.expr],
                    _ => return self.test_whole_row(whole.expr, of_row),
                }
            }
        };
        let test = |part| match (Expr::Apply(Operation::IsNull, vec![part]), of_row) {
            (is_null, Operation::RowIsNull) => is_null,
            (is_null, _) => not(is_null),
        };
        Ok(joined(
            Operation::And,
            parts.into_iter().map(test).collect(),
        ))
    }

    /// Whether each field of `row` may be taken from a copy of it.
    fn may_test_fields(&self, row: &Expr) -> bool {
        match (row, self.clause()) {
            (Expr::Apply(Operation::Record, _), _) => true,
            (_, Clause::Stored(_)) => !self.is_unrepeatable(row),
            _ => !self.is_costly_to_repeat(row),
        }
    }

    fn test_whole_row(&mut self, row: Expr, test: Operation) -> Bound<Typed> {
        if let Clause::Stored(place) = self.clause()
            && self.resolver.cluster_version() < base::ClusterVersion::V8
        {
            let feature = format!("a null test of a volatile or anonymous record in {place}");
            return Err(SqlError::unsupported(feature).with_hint("Finalize the upgrade first."));
        }
        Ok(boolean(test, vec![row]))
    }

    /// The candidates that read no column are given one type, if there are several and they have one.
    /// Each of the others is compared in its own way.
    pub fn is_among(&mut self, subject: &Expression, candidates: &[Expression]) -> Bound<Typed> {
        if matches!(subject, Expression::Row(_)) {
            let tests = candidates
                .iter()
                .map(|it| Ok(self.infix("=", subject, it)?.expr));
            return Ok(joined(Operation::Or, tests.collect::<Bound<_>>()?));
        }
        let (needle, mut others) = (self.bind(subject)?, self.bind_all(candidates)?);
        let has_effects = |it: &Typed| self.has_effects(&it.expr);
        let (is_bound_again, is_eager) = (has_effects(&needle), others.iter().any(has_effects));
        let is_fixed = |it: &Typed| !it.expr.reads_columns();
        let mut fixed = vec![needle.clone()];
        fixed.extend(others.iter().filter(|it| is_fixed(it)).cloned());
        let mut tests = Vec::new();
        match signature::common_type("IN", &types_of(&fixed)) {
            Ok(common) if fixed.len() > 2 && common.element().is_none() => {
                others.retain(|it| !is_fixed(it));
                tests.push(self.is_in_list(fixed, common, is_eager)?);
            }
            // Calls are made in the order written. The other order is that of stored indexes.
            _ if is_bound_again || is_eager => {}
            _ => others.sort_by_key(is_fixed),
        }
        self.inputs
            .count_expressions(others.len().saturating_mul(needle.expr.node_count()))?;
        for candidate in others {
            // As in PostgreSQL, each comparison evaluates the subject anew.
            let needle = match is_bound_again && !tests.is_empty() {
                true => self.bind(subject)?,
                false => needle.clone(),
            };
            tests.push(self.apply_operator("=", vec![needle, candidate])?.expr);
        }
        Ok(joined(Operation::Or, tests))
    }

    /// Whether the first of `values` is among the others, which are given the type `common`. If
    /// `is_eager`, those are all evaluated first, as PostgreSQL's are.
    fn is_in_list(&mut self, mut values: Vec<Typed>, common: Type, is_eager: bool) -> Bound<Expr> {
        let compared = self
            .operator("=", &[values[0].ty, Some(common)])?
            .parameters[0];
        Derivation::among(&values)?.check_comparable()?;
        let mut operands = vec![self.convert(values.remove(0), compared)?];
        for candidate in values {
            progress(EFFORT_FOR_A_NODE);
            operands.push(self.convert(candidate, common)?.cast(common, compared));
        }
        let Some(array) = compared.array().filter(|_| is_eager) else {
            return Ok(Expr::Apply(Operation::In, operands));
        };
        let list = operands.split_off(1);
        operands.push(Expr::Apply(Operation::Array(array), list));
        let any = Operation::Any(Test::Compare(Comparison::Equal));
        Ok(Expr::Apply(any, operands))
    }
}
