//! Each kind of expression, and among them literals and the conditional forms.

use std::slice::from_ref;

use types::{Expr, Operation, SqlError, SqlState, Type, Value, wire};

use crate::Bound;
use crate::between::Bounds;
use crate::coerce::common_modifier;
use crate::collation::Derivation;
use crate::comparison::boolean;
use crate::query::{check_ordered, replace};
use crate::scope::{Clause, Scope, Typed};
use parser::ast::{Case, Expression, Literal};

/// One level of the parser's tree becomes at most this many of ours, so shards will take them all.
const MAX_LEVELS_EACH: usize = 5;
const _: () = assert!(MAX_LEVELS_EACH * parser::MAX_NESTING <= Expr::MAX_DEPTH);

impl Scope<'_> {
    pub fn bind(&mut self, expression: &Expression) -> Bound<Typed> {
        let calls_beside = std::mem::take(&mut self.written_calls);
        let value = match self.choices {
            None => self.bind_node(expression),
            Some(_) => self.noting(expression, |it| it.bind_node(expression)),
        };
        let written_calls = std::mem::replace(&mut self.written_calls, calls_beside);
        let value = value?;
        self.written_calls += self.check_not_copied(&value.expr, written_calls)?;
        Ok(value)
    }

    fn bind_node(&mut self, expression: &Expression) -> Bound<Typed> {
        self.inputs.count_expressions(1)?;
        match expression {
            Expression::Literal(bits @ Literal::Bits(_)) => {
                let mut bits = literal(bits)?;
                self.mark_type(&mut bits.expr, Type::Bit);
                Ok(bits)
            }
            Expression::Literal(value) => literal(value),
            Expression::Column(name) if let Some(value) = self.domain_value(name) => Ok(value),
            Expression::Parameter(index) => self.parameter(*index),
            Expression::Column(name) => self.column(name),
            Expression::WholeRow(table, _) => self.whole_row(table),
            Expression::Subquery(subquery) => self.subquery(subquery),
            Expression::Grouping(keys) => self.grouping(keys),
            Expression::Default => Err(SqlError::new(
                SqlState::SYNTAX_ERROR,
                "DEFAULT is not allowed in this context",
            )),
            Expression::Operator(name, operands) => match &operands[..] {
                [left, right] => self.infix(name, left, right),
                _ => self
                    .bind_all(operands)
                    .and_then(|it| self.apply_operator(name, it)),
            },
            Expression::Quantified(name, quantifier, pair) => {
                self.quantified(name, *quantifier, pair)
            }
            Expression::Collate(value, collation) => self.collate(value, collation),
            Expression::Array(elements) => self.array(elements, None),
            Expression::Row(values) => self.row_constructor(values),
            Expression::Subscript(whole, subscripts) => self.subscript(whole, subscripts),
            Expression::Field(record, Some(name)) => self.field(record, name),
            Expression::Field(_, None) => {
                Err(SqlError::unsupported("row expansion via \"*\" here"))
            }
            Expression::Call(call) if let Some(value) = self.call_on_user_type(call)? => Ok(value),
            Expression::Call(call) => self.call(call),
            Expression::Cast(value, name) => self.cast(value, name),
            Expression::And(operands) => self.connective("AND", Operation::And, operands),
            Expression::Or(operands) => self.connective("OR", Operation::Or, operands),
            Expression::Not(operand) => self.connective("NOT", Operation::Not, from_ref(operand)),
            Expression::IsNull(operand) => self.is_null(operand),
            Expression::IsNotNull(operand) => self.is_not_null(operand),
            Expression::IsTruth(operand, truth) => self.is_truth(operand, *truth),
            Expression::IsDistinct(pair) => self.is_distinct(pair),
            Expression::NullIf(pair) => self.null_if(pair),
            Expression::In(subject, candidates) => self.is_among(subject, candidates),
            Expression::Between(all) => self.between(all, Bounds::InOrder),
            Expression::BetweenEither(operands) => self.between(operands, Bounds::EitherWay),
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
        if let Some(variable) = self.numbered_variable(index)? {
            return Ok(variable);
        }
        let expr = Expr::Parameter(index);
        Ok(match self.inputs.parameter(index) {
            Some(ty) if let Some((sent, domain)) = self.resolver.domain_declared_as(ty) => {
                self.read_as_domain(Typed::new(expr, sent), domain)?
            }
            Some(ty) => Typed::new(self.read_parameter(index, ty)?, ty),
            None => Typed::unknown(expr),
        })
    }

    fn is_truth(&mut self, operand: &Expression, truth: Option<bool>) -> Bound<Typed> {
        let (name, test) = match truth {
            Some(true) => ("IS TRUE", Operation::IsTrue),
            Some(false) => ("IS FALSE", Operation::IsFalse),
            None => ("IS UNKNOWN", Operation::IsNull),
        };
        Ok(boolean(test, vec![self.condition(name, operand)?]))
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

    fn choice(
        &mut self,
        name: &str,
        operation: Operation,
        operands: &[Expression],
    ) -> Bound<Typed> {
        let operands = self.bind_all(operands)?;
        let modifier = operands[0].ty.and_then(|ty| common_modifier(&operands, ty));
        let collation = Derivation::among(&operands)?;
        let (operands, ty) = self.unify(name, operands)?;
        if operation != Operation::Coalesce {
            check_ordered(ty)?;
            collation.check_comparable()?;
        }
        Ok(Typed {
            modifier,
            ..Typed::new(Expr::Apply(operation, operands), ty).deriving(collation)
        })
    }

    fn case(&mut self, case: &Case) -> Bound<Typed> {
        let (mut conditions, mut results) = (Vec::new(), Vec::new());
        let mut bound_once: Option<Typed> = None;
        for (when, then) in &case.arms {
            conditions.push(match &case.subject {
                None => self.condition("CASE/WHEN", when)?,
                Some(subject) => {
                    let uses = self.inputs.variable_uses.len();
                    let subject = bound_once.take().map_or_else(|| self.bind(subject), Ok)?;
                    // It is written once, however often it is bound.
                    if !results.is_empty() {
                        self.inputs.variable_uses.truncate(uses);
                    }
                    self.inputs.count_expressions(subject.expr.node_count())?;
                    bound_once = self.is_bound_once(&subject.expr).then(|| subject.clone());
                    let collation = subject.collation.implicit();
                    let (subject, ty) = self.settle(subject)?;
                    let pair = vec![
                        Typed::new(subject, ty).deriving(collation),
                        self.bind(when)?,
                    ];
                    self.apply_operator("=", pair)?.expr
                }
            });
            results.push(self.bind(then)?);
        }
        let null = Expression::Literal(Literal::Null);
        results.push(self.bind(case.otherwise.as_ref().unwrap_or(&null))?);
        // The ELSE has the first say in their type.
        results.rotate_right(1);
        let modifier = results[0].ty.and_then(|ty| common_modifier(&results, ty));
        let collation = Derivation::among(&results)?;
        let (mut results, ty) = self.unify("CASE", results)?;
        let otherwise = results.remove(0);
        let subject = match bound_once {
            Some(subject) => self.take_subject(subject.expr, &mut conditions)?,
            None => None,
        };
        let operation = if subject.is_some() {
            Operation::Switch
        } else {
            Operation::Case
        };
        let arms = conditions
            .into_iter()
            .zip(results)
            .flat_map(<[Expr; 2]>::from);
        let expr = Expr::Apply(
            operation,
            subject.into_iter().chain(arms).chain([otherwise]).collect(),
        );
        Ok(Typed {
            modifier,
            ..Typed::new(expr, ty).deriving(collation)
        })
    }

    /// Whether all the arms of a CASE must share one evaluation of this subject.
    fn is_bound_once(&self, subject: &Expr) -> bool {
        match self.clause() {
            Clause::Stored(_) => self.has_effects(subject),
            _ => {
                self.is_costly_to_repeat(subject)
                    || subject.contains(&|it| matches!(it, Operation::Subquery(_)))
            }
        }
    }

    /// Turns `subject = a`, `subject = b` into `a`, `b`, and gives the subject as they compare it. If
    /// they compare it in different ways, they stay whole and share it.
    fn take_subject(&mut self, subject: Expr, tests: &mut [Expr]) -> Bound<Option<Expr>> {
        let compared = tests[0].operands()[0].clone();
        let is_alike = |test: &Expr| matches!(test, Expr::Apply(Operation::Compare(_), sides) if sides[0] == compared);
        if tests.iter().all(is_alike) {
            for test in tests {
                *test = test.operands()[1].clone();
            }
            return Ok(Some(compared));
        }
        if let Clause::Stored(place) = self.clause() {
            let feature = format!("CASE of a volatile value against several types in {place}");
            return Err(SqlError::unsupported(feature)
                .with_hint("Cast each WHEN to the type of the value."));
        }
        let shared = self.share(subject.clone());
        for test in tests {
            if let Expr::Apply(_, sides) = test {
                replace(&mut sides[0], &mut |part| {
                    (*part == subject).then(|| shared.clone())
                });
            }
        }
        Ok(None)
    }
}

fn literal(literal: &Literal) -> Bound<Typed> {
    let (value, ty) = match literal {
        Literal::Null => (Value::Null, None),
        Literal::String(text) => (text.as_str().into(), None),
        Literal::Boolean(truth) => ((*truth).into(), Some(Type::Boolean)),
        Literal::Integer(integer) => (i64::from(*integer).into(), Some(Type::Integer)),
        Literal::Bits(digits) => (wire::parse(Type::Bit, digits)?, Some(Type::Bit)),
        Literal::Number(digits) => number(digits).map(|(value, ty)| (value, Some(ty)))?,
    };
    Ok(Typed {
        ty,
        ..Typed::unknown(Expr::Constant(value))
    })
}

/// A number as it was written, in the narrowest type that holds it.
pub fn number(digits: &str) -> Bound<(Value, Type)> {
    Ok(match digits.parse::<i64>() {
        Ok(integer) if i32::try_from(integer).is_ok() => (integer.into(), Type::Integer),
        Ok(integer) => (integer.into(), Type::BigInt),
        Err(_) => {
            let (digits, style) = (digits.as_bytes(), &Default::default());
            let number = wire::read(Type::Numeric, wire::Format::Text, digits, style)?;
            (number, Type::Numeric)
        }
    })
}
