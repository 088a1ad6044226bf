//! Answers the subqueries in expressions.
//!
//! A correlated one is run for each distinct list of arguments in a batch. Any other is run once,
//! when it is first needed, and its answer is kept. So is one with effects whose arguments are the same
//! for all the rows of the query around it, until that query moves on to another outer row.

use std::cell::RefCell;
use std::rc::Rc;

use base::HashSet;
use binder::algebra::SubqueryKind;
use planner::Subquery;
use types::{Columns, SqlError, SqlState, Value};

use super::evaluate::with_slots;
use super::gather::Repeats;
use super::memory::MemoryReservation;
use super::stream::Pair;
use super::{Context, Parameters, Row, Stream};
use crate::Failure;

/// What is needed of a subquery's rows.
pub enum Answer {
    Value(Value),
    Members(Members),
    Rows(
        Vec<Row>,
        #[expect(dead_code, reason = "held until dropped")] MemoryReservation,
    ),
}

/// The rows that IN looks among.
#[derive(Default)]
pub struct Members {
    whole: HashSet<Row>,
    with_nulls: HashSet<Row>,
    reservation: MemoryReservation,
}

impl Context<'_> {
    /// The value of a call, if that is known without running anything.
    pub(super) fn recall_subquery(
        &self,
        index: usize,
        operands: &[Value],
    ) -> Result<Option<Value>, SqlError> {
        let kept = self.run.kept.answer(index);
        Ok(match kept.get().map(Rc::as_ref) {
            Some(Answer::Value(value)) => Some(value.clone()),
            Some(Answer::Members(members)) => members.recall(operands),
            Some(Answer::Rows(..)) | None => None,
        })
    }

    pub(super) async fn run_subquery(
        &self,
        index: usize,
        mut calls: Vec<Row>,
    ) -> Result<Vec<Value>, Failure> {
        let subquery = &self.run.plan_context.subqueries[index];
        let subject_of = |operands: &mut Row| operands.split_off(subquery.slots.len());
        let subjects: Vec<Row> = calls.iter_mut().map(subject_of).collect();
        let answer = |arguments| Box::pin(self.answer(subquery, arguments));
        let answers = if subquery.slots.is_empty() || !subquery.outer_slots.is_empty() {
            let (kept, count) = (self.run.kept.answer(index), calls.len());
            let first = || answer(calls.swap_remove(0));
            vec![kept.get_or_try_init(first).await?.clone(); count]
        } else {
            let reservation = RefCell::new(MemoryReservation::default());
            let counted = |arguments| async {
                let answer = answer(arguments).await?;
                if let Answer::Value(value) = &*answer {
                    reservation.borrow_mut().add_value(value);
                    reservation.borrow_mut().check(self)?;
                }
                Ok(answer)
            };
            (self.look_up_each(calls, Repeats::of(&subquery.node), counted)).await?
        };
        let mut values = Vec::with_capacity(answers.len());
        for (answer, subject) in answers.iter().zip(&subjects) {
            values.push(Box::pin(self.apply(&subquery.kind, answer, subject)).await?);
        }
        Ok(values)
    }

    /// The parameters with which a correlated query runs for one outer row, whose values fill `slots`.
    /// Forgets the answers that were kept for the row before.
    pub(super) fn for_outer_row(
        &self,
        parameters: &Parameters,
        slots: impl Iterator<Item = usize> + Clone,
        values: Row,
    ) -> Parameters {
        for (index, subquery) in self.run.plan_context.subqueries.iter().enumerate() {
            if (subquery.outer_slots.iter()).any(|read| slots.clone().any(|it| it == *read)) {
                self.run.kept.forget_answer(index);
            }
        }
        with_slots(parameters, slots, values)
    }

    async fn answer(&self, subquery: &Subquery, arguments: Row) -> Result<Rc<Answer>, Failure> {
        let slots = subquery.slots.iter().copied();
        let parameters = self.for_outer_row(&self.run.parameters, slots, arguments);
        let mut stream = Stream::open(&subquery.node, &parameters);
        Ok(Rc::new(match subquery.kind {
            SubqueryKind::Exists => {
                stream.will_stop_early(self, Some(1));
                Answer::Value(stream.take(self, 1).await?.is_some().into())
            }
            SubqueryKind::Scalar => Answer::Value(only_value(self, stream).await?),
            SubqueryKind::Or => Answer::Value(any_truth(self, stream).await?),
            SubqueryKind::In => Answer::Members(Members::of(self, stream).await?),
            SubqueryKind::Any(_) => {
                let (rows, reservation) = stream.collect(self).await?;
                Answer::Rows(rows, reservation)
            }
        }))
    }

    async fn apply(
        &self,
        kind: &SubqueryKind,
        answer: &Answer,
        subject: &[Value],
    ) -> Result<Value, Failure> {
        let (test, rows) = match (kind, answer) {
            (_, Answer::Value(value)) => return Ok(value.clone()),
            (_, Answer::Members(members)) => {
                if let Some(value) = members.recall(subject) {
                    return Ok(value);
                }
                self.breathe(members.whole.len() + members.with_nulls.len());
                return Ok(members.search(subject));
            }
            (SubqueryKind::Any(test), Answer::Rows(rows, _)) => (std::slice::from_ref(test), rows),
            (_, Answer::Rows(..)) => unreachable!("only ANY keeps its rows"),
        };
        let mut otherwise = Value::Boolean(false);
        for rows in rows.chunks(self.batch_rows()) {
            let pairs: Vec<_> = rows.iter().map(|row| Pair(subject, row)).collect();
            for truth in self.evaluate(test, &pairs, &self.run.parameters).await? {
                match truth.column(0)? {
                    Value::Boolean(true) => return Ok(true.into()),
                    Value::Null => otherwise = Value::Null,
                    _ => {}
                }
            }
            self.breathe(rows.len());
        }
        Ok(otherwise)
    }
}

