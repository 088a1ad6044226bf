//! Evaluates expressions over a batch of rows, where they may call services and subqueries.
//!
//! The evaluator is the shards' own, and cannot wait. So a call that needs waiting for *suspends*
//! its row. When every row has ended or been suspended, those calls are answered together, and the
//! rows are replayed: the k-th call of a row gets the k-th answer that it was given. CASE stays
//! lazy, and nothing is called twice.

use std::borrow::Cow;
use std::cell::RefCell;
use std::mem;

use base::HashSet;
use planner::Binding;
use types::{Columns, Expr, Held, OnceId, Operation, Service, SqlError, Value, Volatility};

use super::memory::MemoryReservation;
use super::services::oid_named;
use super::{Context, Parameters, Row};
use crate::Failure;

/// How far one row has got.
#[derive(Default)]
struct Progress {
    values: Row,
    held: Held,
    calls: RefCell<Calls>,
}

impl Progress {
    fn reserve_in(&mut self, reservation: &mut MemoryReservation) {
        reservation.add(&self.values);
        let calls = self.calls.get_mut();
        reservation.add(&calls.answers);
        for shared in &calls.shared {
            reservation.add_value(&shared.value);
        }
    }
}

/// Those of the expression that a row is at.
#[derive(Default)]
struct Calls {
    answers: Vec<Value>,
    /// How many of those this replay has used.
    replayed: usize,
    suspended: Option<(Operation, Row)>,
    /// What each [`Operation::Once`] has given this row, in any of its expressions.
    shared: Vec<SharedValue>,
}

struct SharedValue {
    id: u32,
    /// Two copies of one view have the same ids, and differ only in the columns that they read.
    operand: Expr,
    value: Value,
}

struct Replay<'a, 'c, R: ?Sized> {
    cx: &'a Context<'c>,
    row: &'a R,
    calls: &'a RefCell<Calls>,
}

impl<R: Columns + ?Sized> Columns for Replay<'_, '_, R> {
    fn column(&self, index: usize) -> Result<Value, SqlError> {
        self.row.column(index)
    }

    fn ask(&self, operation: Operation, operands: &[Value]) -> Result<Value, SqlError> {
        let calls = &mut *self.calls.borrow_mut();
        if calls.replayed == calls.answers.len() {
            let answer = match operation {
                Operation::Service(service) => {
                    (self.cx.run.fetcher).note(service, &self.cx.session_state.variables);
                    self.cx.services().answer(service, operands)?
                }
                Operation::Subquery(index) => self.cx.recall_subquery(index, operands)?,
                _ => return Err(SqlError::internal("only a call can be asked for")),
            };
            let Some(answer) = answer else {
                calls.suspended = Some((operation, operands.to_vec()));
                return Err(SqlError::internal("suspended"));
            };
            calls.answers.push(answer);
        }
        calls.replayed += 1;
        Ok(calls.answers[calls.replayed - 1].clone())
    }

    fn once(
        &self,
        OnceId(id): OnceId,
        operand: &Expr,
        evaluate: &dyn Fn() -> Result<Value, SqlError>,
    ) -> Result<Value, SqlError> {
        let is_copy = |it: &&SharedValue| it.id == id && it.operand == *operand;
        if let Some(known) = self.calls.borrow().shared.iter().find(is_copy) {
            return Ok(known.value.clone());
        }
        let earlier_calls = self.calls.borrow().replayed;
        let value = evaluate()?;
        let calls = &mut *self.calls.borrow_mut();
        // Later replays will not enter the operand, and so will not ask for its answers.
        calls.answers.truncate(earlier_calls);
        calls.replayed = earlier_calls;
        calls.shared.push(SharedValue {
            id,
            operand: operand.clone(),
            value: value.clone(),
        });
        Ok(value)
    }
}

