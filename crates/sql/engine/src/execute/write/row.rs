//! What becomes of one row that the coordinator writes: its BEFORE triggers, its checks, its changes,
//! and its AFTER triggers. A statement that calls no routine passes straight through.
//!
//! A routine that runs between rows must see the earlier ones. So their changes are *parked* with the
//! statement, and sent only once a routine is about to look. Most BEFORE triggers never do.

use std::cell::RefCell;
use std::mem;
use std::rc::Rc;
use std::sync::Arc;

use catalog::{Source, Table, Trigger, TriggerEvent, TriggerLevel, TriggerTiming};
use planner::{Batch, NewRow, Target};
use types::{Expr, Field, Record, SqlError, SqlState, Value};

use super::Writer;
use crate::execute::watch::Watch;
use crate::execute::{Context, Row};
use crate::{Failure, RowSink};

/// A row's triggers fire by name, and PostgreSQL's for the actions of foreign keys begin so.
const ACTION_TRIGGER_NAME: &str = "RI_ConstraintTrigger_a";

/// What a write keeps if its statement calls any routine.
pub(super) struct Reentrant {
    /// Those of its table's rows.
    fields: Arc<[Field]>,
    /// Tells which rows a routine has changed, if one may run before this write comes to them.
    watch: Option<Rc<Watch>>,
}

/// Changes that wait for a routine to look, or for their write to end.
pub(super) struct Parked {
    table: Rc<Table>,
    batch: Batch,
    arrivals: Vec<Batch>,
}

/// A change to one row, by its stored values.
#[derive(Clone, Copy)]
struct Change<'r> {
    old: Option<&'r [Value]>,
    new: Option<&'r [Value]>,
    assigned: &'r [usize],
}

impl Change<'_> {
    fn event(&self) -> TriggerEvent {
        match (self.old, self.new) {
            (None, _) => TriggerEvent::Insert,
            (_, None) => TriggerEvent::Delete,
            _ => TriggerEvent::Update,
        }
    }
}

