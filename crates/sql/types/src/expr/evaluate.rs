//! Walks an expression. The forms that treat null specially, or skip operands, are all here.

use std::cmp::Ordering;
use std::mem::discriminant;

use base::effort::{pause, spend};
use smallvec::SmallVec;

use super::{cast, fold, style, subscript};
use crate::effort::{self, BYTE, Held};
use crate::json::Jsonb;
use crate::signature::Coercion;
use crate::time::Style;
use crate::{Array, Columns, Comparison, Expr, Operation, Record, SqlError, Test, Type, Value};

impl Expr {
    #[inline]
    pub fn evaluate<R: Columns + ?Sized>(
        &self,
        row: &R,
        parameters: &[Value],
    ) -> Result<Value, SqlError> {
        let held = Held::default();
        Scope {
            row,
            parameters,
            held,
        }
        .value(self)
    }

    /// Adds the value of each of `exprs` to `values`.
    pub fn evaluate_each<R: Columns + ?Sized>(
        exprs: &[Self],
        row: &R,
        parameters: &[Value],
        values: &mut Vec<Value>,
    ) -> Result<(), SqlError> {
        let mut held = Held::default();
        values.reserve_exact(exprs.len());
        for expr in exprs {
            let value = expr.evaluate(row, parameters)?;
            held.add(value.size_bytes())?;
            values.push(value);
        }
        Ok(())
    }

    /// Evaluates an expression that reads no column.
    pub fn evaluate_alone(&self, parameters: &[Value]) -> Result<Value, SqlError> {
        self.evaluate::<[Value]>(&[], parameters)
    }

    /// Whether this condition is true, rather than false or null.
    pub fn holds<R: Columns + ?Sized>(
        &self,
        row: &R,
        parameters: &[Value],
    ) -> Result<bool, SqlError> {
        Ok(self.evaluate(row, parameters)?.truth()? == Some(true))
    }
}

struct Scope<'a, R: ?Sized> {
    row: &'a R,
    parameters: &'a [Value],
    /// The operands that the operations further out have so far.
    held: Held,
}

