//! Literals, operators and the conditional forms.

use value::{Expr, Operation, SqlError, SqlState, Type, Value, signature, wire};

use crate::Bound;
use crate::coerce::types_of;
use crate::scope::{Clause, Scope, Typed};
use syntax::ast::{Case, Expression, Literal};

/// One level of the parser's tree becomes at most this many of ours, so shards will take them all.
const MAX_LEVELS_EACH: usize = 5;
const _: () = assert!(MAX_LEVELS_EACH * syntax::MAX_NESTING <= Expr::MAX_DEPTH);

fn boolean(operation: Operation, operands: Vec<Expr>) -> Typed {
    Typed::new(Expr::Apply(operation, operands), Type::Boolean)
}

impl Scope<'_> {
    pub fn bind(&mut self, expression: &Expression) -> Bound<Typed> {
        self.inputs.count_expressions(1)?;
        match expression {
            Expression::Literal(value) => literal(value),
            Expression::Parameter(index) => self.parameter(*index),
            Expression::Column(name) => self.column(name),
            Expression::WholeRow(table) => self.whole_row(table),
            Expression::Subquery(subquery) => self.subquery(subquery),
            Expression::Grouping(keys) => self.grouping(keys),
            Expression::Default => Err(SqlError::new(
                SqlState::SYNTAX_ERROR,
                "DEFAULT is not allowed in this context",
            )),
            Expression::Operator(name, operands) => self.operator(name, operands),
            Expression::Call(call) => self.call(call),
            Expression::Cast(value, name) => self.cast(value, name),
            Expression::And(operands) => self.connective("AND", Operation::And, operands),
            Expression::Or(operands) => self.connective("OR", Operation::Or, operands),
            Expression::Not(operand) => Ok(boolean(
                Operation::Not,
                vec![self.condition("NOT", operand)?],
            )),
            Expression::IsNull(operand) => {
                Ok(boolean(Operation::IsNull, vec![self.bind(operand)?.expr]))
            }
            Expression::IsTruth(operand, truth) => {
                let (name, test) = match truth {
                    Some(true) => ("IS TRUE", Operation::IsTrue),
                    Some(false) => ("IS FALSE", Operation::IsFalse),
                    None => ("IS UNKNOWN", Operation::IsNull),
                };
                Ok(boolean(test, vec![self.condition(name, operand)?]))
            }
            Expression::IsDistinct(pair) => {
                Ok(boolean(Operation::IsDistinctFrom, self.comparable(pair)?.0))
            }
            Expression::NullIf(pair) => {
                let (operands, ty) = self.comparable(pair)?;
                Ok(Typed::new(Expr::Apply(Operation::NullIf, operands), ty))
            }
            Expression::In(subject, candidates) => self.is_among(subject, candidates),
            Expression::Between(operands) => {
                let [subject, low, high] = &**operands;
                self.between(subject, low, high)
            }
            Expression::BetweenEither(operands) => {
                let [subject, one, other] = &**operands;
                let ways = vec![
                    self.between(subject, one, other)?.expr,
                    self.between(subject, other, one)?.expr,
                ];
                Ok(boolean(Operation::Or, ways))
            }
            Expression::Case(case) => self.case(case),
            Expression::Coalesce(operands) => {
                self.choice("COALESCE", Operation::Coalesce, operands)
            }
            Expression::Greatest(operands) => {
                self.choice("GREATEST", Operation::Greatest, operands)
            }
            Expression::Least(operands) => self.choice("LEAST", Operation::Least, operands),
        }
    }

    pub fn bind_all<'e>(
        &mut self,
        expressions: impl IntoIterator<Item = &'e Expression>,
    ) -> Bound<Vec<Typed>> {
        expressions
            .into_iter()
            .map(|expression| self.bind(expression))
            .collect()
    }

    fn parameter(&mut self, index: usize) -> Bound<Typed> {
        if let Clause::Stored(_) = self.clause() {
            let message = format!("there is no parameter ${}", index + 1);
            return Err(SqlError::new(SqlState::UNDEFINED_PARAMETER, message));
        }
        Ok(Typed {
            expr: Expr::Parameter(index),
            ty: self.inputs.parameter(index),
            modifier: None,
        })
    }

    fn operator<'e>(
        &mut self,
        name: &str,
        operands: impl IntoIterator<Item = &'e Expression>,
    ) -> Bound<Typed> {
        let operands = self.bind_all(operands)?;
        self.apply_operator(name, operands)
    }

    pub fn apply_operator(&mut self, name: &str, operands: Vec<Typed>) -> Bound<Typed> {
        let signature = signature::operator(name, &types_of(&operands))?;
        let operands = self.convert_arguments(operands, &signature)?;
        Ok(Typed::new(
            Expr::Apply(signature.callee, operands),
            signature.returns,
        ))
    }

    /// Two operands as `=` would take them, and the type that the first then has.
    fn comparable(&mut self, pair: &[Expression; 2]) -> Bound<(Vec<Expr>, Type)> {
        let operands = self.bind_all(pair)?;
        let signature = signature::operator("=", &types_of(&operands))?;
        // Integers are compared across widths, with no conversion.
        let ty = match (operands[0].ty, signature.parameters[0]) {
            (Some(own), common) if own.is_integer() && common.is_integer() => own,
            (_, common) => common,
        };
        Ok((self.convert_arguments(operands, &signature)?, ty))
    }

    fn connective(
        &mut self,
        name: &str,
        operation: Operation,
        operands: &[Expression],
    ) -> Bound<Typed> {
        let operands = operands.iter().map(|operand| self.condition(name, operand));
        Ok(boolean(operation, operands.collect::<Bound<_>>()?))
    }

    fn is_among(&mut self, subject: &Expression, candidates: &[Expression]) -> Bound<Typed> {
        let operands = self.bind_all([subject].into_iter().chain(candidates))?;
        if signature::common_type("IN", &types_of(&operands)).is_ok() {
            return Ok(boolean(Operation::In, self.unify("IN", operands)?.0));
        }
        // With no type in common, each pair may still be comparable, or shows which is not.
        let tests = candidates
            .iter()
            .map(|candidate| Ok(self.operator("=", [subject, candidate])?.expr));
        Ok(boolean(Operation::Or, tests.collect::<Bound<_>>()?))
    }

    fn between(
        &mut self,
        subject: &Expression,
        low: &Expression,
        high: &Expression,
    ) -> Bound<Typed> {
        let sides = vec![
            self.operator(">=", [subject, low])?.expr,
            self.operator("<=", [subject, high])?.expr,
        ];
        Ok(boolean(Operation::And, sides))
    }

    fn choice(
        &mut self,
        name: &str,
        operation: Operation,
        operands: &[Expression],
    ) -> Bound<Typed> {
        let operands = self.bind_all(operands)?;
        let (operands, ty) = self.unify(name, operands)?;
        Ok(Typed::new(Expr::Apply(operation, operands), ty))
    }

    fn case(&mut self, case: &Case) -> Bound<Typed> {
        let (mut conditions, mut results) = (Vec::new(), Vec::new());
        for (when, then) in &case.arms {
            conditions.push(match &case.subject {
                None => self.condition("CASE/WHEN", when)?,
                Some(subject) => {
                    let subject = self.bind(subject)?;
                    let (subject, ty) = self.settle(subject)?;
                    let pair = vec![Typed::new(subject, ty), self.bind(when)?];
                    self.apply_operator("=", pair)?.expr
                }
            });
            results.push(self.bind(then)?);
        }
        let null = Expression::Literal(Literal::Null);
        results.push(self.bind(case.otherwise.as_ref().unwrap_or(&null))?);
        let (mut results, ty) = self.unify("CASE", results)?;
        let otherwise = results.pop();
        let arms = conditions
            .into_iter()
            .zip(results)
            .flat_map(<[Expr; 2]>::from);
        Ok(Typed::new(
            Expr::Apply(Operation::Case, arms.chain(otherwise).collect()),
            ty,
        ))
    }
}

