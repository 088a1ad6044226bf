//! LOOP, WHILE, FOR and FOREACH. A FOR reads its query [by a cursor](crate::execute::routine::loop_rows).

use std::ops::ControlFlow::{self, Break, Continue};

use binder::ValueType;
use parser::ast::plpgsql::{Command, Loop, Over, Range, Sql, Target};
use types::{Array, SqlError, SqlState, Type, Value};

use super::queries::Query;
use super::{Flow, Interpreter, null_not_allowed};
use crate::Failure;
use crate::execute::routine::convert::{Typed, mismatch};
use crate::execute::routine::outcome::Outcome;
use crate::execute::routine::source::Needed;

/// How a FOR has ended, and whether it ran its body at all.
type Ending<'p> = Result<(Flow<'p>, bool), Failure>;

impl<'i> Interpreter<'i, '_> {
    pub(super) async fn repeat(&mut self, it: &'i Loop) -> Result<Flow<'i>, Failure> {
        let (flow, has_run) = match &it.over {
            Over::Nothing | Over::While(_) => loop {
                if let Over::While(condition) = &it.over
                    && !self.holds(condition).await?
                {
                    return Ok(Flow::Next);
                }
                if let Break(flow) = self.round(it).await? {
                    return Ok(flow);
                }
            },
            Over::Range(range) => self.over_range(it, range).await?,
            Over::Rows(targets, command) => {
                let (outcome, writes) = self.start_command(it, command).await?;
                self.over_result(it, targets, outcome, writes).await?
            }
            Over::Cursor {
                row,
                cursor,
                arguments,
            } => {
                self.give_arguments(*cursor, arguments).await?;
                let (_, sql) = self.program.variables[*cursor]
                    .cursor
                    .as_ref()
                    .expect("it is bound");
                let (outcome, writes) = self.start_static(it, sql).await?;
                self.give(*row, Value::Null, Type::Record);
                let target = Target {
                    slot: *row,
                    path: Vec::new(),
                };
                self.over_result(it, &[target], outcome, writes).await?
            }
            Over::Elements(targets, slice, array) => {
                self.over_elements(it, targets, *slice, array).await?
            }
        };
        self.set_found(has_run);
        Ok(flow)
    }

    async fn round(&mut self, it: &'i Loop) -> Result<ControlFlow<Flow<'i>>, Failure> {
        let is_own = |label: Option<&str>| label.is_none() || label == it.label.as_deref();
        if self.nest.postponed.is_overdue_after_a_round() {
            Box::pin(self.nest.make_postponed()).await?;
        }
        Ok(match self.steps(&it.body).await? {
            Flow::Next => Continue(()),
            Flow::Continue(label) if is_own(label) => Continue(()),
            Flow::Exit(label) if is_own(label) => Break(Flow::Next),
            flow => Break(flow),
        })
    }

    async fn bound(&mut self, expression: &Sql, name: &str) -> Result<i64, Failure> {
        let value = self
            .evaluate_as(expression, Type::Integer)
            .await?
            .as_integer();
        value.ok_or_else(|| null_not_allowed(format!("{name} of FOR loop cannot be null")))
    }

    async fn over_range(&mut self, it: &'i Loop, range: &Range) -> Ending<'i> {
        let (from, to) = (
            self.bound(&range.from, "lower bound").await?,
            self.bound(&range.to, "upper bound").await?,
        );
        let by = match &range.by {
            Some(by) => self.bound(by, "BY value").await?,
            None => 1,
        };
        if by <= 0 {
            return Err(SqlError::invalid_parameter(
                "BY value of FOR loop must be greater than zero",
            )
            .into());
        }
        let sign = if range.is_reversed { -1 } else { 1 };
        for distance in (0..=(to - from) * sign).step_by(by as usize) {
            self.give(
                range.counter,
                (from + distance * sign).into(),
                Type::Integer,
            );
            if let Break(flow) = self.round(it).await? {
                return Ok((flow, true));
            }
        }
        Ok((Flow::Next, (to - from) * sign >= 0))
    }

    /// Starts the statement of a loop. Also tells whether it is a write.
    async fn start_command(
        &mut self,
        it: &Loop,
        command: &Command,
    ) -> Result<(Outcome, bool), Failure> {
        let dynamic = match command {
            Command::Static(sql) => return self.start_static(it, sql).await,
            Command::Dynamic(text, arguments) => {
                Box::pin(self.prepare_dynamic(text, arguments)).await?
            }
        };
        let outcome = match Query::of_dynamic(&dynamic) {
            Some(query) => Box::pin(self.start_query(it, query)).await?,
            None => Box::pin(self.run_dynamic(&dynamic, Needed::Now)).await?,
        };
        let writes = dynamic.statements().iter().any(|it| it.writes().is_some());
        Ok((outcome, writes))
    }

    async fn start_static(&mut self, it: &Loop, sql: &Sql) -> Result<(Outcome, bool), Failure> {
        let outcome = match Query::of_sql(sql) {
            Some(query) => self.start_query(it, query).await?,
            None => Box::pin(self.run_sql(sql, usize::MAX)).await?,
        };
        Ok((outcome, sql.statement.writes().is_some()))
    }

    fn prefetches(&self, it: &Loop) -> bool {
        self.is_atomic && !matches!(it.over, Over::Cursor { .. })
    }

    /// The shards may meet an error in a row that the loop would come to later, or never. If nothing has had an
    /// effect by then, the cursor is opened again, with a plan that leaves whatever may fail to the coordinator.
    async fn start_query(&mut self, it: &Loop, query: Query<'_>) -> Result<Outcome, Failure> {
        let needed = Needed::by_loop(self.prefetches(it));
        let (notices, calls) = (
            &self.nest.session_state.notices,
            &self.nest.session_state.calls,
        );
        let (notices_before, restarts_before) = (notices.count(), calls.loops.restarts.get());
        let outcome = self.open_query(query, needed, false).await;
        // If a loop within the query has been started again, each level of a recursion would double the work.
        if !std::mem::take(&mut self.nest.has_failed_reading_ahead)
            || calls.loops.restarts.get() != restarts_before
        {
            return outcome;
        }
        calls.loops.restarts.update(|count| count + 1);
        notices.truncate(notices_before);
        Box::pin(self.open_query(query, needed, true)).await
    }

    async fn over_result(
        &mut self,
        it: &'i Loop,
        targets: &[Target],
        outcome: Outcome,
        is_of_a_write: bool,
    ) -> Ending<'i> {
        let outside = self.nest.is_looping_over_a_write;
        self.nest.is_looping_over_a_write |= is_of_a_write;
        let ending = self.over_rows(it, targets, outcome).await;
        self.nest.is_looping_over_a_write = outside;
        ending
    }

    async fn over_rows(
        &mut self,
        it: &'i Loop,
        targets: &[Target],
        outcome: Outcome,
    ) -> Ending<'i> {
        let fields = ValueType::of_rows(super::cursors::columns_of(&outcome)?);
        let rest = (outcome.unread).map(|rest| self.nest.loop_over(rest, self.prefetches(it)));
        let (mut rows, mut has_rows) = (outcome.rows, false);
        while !rows.as_slice().is_empty() {
            has_rows = true;
            for row in std::mem::take(&mut rows) {
                self.assign_row(targets, &fields, Some(row)).await?;
                if let Break(flow) = self.round(it).await? {
                    return Ok((flow, true));
                }
            }
            if let Some(rest) = &rest {
                rows = Box::pin(self.nest.fetch_for_loop(rest)).await?;
            }
        }
        if !has_rows {
            self.assign_row(targets, &fields, None).await?;
        }
        Ok((Flow::Next, has_rows))
    }

    async fn over_elements(
        &mut self,
        it: &'i Loop,
        targets: &[Target],
        slice: usize,
        array: &Sql,
    ) -> Ending<'i> {
        let (array, whole) = super::queries::only_value_in_full(self.run_sql(array, 2).await?)?;
        let elements = match (array, whole.ty) {
            (Value::Array(array), ty) => slices(&array, ty, slice)?,
            (Value::Null, _) => {
                return Err(null_not_allowed("FOREACH expression must not be null"));
            }
            (_, ty) => {
                return Err(mismatch(format!(
                    "FOREACH expression must yield an array, not type {ty}"
                ))
                .into());
            }
        };
        let has_elements = !elements.is_empty();
        for element in elements {
            match (targets, &element.0) {
                ([only], _) => {
                    self.assign(
                        only,
                        (
                            element.0,
                            ValueType::new(element.1, whole.modifier.filter(|_| slice == 0)),
                        ),
                    )
                    .await?
                }
                (_, Value::Record(it)) => {
                    let ty = ValueType {
                        fields: Some(it.fields().clone()),
                        ..Type::Record.into()
                    };
                    self.assign_row(targets, &ty, Some(it.values().to_vec()))
                        .await?
                }
                (_, Value::Null) => self.assign_row(targets, &Type::Record.into(), None).await?,
                _ => {
                    return Err(
                        mismatch("cannot assign non-composite value to a row variable").into(),
                    );
                }
            }
            if let Break(flow) = self.round(it).await? {
                return Ok((flow, true));
            }
        }
        Ok((Flow::Next, has_elements))
    }
}

/// The parts of `array` that have its last so many dimensions.
fn slices(array: &Array, ty: Type, dimensions: usize) -> Result<Vec<Typed>, SqlError> {
    let (all, element) = (array.dimensions(), ty.element().unwrap_or(ty));
    if dimensions == 0 {
        return Ok(array
            .elements()
            .iter()
            .map(|it| (it.clone(), element))
            .collect());
    }
    let Some(outer) = all.len().checked_sub(dimensions) else {
        let message = format!(
            "slice dimension ({dimensions}) is out of the valid range 0..{}",
            all.len()
        );
        return Err(SqlError::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message));
    };
    let parts = array
        .elements()
        .chunks(all[outer..].iter().map(|it| it.length).product());
    parts
        .map(|it| Ok((Array::new(ty, &all[outer..], it.to_vec())?.into(), ty)))
        .collect()
}