impl<R: Columns + ?Sized> Scope<'_, R> {
    fn apply(&self, operation: Operation, operands: &[Expr]) -> Result<Value, SqlError> {
        if let Operation::SortedIn | Operation::SortedSwitch = operation {
            return self.search(operation, operands);
        }
        spend(operands.len() * size_of::<Value>());
        pause();
        let truths = || operands.iter().map(|operand| self.truth(operand));
        match (operation, operands) {
            (Operation::And, _) => settle(false, truths()),
            (Operation::Or, _) => settle(true, truths()),
            (Operation::Written(_) | Operation::Collate(_) | Operation::Omitted, [operand]) => {
                self.value(operand)
            }
            (Operation::Once(id), [operand]) => self.row.once(id, operand, &|| self.value(operand)),
            (Operation::Case, _) => self.case(operands),
            (Operation::Switch, [subject, arms @ ..]) => self.switch(subject, arms),
            (Operation::Coalesce, _) => self.present(operands).next().unwrap_or(Ok(Value::Null)),
            (Operation::Greatest, _) => self.extreme(Ordering::Greater, operands),
            (Operation::Least, _) => self.extreme(Ordering::Less, operands),
            (Operation::In, [needle, candidates @ ..]) => {
                let needle = self.value(needle)?;
                let inner = self.holding(&needle)?;
                let is_needle = |it| Comparison::Equal.test(&needle, &inner.value(it)?);
                settle(true, candidates.iter().map(is_needle))
            }
            (Operation::Arithmetic(arithmetic, ty), [left, right]) => {
                match self.pair(left, right)? {
                    both @ [Value::Numeric(_), _] => {
                        effort::call(&both, move |it| arithmetic.apply(ty, &it[0], &it[1]))
                    }
                    [left, right] => arithmetic.apply(ty, &left, &right),
                }
            }
            (Operation::Compare(comparison), [left, right]) => {
                let [left, right] = self.pair(left, right)?;
                Ok(comparison.test(&left, &right)?.into())
            }
            (Operation::Guarded(..) | Operation::EachGuarded, [value, guards @ ..]) => {
                self.guarded(operation, value, guards)
            }
            (Operation::Cast(to), [text, now @ Expr::Apply(..), zone]) => {
                self.read_time(to, [text, now, zone])
            }
            _ => self.apply_eagerly(operation, operands),
        }
    }

    /// An index's function has no clock, and the default settings. So asking for the time refuses it any input
    /// that its writer's session may read otherwise, such as `05/06/2026`. A constant is read as a literal is.
    #[inline(never)]
    fn read_time(&self, to: crate::Type, [text, now, zone]: [&Expr; 3]) -> Result<Value, SqlError> {
        let is_constant = matches!(text, Expr::Constant(_));
        let [text, zone] = self.pair(text, zone)?;
        let is_plain = matches!(to, crate::Type::Date | crate::Type::Timestamp)
            && (text.is_null() || text.as_text().is_some_and(begins_with_an_iso_date));
        let (cast, operands) = (Operation::Cast(to), [text, zone].map(Expr::Constant));
        if is_constant || is_plain {
            match self.apply_eagerly(cast, &operands) {
                Err(error) if error.state == crate::SqlState::FEATURE_NOT_SUPPORTED => {}
                outcome => return outcome,
            }
        }
        let [text, zone] = operands;
        self.apply_eagerly(cast, &[text, now.clone(), zone])
    }

    #[inline(never)]
    fn search(&self, operation: Operation, operands: &[Expr]) -> Result<Value, SqlError> {
        let (subject, entries) = operands.split_first().ok_or_else(SqlError::ill_typed)?;
        let subject = self.value(subject)?;
        pause();
        match (operation, entries) {
            (Operation::SortedSwitch, [arms @ .., otherwise]) => {
                let arm = fold::find(arms.as_chunks().0, &subject);
                self.value(arm.map_or(otherwise, |[_, then]| then))
            }
            _ if fold::find::<1>(entries.as_chunks().0, &subject).is_some() => Ok(true.into()),
            (_, [Expr::Constant(Value::Null), ..]) => Ok(Value::Null),
            _ => Ok((!subject.is_null()).then_some(false).into()),
        }
    }

    #[inline(never)]
    fn guarded(
        &self,
        operation: Operation,
        value: &Expr,
        guards: &[Expr],
    ) -> Result<Value, SqlError> {
        let value = self.value(value)?;
        let subjects = match operation {
            Operation::EachGuarded => value.as_array().map_or(&[][..], Array::elements),
            _ => std::slice::from_ref(&value),
        };
        let ask = &|request, operands: &[Value]| self.row.ask(request, operands);
        let (parameters, held) = (self.parameters, self.holding(&value)?.held);
        for subject in subjects {
            let row = &Judged { subject, ask };
            for guard in guards {
                Scope {
                    row,
                    parameters,
                    held,
                }
                .value(guard)?;
            }
        }
        Ok(value)
    }

    /// Kept apart, so that the commonest operations need no room for a list of values.
    #[inline(never)]
    fn apply_eagerly(&self, operation: Operation, operands: &[Expr]) -> Result<Value, SqlError> {
        let mut values = SmallVec::<[_; 3]>::new();
        let mut inner = Scope { ..*self };
        for operand in operands {
            let value = inner.value(operand)?;
            // As in PostgreSQL, the subscripts of a null array are not evaluated.
            if values.is_empty()
                && value.is_null()
                && matches!(operation, Operation::Subscript | Operation::Slice)
            {
                return Ok(value);
            }
            inner.held.add(value.size_bytes())?;
            values.push(value);
        }
        match operation {
            Operation::Subject(_) => self.row.ask(operation, &[]),
            Operation::Service(_) | Operation::Subquery(_) => self.row.ask(operation, &values),
            _ => effort::call(&values, move |values| compute(operation, values)),
        }
    }

    #[inline]
    fn value(&self, expr: &Expr) -> Result<Value, SqlError> {
        match expr {
            Expr::Column(index) => self.row.column(*index),
            Expr::Parameter(index) => self.parameters.column(*index),
            Expr::Constant(value) => Ok(value.clone()),
            Expr::Apply(operation, operands) => self.apply(*operation, operands),
        }
    }

    /// The scope for what is computed while `value` is kept.
    #[inline]
    fn holding(&self, value: &Value) -> Result<Self, SqlError> {
        let mut inner = Scope { ..*self };
        inner.held.add(value.size_bytes())?;
        Ok(inner)
    }

    #[inline]
    fn pair(&self, left: &Expr, right: &Expr) -> Result<[Value; 2], SqlError> {
        let left = self.value(left)?;
        let right = match right {
            Expr::Apply(..) => self.holding(&left)?.value(right)?,
            _ => self.value(right)?,
        };
        Ok([left, right])
    }

    fn truth(&self, expr: &Expr) -> Result<Option<bool>, SqlError> {
        self.value(expr)?.truth()
    }

    /// The values of `operands` that are not null, each evaluated when it is asked for.
    fn present(&self, operands: &[Expr]) -> impl Iterator<Item = Result<Value, SqlError>> {
        let values = operands.iter().map(|operand| self.value(operand));
        values.filter(|value| !matches!(value, Ok(Value::Null)))
    }

    fn case(&self, operands: &[Expr]) -> Result<Value, SqlError> {
        let (arms, [otherwise]) = operands.as_chunks() else {
            return Err(SqlError::ill_typed());
        };
        for [when, then] in arms {
            if self.truth(when)? == Some(true) {
                return self.value(then);
            }
        }
        self.value(otherwise)
    }

    fn switch(&self, subject: &Expr, operands: &[Expr]) -> Result<Value, SqlError> {
        let (arms, [otherwise]) = operands.as_chunks() else {
            return Err(SqlError::ill_typed());
        };
        let subject = self.value(subject)?;
        let inner = self.holding(&subject)?;
        for [equal, then] in arms {
            if Comparison::Equal.test(&subject, &inner.value(equal)?)? == Some(true) {
                return inner.value(then);
            }
        }
        inner.value(otherwise)
    }

    fn extreme(&self, direction: Ordering, operands: &[Expr]) -> Result<Value, SqlError> {
        operands.iter().try_fold(Value::Null, |best, operand| {
            let value = self.holding(&best)?.value(operand)?;
            let is_better = compare(&value, &best)?.map_or(best.is_null(), |it| it == direction);
            Ok(if is_better { value } else { best })
        })
    }
}

