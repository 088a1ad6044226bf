//! Operators, and the forms that stand for comparisons: IN, BETWEEN, IS NULL, IS DISTINCT FROM.
//!
//! Each of those also takes rows, which it compares a pair of values at a time.

use base::effort::progress;
use parser::ast::{Expression, Literal, SubqueryUse};
use types::{Expr, Operation, SqlError, Type, signature};

use crate::Bound;
use crate::coerce::types_of;
use crate::collation::Derivation;
use crate::inputs::EFFORT_FOR_A_NODE;
use crate::scope::{Scope, Typed, syntax_error};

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
        Ok(joined(Operation::And, self.null_tests(value)?))
    }

    /// A row is not null if none of its values is.
    pub fn is_not_null(&mut self, value: &Expression) -> Bound<Typed> {
        Ok(joined(
            Operation::And,
            self.null_tests(value)?.into_iter().map(not).collect(),
        ))
    }

    fn null_tests(&mut self, value: &Expression) -> Bound<Vec<Expr>> {
        let parts = match value {
            Expression::Row(values) => {
                (self.row_values(values)?.into_iter().map(|it| it.expr)).collect()
            }
            _ => {
                let whole = self.bind(value)?;
                match self.contents(&whole)? {
                    Some(contents) => contents,
                    None if whole.ty == Some(Type::Record) => {
                        return Err(SqlError::unsupported(
                            "IS NULL of a record whose fields are not known",
                        ));
                    }
                    None => vec![whole.expr],
                }
            }
        };
        let test = |part| Expr::Apply(Operation::IsNull, vec![part]);
        Ok(parts.into_iter().map(test).collect())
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
        let (needle, candidates) = (self.bind(subject)?, self.bind_all(candidates)?);
        let (mut others, mut fixed): (Vec<_>, Vec<_>) = candidates
            .into_iter()
            .partition(|it| it.expr.reads_columns());
        let mut tests = Vec::new();
        fixed.insert(0, needle.clone());
        match signature::common_type("IN", &types_of(&fixed)) {
            Ok(common) if fixed.len() > 2 && common.element().is_none() => {
                let compared = self.operator("=", &[needle.ty, Some(common)])?.parameters[0];
                Derivation::among(&fixed)?.check_comparable()?;
                let mut operands = vec![self.convert(needle.clone(), compared)?];
                for candidate in fixed.drain(1..) {
                    progress(EFFORT_FOR_A_NODE);
                    operands.push(self.convert(candidate, common)?.cast(common, compared));
                }
                tests.push(Expr::Apply(Operation::In, operands));
            }
            _ => others.extend(fixed.drain(1..)),
        }
        self.inputs
            .count_expressions(others.len().saturating_mul(needle.expr.node_count()))?;
        for candidate in others {
            tests.push(
                self.apply_operator("=", vec![needle.clone(), candidate])?
                    .expr,
            );
        }
        Ok(joined(Operation::Or, tests))
    }

    pub fn between(
        &mut self,
        subject: &Expression,
        low: &Expression,
        high: &Expression,
    ) -> Bound<Typed> {
        let sides = vec![
            self.infix(">=", subject, low)?.expr,
            self.infix("<=", subject, high)?.expr,
        ];
        Ok(boolean(Operation::And, sides))
    }
}