impl<'a, S: RowSink> Writer<'a, '_, S> {
    /// For the start of a write whose statement calls routines.
    pub(super) async fn begin_reentrant(&mut self) -> Result<(), Failure> {
        let (cx, table) = (self.cx, self.table());
        let is_watched = cx.run.plan_context.reentry.has_effects
            && !table.is_facade()
            && matches!(
                self.write.method,
                planner::Method::Rewrite(_) | planner::Method::Merge(..)
            );
        self.reentrant = Some(Box::new(Reentrant {
            fields: table
                .visible_columns()
                .map(|(_, it)| Field {
                    name: it.name.clone(),
                    ty: it.ty,
                })
                .collect(),
            watch: is_watched.then(|| cx.session_state.watches.borrow_mut().start(vec![table.id])),
        }));
        let Some(firings) = &self.write.firings else {
            return Ok(());
        };
        for event in &firings.events {
            cx.begin_event(table, *event, &firings.assigned).await?;
        }
        Ok(())
    }

    /// For its end, once its other changes have been sent.
    pub(super) async fn end_reentrant(&self) -> Result<(), Failure> {
        let Some(firings) = &self.write.firings else {
            return Ok(());
        };
        for event in firings.events.iter().rev() {
            self.cx
                .end_event(self.table(), *event, &firings.assigned)
                .await?;
        }
        Ok(())
    }

    /// The row that is to be inserted, unless a trigger has said to leave it out.
    pub(super) async fn admit_new(&self, values: Row) -> Result<Option<NewRow>, Failure> {
        match self.reentrant {
            None => Ok(Some(self.cx.services().admit(&self.write.target, values)?)),
            Some(_) => Box::pin(self.trigger_and_admit(None, values, &[])).await,
        }
    }

    /// Inserts a row that has been admitted, and returns its values.
    pub(super) fn insert_admitted(
        &mut self,
        row: NewRow,
        claimed: &[base::Key],
    ) -> Result<Row, SqlError> {
        self.write
            .target
            .insert(row, claimed, &mut self.effects.batch)
    }

    /// For a row whose insertion is among the effects.
    pub(super) async fn note_inserted(&mut self, new: &[Value]) -> Result<(), Failure> {
        self.note_changed(Change {
            old: None,
            new: Some(new),
            assigned: &[],
        })
        .await
    }

    /// Returns the row as it is stored, unless a trigger has said to leave it out.
    pub(super) async fn insert_row(&mut self, values: Row) -> Result<Option<Row>, Failure> {
        if self.table().is_facade() {
            return Box::pin(self.fire_instead(None, values)).await;
        }
        let Some(row) = self.admit_new(values).await? else {
            return Ok(None);
        };
        if self.write.overlap.is_written {
            self.cx.touch(&row.key)?;
        }
        let new = self.insert_admitted(row, &[])?;
        self.note_inserted(&new).await.map(|()| Some(new))
    }

    /// Gives the `assigned` columns of a locked row these values. Returns the new row, unless a
    /// trigger has said to leave the old one.
    pub(super) async fn update(
        &mut self,
        old: &[Value],
        assigned: &[usize],
        values: Row,
    ) -> Result<Option<Row>, Failure> {
        let (target, mut new) = (&self.write.target, old.to_vec());
        for (&column, value) in assigned.iter().zip(values) {
            new[column] = value;
        }
        if self.table().is_facade() {
            return Box::pin(self.fire_instead(Some(old), new)).await;
        }
        let new = match self.reentrant {
            None => Some(self.cx.services().admit(target, new)?),
            Some(_) => Box::pin(self.trigger_and_admit(Some(old), new, assigned)).await?,
        };
        let Some(new) = new else { return Ok(None) };
        self.update_admitted(old, assigned, new).await.map(Some)
    }

    pub(super) async fn update_admitted(
        &mut self,
        old: &[Value],
        assigned: &[usize],
        new: NewRow,
    ) -> Result<Row, Failure> {
        self.supersede(old)?;
        let new = self.write.target.update(old, new, &mut self.effects)?;
        self.note_changed(Change {
            old: Some(old),
            new: Some(&new),
            assigned,
        })
        .await?;
        Ok(new)
    }

    /// Deletes a locked row, unless a trigger has said to leave it. Returns whether it has.
    pub(super) async fn delete(&mut self, old: &[Value]) -> Result<bool, Failure> {
        if self.reentrant.is_some() && !Box::pin(self.fire_before(Some(old), None, &[])).await? {
            return Ok(false);
        }
        if self.table().is_facade() {
            return Ok(true);
        }
        self.supersede(old)?;
        self.write.target.delete(old, &mut self.effects)?;
        self.note_changed(Change {
            old: Some(old),
            new: None,
            assigned: &[],
        })
        .await
        .map(|()| true)
    }

    /// Hands a view's new row to its triggers. Returns what they make of it, unless they say that they did nothing.
    async fn fire_instead(
        &self,
        old: Option<&[Value]>,
        mut new: Row,
    ) -> Result<Option<Row>, Failure> {
        Ok(self
            .fire_before(old, Some(&mut new), &[])
            .await?
            .then_some(new))
    }

    async fn trigger_and_admit(
        &self,
        old: Option<&[Value]>,
        mut new: Row,
        assigned: &[usize],
    ) -> Result<Option<NewRow>, Failure> {
        match self.fire_before(old, Some(&mut new), assigned).await? {
            true => self.cx.admit(&self.write.target, new).await.map(Some),
            false => Ok(None),
        }
    }

    fn row_triggers(&self, change: Change<'_>, timing: TriggerTiming) -> Vec<&'a Trigger> {
        let table = self.table();
        let fired = Vec::from_iter(
            table
                .triggers_on(change.event(), change.assigned)
                .map(|it| it.oid),
        );
        table
            .triggers
            .iter()
            .filter(|it| {
                (it.level, it.timing) == (TriggerLevel::Row, timing) && fired.contains(&it.oid)
            })
            .collect()
    }

    /// Returns whether the change is to go ahead. A view's INSTEAD OF triggers pass a row along in the same way.
    pub(super) async fn fire_before(
        &self,
        old: Option<&[Value]>,
        mut new: Option<&mut Row>,
        assigned: &[usize],
    ) -> Result<bool, Failure> {
        self.refuse_if_changed(old, new.is_some())?;
        for (value, column) in new
            .as_deref_mut()
            .into_iter()
            .flatten()
            .zip(&self.table().columns)
        {
            if let Source::Generated(_) = column.source {
                *value = Value::Null;
            }
        }
        let timing = match self.table().is_facade() {
            true => TriggerTiming::InsteadOf,
            false => TriggerTiming::Before,
        };
        for trigger in self.row_triggers(
            Change {
                old,
                new: new.as_ref().map(|it| &it[..]),
                assigned,
            },
            timing,
        ) {
            let change = Change {
                old,
                new: new.as_ref().map(|it| &it[..]),
                assigned,
            };
            let rows = self.records(change)?;
            if !self.is_due(trigger, change, &rows).await? {
                continue;
            }
            let Value::Record(returned) = self
                .cx
                .fire(&self.cx.firing(self.table(), trigger, change.event(), rows))
                .await?
            else {
                return Ok(false);
            };
            let Some(new) = &mut new else { continue };
            if !returned
                .fields()
                .iter()
                .map(|it| it.ty)
                .eq(self.table().visible_columns().map(|it| it.1.ty))
            {
                let message =
                    "returned row structure does not match the structure of the triggering table";
                return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message).into());
            }
            for ((position, _), value) in self.table().visible_columns().zip(returned.values()) {
                new[position] = value.clone();
            }
        }
        self.refuse_if_changed(old, new.is_some())?;
        Ok(true)
    }

    /// As in PostgreSQL, neither a routine's change to a row nor this statement's may be lost to the other.
    fn refuse_if_changed(&self, old: Option<&[Value]>, is_update: bool) -> Result<(), SqlError> {
        let watch = self.reentrant.as_ref().and_then(|it| it.watch.as_ref());
        if !watch
            .zip(old)
            .is_some_and(|(watch, old)| watch.has_seen(&self.table().key_of(old)))
        {
            return Ok(());
        }
        let deed = if is_update { "updated" } else { "deleted" };
        let message = format!(
            "tuple to be {deed} was already modified by an operation triggered by the current command"
        );
        Err(SqlError::new(SqlState::TRIGGERED_DATA_CHANGE_VIOLATION, message)
            .with_hint("Consider using an AFTER trigger instead of a BEFORE trigger to propagate changes to other rows."))
    }

    fn records(&self, change: Change<'_>) -> Result<[Value; 2], SqlError> {
        let fields = &self.reentrant.as_ref().expect("it has triggers").fields;
        let record = |row: Option<&[Value]>| {
            let visible = |row: &[Value]| {
                self.table()
                    .visible_columns()
                    .map(|(at, _)| row[at].clone())
                    .collect()
            };
            row.map(|it| Record::new(fields.clone(), visible(it)))
                .transpose()
                .map(Value::from)
        };
        Ok([record(change.old)?, record(change.new)?])
    }

    async fn is_due(
        &self,
        trigger: &Trigger,
        change: Change<'_>,
        rows: &[Value; 2],
    ) -> Result<bool, Failure> {
        let Some(condition) = &trigger.condition else {
            return Ok(true);
        };
        let both = |at: usize| {
            [change.old, change.new].map(|row| row.map_or(Value::Null, |it| it[at].clone()))
        };
        let row = Row::from_iter((0..self.table().columns.len()).flat_map(both));
        Ok(self.cx.test(condition, &[row], rows).await?[0])
    }

    async fn note_changed(&mut self, change: Change<'_>) -> Result<(), Failure> {
        match self.reentrant {
            None => Ok(()),
            Some(_) => Box::pin(self.park_and_queue(change)).await,
        }
    }

    async fn park_and_queue(&mut self, change: Change<'_>) -> Result<(), Failure> {
        let (cx, table, event) = (self.cx, self.table(), change.event());
        if cx.run.plan_context.reentry.is_between_rows {
            self.park().await?;
        }
        if self.write.firings.is_none() {
            return Ok(());
        }
        let rows = self.records(change)?;
        if table
            .triggers_on(event, change.assigned)
            .any(|it| it.transition_tables != [None, None])
        {
            cx.retain(rows.iter().map(Value::size_bytes).sum())?;
            cx.transition_tables(table.oid, event)
                .expect("the event has begun")
                .add(&rows);
        }
        for trigger in self.row_triggers(change, TriggerTiming::After) {
            if trigger.name.as_str() > ACTION_TRIGGER_NAME {
                (cx.run.triggers.borrow_mut()).place(&mut self.effects.departures);
            }
            if self.is_due(trigger, change, &rows).await? {
                cx.fire_later(cx.firing(table, trigger, event, rows.clone()))?;
            }
        }
        (cx.run.triggers.borrow_mut()).place(&mut self.effects.departures);
        Ok(())
    }

    async fn park(&mut self) -> Result<(), Failure> {
        let (cx, table, rows) = (self.cx, self.table(), self.cx.batch_rows());
        if cx
            .run
            .after_statement
            .borrow()
            .parked
            .as_ref()
            .is_some_and(|it| it.table.id != table.id)
        {
            cx.send_parked().await?;
        }
        let arrivals = mem::take(&mut self.effects.arrivals);
        cx.retain(arrivals.size_bytes())?;
        let full = {
            let parked = &mut cx.run.after_statement.borrow_mut().parked;
            let parked = parked.get_or_insert_with(|| {
                Box::new(Parked {
                    table: table.clone(),
                    batch: Batch::default(),
                    arrivals: Vec::new(),
                })
            });
            parked.batch.append(mem::take(&mut self.effects.batch));
            match parked.arrivals.last_mut().filter(|it| !it.is_full(rows)) {
                Some(last) => last.append(arrivals),
                None => parked.arrivals.push(arrivals),
            }
            parked
                .batch
                .is_full(rows)
                .then(|| mem::take(&mut parked.batch))
        };
        if let Some(batch) = full {
            cx.send(table, batch).await?;
        }
        Ok(())
    }
}