type Ask<'a> = dyn Fn(Operation, &[Value]) -> Result<Value, SqlError> + 'a;

/// What a guard can read: its subject, and the coordinator's answers.
struct Judged<'a> {
    subject: &'a Value,
    ask: &'a Ask<'a>,
}

impl Columns for Judged<'_> {
    fn column(&self, _: usize) -> Result<Value, SqlError> {
        Err(SqlError::ill_typed())
    }

    fn ask(&self, request: Operation, operands: &[Value]) -> Result<Value, SqlError> {
        match request {
            Operation::Subject(_) => Ok(self.subject.clone()),
            _ => (self.ask)(request, operands),
        }
    }
}

/// Three-valued `OR` if `decisive` is true, and `AND` if it is false.
fn settle(
    decisive: bool,
    truths: impl Iterator<Item = Result<Option<bool>, SqlError>>,
) -> Result<Value, SqlError> {
    let mut otherwise = Some(!decisive);
    for truth in truths {
        match truth? {
            Some(truth) if truth == decisive => return Ok(decisive.into()),
            Some(_) => {}
            None => otherwise = None,
        }
    }
    Ok(otherwise.into())
}

/// Charges for an operation whose operands are all known, and carries it out.
fn compute(operation: Operation, values: &[Value]) -> Result<Value, SqlError> {
    match operation {
        // These look at a small part of their operands, or charge as they go.
        Operation::Function(..)
        | Operation::IsNull
        | Operation::Subscript
        | Operation::Field(_)
        | Operation::Any(_)
        | Operation::All(_) => {}
        _ => effort::read(values),
    }
    let result = operate(operation, values)?;
    spend(BYTE * result.size_bytes());
    Ok(result)
}