impl Context<'_> {
    /// The values of `exprs` for each of `rows`.
    pub async fn evaluate<R: Columns>(
        &self,
        exprs: &[Expr],
        rows: &[R],
        parameters: &[Value],
    ) -> Result<Vec<Row>, Failure> {
        if exprs.iter().all(Expr::is_pure) {
            let exprs = &folded(exprs, rows.len(), parameters);
            let (mut all, mut reservation) =
                (Vec::with_capacity(rows.len()), MemoryReservation::default());
            for row in rows {
                let mut values = Row::new();
                Expr::evaluate_each(exprs, row, parameters, &mut values)?;
                all.push(values);
                reservation.keep(self, &all[all.len() - 1..])?;
                self.breathe(1);
            }
            return Ok(all);
        }
        let is_timed = self.run.plan_context.timing.session_may_change;
        let together = match !is_timed && self.calls_are_independent(exprs) {
            true => rows.len().max(1),
            false => 1,
        };
        let exprs = &folded(exprs, rows.len(), parameters);
        let (mut values, mut reservation) =
            (Vec::with_capacity(rows.len()), MemoryReservation::default());
        for rows in rows.chunks(together) {
            let more = Box::pin(self.evaluate_together(exprs, rows, parameters)).await?;
            reservation.keep(self, &more)?;
            values.extend(more);
        }
        Ok(values)
    }

    /// The values of expressions that read no columns.
    pub async fn evaluate_alone(
        &self,
        exprs: &[Expr],
        parameters: &[Value],
    ) -> Result<Row, Failure> {
        let mut rows = self.evaluate(exprs, &[Row::new()], parameters).await?;
        Ok(rows.swap_remove(0))
    }

    /// Whether the condition is true for each of `rows`.
    pub async fn test<R: Columns>(
        &self,
        condition: &Expr,
        rows: &[R],
        parameters: &[Value],
    ) -> Result<Vec<bool>, Failure> {
        if condition.is_pure() {
            let condition = &folded(std::slice::from_ref(condition), rows.len(), parameters)[0];
            let mut truths = Vec::with_capacity(rows.len());
            for row in rows {
                truths.push(condition.holds(row, parameters)?);
                self.breathe(1);
            }
            return Ok(truths);
        }
        let truths = (self.evaluate(std::slice::from_ref(condition), rows, parameters)).await?;
        let is_true = |truth: &Row| truth[0] == Value::Boolean(true);
        Ok(truths.iter().map(is_true).collect())
    }

    /// Whether a condition that reads no columns is true.
    pub async fn holds(&self, condition: &Expr, parameters: &[Value]) -> Result<bool, Failure> {
        Ok(self.test(condition, &[Row::new()], parameters).await?[0])
    }

    /// Keeps the rows for which the condition is true.
    pub async fn filter(
        &self,
        condition: &Expr,
        mut rows: Vec<Row>,
        parameters: &[Value],
    ) -> Result<Vec<Row>, Failure> {
        let mut truths = self.test(condition, &rows, parameters).await?.into_iter();
        rows.retain(|_| truths.next() == Some(true));
        Ok(rows)
    }

    /// The parameters, with the slots filled whose values the planner has hoisted.
    pub async fn bind(
        &self,
        bindings: &[Binding],
        parameters: &Parameters,
    ) -> Result<Parameters, Failure> {
        if bindings.is_empty() {
            return Ok(parameters.clone());
        }
        let (slots, exprs): (Vec<_>, Vec<_>) = bindings.iter().cloned().unzip();
        let values = Box::pin(self.evaluate_alone(&exprs, parameters)).await?;
        Ok(with_slots(parameters, slots.into_iter(), values))
    }

    async fn evaluate_together<R: Columns>(
        &self,
        exprs: &[Expr],
        rows: &[R],
        parameters: &[Value],
    ) -> Result<Vec<Row>, Failure> {
        let mut progress: Vec<_> = rows.iter().map(|_| Progress::default()).collect();
        loop {
            // For each thing that is called, the rows that wait for it and their operands.
            let mut reservation = MemoryReservation::default();
            let mut waiting: Vec<(Operation, Vec<usize>, Vec<Row>)> = Vec::new();
            for (place, (row, progress)) in rows.iter().zip(&mut progress).enumerate() {
                let call = self.advance(exprs, row, parameters, progress)?;
                call.iter()
                    .for_each(|(_, operands)| reservation.add(operands));
                progress.reserve_in(&mut reservation);
                reservation.check(self)?;
                self.breathe(1);
                let Some((operation, operands)) = call else {
                    continue;
                };
                match waiting.iter_mut().find(|(other, ..)| *other == operation) {
                    Some((_, places, calls)) => {
                        places.push(place);
                        calls.push(operands);
                    }
                    None => waiting.push((operation, vec![place], vec![operands])),
                }
            }
            if waiting.is_empty() {
                return Ok(progress.into_iter().map(|it| it.values).collect());
            }
            for (operation, places, calls) in waiting {
                let answers = match operation {
                    Operation::Service(service) => self.serve(service, calls).await?,
                    Operation::Subquery(index) => self.run_subquery(index, calls).await?,
                    _ => unreachable!("only calls are suspended"),
                };
                assert_eq!(answers.len(), places.len(), "each call gets one answer");
                for (place, answer) in places.into_iter().zip(answers) {
                    progress[place].calls.get_mut().answers.push(answer);
                }
            }
        }
    }

    /// Takes a row to its end, or to a call that must be waited for.
    fn advance<R: Columns>(
        &self,
        exprs: &[Expr],
        row: &R,
        parameters: &[Value],
        Progress {
            values,
            held,
            calls,
        }: &mut Progress,
    ) -> Result<Option<(Operation, Row)>, SqlError> {
        values.reserve_exact(exprs.len() - values.len());
        for expr in &exprs[values.len()..] {
            let cx = self;
            let value = expr.evaluate(&Replay { cx, row, calls }, parameters);
            let calls = calls.get_mut();
            calls.replayed = 0;
            if calls.suspended.is_some() {
                return Ok(mem::take(&mut calls.suspended));
            }
            calls.answers.clear();
            let value = value?;
            held.add(value.size_bytes())?;
            values.push(value);
        }
        Ok(None)
    }

    fn has_effects_each_time(&self, subquery: usize) -> bool {
        let subquery = &self.run.plan_context.subqueries[subquery];
        subquery.node.has_effects && !subquery.slots.is_empty()
    }

    /// Whether none can see what another did, as `currval` does after `nextval`.
    fn calls_are_independent(&self, exprs: &[Expr]) -> bool {
        use Service::{ClockTime, NextValue, Random, RandomUuid, RowKey};
        let (mut unseen, mut sequences, mut others) =
            (Vec::from_iter(exprs), HashSet::default(), 0);
        while let Some(expr) = unseen.pop() {
            unseen.extend(expr.operands());
            match expr {
                Expr::Apply(Operation::Service(service), operands) => {
                    match (service, &operands[..]) {
                        (ClockTime | Random | RandomUuid | RowKey, _) => {}
                        (NextValue, [Expr::Constant(sequence), ..])
                            if sequences.insert(oid_named(sequence)) => {}
                        _ => others += usize::from(service.volatility() == Volatility::Volatile),
                    }
                }
                Expr::Apply(Operation::Subquery(index), _) => {
                    others += usize::from(self.has_effects_each_time(*index));
                }
                _ => {}
            }
        }
        others + sequences.len().min(1) <= 1
    }
}

/// What to evaluate for so many rows in place of `exprs`.
fn folded<'e>(exprs: &'e [Expr], rows: usize, parameters: &[Value]) -> Cow<'e, [Expr]> {
    match rows < Expr::ROWS_WORTH_FOLDING {
        true => exprs.into(),
        false => exprs.iter().map(|it| it.folded(parameters)).collect(),
    }
}

/// A copy of the parameters, with each of the values in its slot.
pub(super) fn with_slots(
    parameters: &Parameters,
    slots: impl Iterator<Item = usize> + Clone,
    values: Row,
) -> Parameters {
    let Some(last) = slots.clone().max() else {
        return parameters.clone();
    };
    let mut filled = parameters.to_vec();
    filled.resize(filled.len().max(last + 1), Value::Null);
    slots.zip(values).for_each(|(slot, it)| filled[slot] = it);
    filled.into()
}