async fn only_value(cx: &Context<'_>, mut stream: Stream) -> Result<Value, Failure> {
    let Some(rows) = stream.take(cx, 2).await? else {
        return Ok(Value::Null);
    };
    if rows.len() > 1 || stream.take(cx, 1).await?.is_some() {
        let message = "more than one row returned by a subquery used as an expression";
        return Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, message).into());
    }
    Ok(rows[0].column(0)?)
}

async fn any_truth(cx: &Context<'_>, mut stream: Stream) -> Result<Value, Failure> {
    let mut otherwise = Value::Boolean(false);
    stream.will_stop_early(cx, None);
    while let Some(rows) = stream.take(cx, 1).await? {
        match rows[0].column(0)? {
            Value::Boolean(true) => return Ok(true.into()),
            Value::Null => otherwise = Value::Null,
            _ => {}
        }
    }
    Ok(otherwise)
}

impl Members {
    async fn of(cx: &Context<'_>, mut stream: Stream) -> Result<Self, Failure> {
        let mut members = Self::default();
        while let Some(rows) = stream.next(cx).await? {
            for row in rows {
                let set = match row.iter().any(Value::is_null) {
                    true => &mut members.with_nulls,
                    false => &mut members.whole,
                };
                if !set.contains(&row) {
                    members.reservation.add_key(&row);
                    set.insert(row);
                }
            }
            members.reservation.check(cx)?;
        }
        Ok(members)
    }

    /// The answer, unless it takes a [search](Self::search).
    fn recall(&self, subject: &[Value]) -> Option<Value> {
        if self.whole.contains(subject) {
            return Some(true.into());
        }
        let has_nulls = !self.with_nulls.is_empty() || subject.iter().any(Value::is_null);
        (!has_nulls || subject.len() == 1).then(|| match has_nulls {
            true => self.search(subject),
            false => false.into(),
        })
    }

    /// Null if a member differs from the subject only where either has a null, and else false.
    fn search(&self, subject: &[Value]) -> Value {
        let might_equal = |member: &Row| {
            (member.iter().zip(subject)).all(|(a, b)| a.is_null() || b.is_null() || a == b)
        };
        let might = self.with_nulls.iter().any(might_equal)
            || subject.iter().any(Value::is_null) && self.whole.iter().any(might_equal);
        (!might).then_some(false).into()
    }
}