fn operate(operation: Operation, values: &[Value]) -> Result<Value, SqlError> {
    Ok(match (operation, values) {
        (Operation::Function(function, ty), _) => function.call(ty, values)?,
        _ if operation.is_strict() && values.iter().any(Value::is_null) => Value::Null,
        (Operation::Not, [value]) => value.truth()?.map(|truth| !truth).into(),
        (Operation::IsNull, [value]) => value.is_null().into(),
        (Operation::RowIsNull, [row]) => fields_or_null(row).iter().all(Value::is_null).into(),
        (Operation::RowIsNotNull, [row]) => (!fields_or_null(row).contains(&Value::Null)).into(),
        (Operation::IsTrue, [value]) => (value.truth()? == Some(true)).into(),
        (Operation::IsFalse, [value]) => (value.truth()? == Some(false)).into(),
        (Operation::IsDistinctFrom, [left, right]) => {
            let differ = Comparison::NotEqual.test(left, right)?;
            differ.unwrap_or(left.is_null() != right.is_null()).into()
        }
        (Operation::NullIf, [value, other]) => unless_equal(value, value, other)?,
        (Operation::NullIf, [local, moment, zone]) => {
            let converted = cast(local, Type::TimestampTz, &style(zone)?)?;
            unless_equal(local, &converted, moment)?
        }
        (Operation::Cast(to), [value]) => cast(value, to, &Style::default())?,
        (Operation::Cast(to), [value, zone]) => cast(value, to, &style(zone)?)?,
        (Operation::Cast(to), [value, now, zone]) => {
            let now = now.as_timestamp();
            cast(
                value,
                to,
                &Style {
                    now,
                    ..style(zone)?
                },
            )?
        }
        (Operation::Fit(ty, to), [value]) => to.fit(ty, value.clone(), Coercion::Assignment)?,
        (Operation::Cut(ty, to), [value]) => to.fit(ty, value.clone(), Coercion::Explicit)?,
        (Operation::Any(_) | Operation::All(_), [_, Value::Null]) => Value::Null,
        (Operation::Any(test), [value, Value::Array(array)]) => {
            settle(true, test.each(value, array))?
        }
        (Operation::All(test), [value, Value::Array(array)]) => {
            settle(false, test.each(value, array))?
        }
        (Operation::Array(ty), _) => Array::list(ty, values.to_vec())?.into(),
        (Operation::Matrix(ty), _) => Array::stack(ty, values)?.into(),
        (Operation::Subscript, [whole, subscripts @ ..]) => subscript::element(whole, subscripts)?,
        (Operation::Slice, [Value::Array(array), bounds @ ..]) => {
            subscript::slice(array, bounds)?.into()
        }
        (Operation::Store(Type::Jsonb), [whole, part, path @ ..]) => {
            Jsonb::store(whole, part, path)?.into()
        }
        (Operation::Store(ty), [array, element, subscripts @ ..]) => {
            subscript::store(ty, array.as_array(), element, subscripts)?.into()
        }
        (Operation::Record, [values @ .., Value::Record(template)]) => {
            Record::new(template.fields().clone(), values.to_vec())?.into()
        }
        (Operation::Field(index), [Value::Record(record)]) => record.values().column(index)?,
        _ => return Err(SqlError::ill_typed()),
    })
}

/// What a null test of a record looks at: its fields, or else the null that stands in its place.
fn fields_or_null(row: &Value) -> &[Value] {
    match row {
        Value::Record(record) => record.values(),
        null => std::slice::from_ref(null),
    }
}

fn unless_equal(value: &Value, left: &Value, right: &Value) -> Result<Value, SqlError> {
    Ok(match Comparison::Equal.test(left, right)? {
        Some(true) => Value::Null,
        _ => value.clone(),
    })
}

impl Test {
    fn each(
        self,
        value: &Value,
        array: &Array,
    ) -> impl Iterator<Item = Result<Option<bool>, SqlError>> {
        array.elements().iter().map(move |element| match self {
            Self::Compare(comparison) => comparison.test(value, element),
            Self::Function(function) => function
                .call(Type::Boolean, &[value.clone(), element.clone()])?
                .truth(),
        })
    }
}

/// `None` if either is null.
fn compare(left: &Value, right: &Value) -> Result<Option<Ordering>, SqlError> {
    if left.is_null() || right.is_null() {
        return Ok(None);
    }
    if discriminant(left) != discriminant(right) {
        return Err(SqlError::ill_typed());
    }
    if let (Value::Record(left), Value::Record(right)) = (left, right) {
        left.check_comparable(right)?;
    }
    spend(left.size_bytes().min(right.size_bytes()));
    Ok(Some(left.cmp(right)))
}

impl Comparison {
    fn test(self, left: &Value, right: &Value) -> Result<Option<bool>, SqlError> {
        Ok(compare(left, right)?.map(|order| match self {
            Self::Equal => order.is_eq(),
            Self::NotEqual => order.is_ne(),
            Self::Less => order.is_lt(),
            Self::LessOrEqual => order.is_le(),
            Self::Greater => order.is_gt(),
            Self::GreaterOrEqual => order.is_ge(),
        }))
    }
}

/// Whether it is `YYYY-MM-DD`, and then at most a time of day.
fn begins_with_an_iso_date(text: &str) -> bool {
    let shape = text
        .bytes()
        .map(|it| if it.is_ascii_digit() { b'0' } else { it });
    shape.clone().take(10).eq(*b"0000-00-00") && shape.skip(10).all(|it| b"0 :.TZ+-".contains(&it))
}