fn literal(literal: &Literal) -> Bound<Typed> {
    let (value, ty) = match literal {
        Literal::Null => (Value::Null, None),
        Literal::String(text) => (text.as_str().into(), None),
        Literal::Boolean(truth) => ((*truth).into(), Some(Type::Boolean)),
        Literal::Integer(integer) => (i64::from(*integer).into(), Some(Type::Integer)),
        Literal::Number(digits) => number(digits).map(|(value, ty)| (value, Some(ty)))?,
    };
    Ok(Typed {
        expr: Expr::Constant(value),
        ty,
        modifier: None,
    })
}

/// A number as it was written, in the narrowest type that holds it.
pub fn number(digits: &str) -> Bound<(Value, Type)> {
    Ok(match digits.parse::<i64>() {
        Ok(integer) if i32::try_from(integer).is_ok() => (integer.into(), Type::Integer),
        Ok(integer) => (integer.into(), Type::BigInt),
        Err(_) => (wire::parse(Type::Numeric, digits)?, Type::Numeric),
    })
}

/// Whether two expressions always give the same answer, down to a numeric's trailing zeros.
pub fn identical(left: &Expr, right: &Expr) -> bool {
    fn same_digits(left: &Expr, right: &Expr) -> bool {
        match (left, right) {
            (Expr::Constant(Value::Numeric(left)), Expr::Constant(Value::Numeric(right))) => {
                left.to_string() == right.to_string()
            }
            _ => left
                .operands()
                .iter()
                .zip(right.operands())
                .all(|(left, right)| same_digits(left, right)),
        }
    }
    left == right && same_digits(left, right)
}