impl Context<'_> {
    pub(in crate::execute) async fn send_parked(&self) -> Result<(), Failure> {
        let Some(parked) = self.run.after_statement.borrow_mut().parked.take() else {
            return Ok(());
        };
        let Parked {
            table,
            mut batch,
            mut arrivals,
        } = *parked;
        batch.append(arrivals.pop().unwrap_or_default());
        for batch in [batch].into_iter().chain(arrivals) {
            Box::pin(self.send(&table, batch)).await?;
        }
        Ok(())
    }

    /// As [`Target::admit`], where a check may call a routine. That cannot be waited for there, so
    /// the row is tried again with each such answer.
    pub(in crate::execute) async fn admit(
        &self,
        target: &Target,
        values: Row,
    ) -> Result<NewRow, Failure> {
        let calls = |check: &Expr| check.contains(&|it| it.routine().is_some());
        if !target
            .table
            .row_rules
            .checks
            .iter()
            .any(|it| calls(&it.condition))
        {
            return Ok(self.services().admit(target, values)?);
        }
        let (mut answers, unanswered) = (Vec::<(Expr, Value)>::new(), RefCell::new(None));
        loop {
            let vintage = self.session_state.variables.vintage();
            let outcome = target.admit(values.clone(), vintage, |check, row| {
                match answers.iter().find(|it| it.0 == *check) {
                    Some((_, answer)) => Ok(answer.clone()),
                    None if calls(check) => {
                        unanswered.replace(Some((check.clone(), row.to_vec())));
                        Err(SqlError::internal("suspended"))
                    }
                    None => self.services().evaluate_at_once(check, row, &[]),
                }
            });
            let Some((check, row)) = unanswered.take() else {
                return Ok(outcome?);
            };
            let answer = self
                .evaluate(std::slice::from_ref(&check), &[row], &[])
                .await?
                .remove(0)
                .remove(0);
            answers.push((check, answer));
        }
    }
}
