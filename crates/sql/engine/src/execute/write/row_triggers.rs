//! The triggers of one row: those that fire BEFORE its change, and those that are queued after it.

use catalog::{Column, Source, Table, Trigger, TriggerEvent, TriggerLevel, TriggerTiming};
use planner::{Home, Target};
use types::{Expr, Record, SqlError, SqlState, Value};

use super::Writer;
use crate::execute::Row;
use crate::execute::trigger::precedes_foreign_keys;
use crate::{Failure, RowSink};

/// A change to one row, by its stored values.
#[derive(Clone, Copy)]
pub(super) struct RowChange<'r> {
    pub old: Option<&'r [Value]>,
    pub new: Option<&'r [Value]>,
    pub assigned: &'r [usize],
}

impl RowChange<'_> {
    fn event(&self) -> TriggerEvent {
        match (self.old, self.new) {
            (None, _) => TriggerEvent::Insert,
            (_, None) => TriggerEvent::Delete,
            _ => TriggerEvent::Update,
        }
    }

    fn triggers<'t>(&self, target: &'t Target, timing: TriggerTiming) -> Vec<&'t Trigger> {
        (target.triggers_on(self.event(), self.assigned))
            .filter(|it| (it.level, it.timing) == (TriggerLevel::Row, timing))
            .collect()
    }

    fn records(&self, home: Home<'_>) -> Result<[Value; 2], SqlError> {
        let record = |row: Option<&[Value]>| row.map(|it| home.target.record(it)).transpose();
        Ok([record(self.old)?.into(), record(self.new)?.into()])
    }
}

impl<S: RowSink> Writer<'_, '_, S> {
    /// Returns whether the change is to go ahead. A view's INSTEAD OF triggers pass a row along in the same way.
    pub(super) async fn fire_before(
        &self,
        home: Home<'_>,
        old: Option<&[Value]>,
        mut new: Option<&mut Row>,
        assigned: &[usize],
    ) -> Result<bool, Failure> {
        let (cx, table) = (self.cx, home.table());
        let change = RowChange {
            old,
            new: new.as_ref().map(|it| &it[..]),
            assigned,
        };
        let timing = match table.is_facade() {
            true => TriggerTiming::InsteadOf,
            false => TriggerTiming::Before,
        };
        let triggers = change.triggers(home.target, timing);
        if let Some(new) = new.as_mut().filter(|_| !triggers.is_empty()) {
            let values = new.iter_mut().zip(&table.columns);
            (values.filter(|it| is_generated(it.1))).for_each(|it| *it.0 = Value::Null);
        }
        for trigger in triggers {
            let change = RowChange {
                old,
                new: new.as_ref().map(|it| &it[..]),
                assigned,
            };
            let rows = change.records(home)?;
            if !self.is_due(trigger, table, change, &rows).await? {
                continue;
            }
            let firing = cx.firing(table, trigger, change.event(), rows);
            let Value::Record(returned) = cx.fire(&firing).await? else {
                return Ok(false);
            };
            if let Some(new) = &mut new
                && self.take_returned(table, &returned, new).await?
                && old.is_none()
            {
                refuse_if_moved(table, trigger, new)?;
            }
        }
        Ok(true)
    }

    /// Hands a view's row to its triggers, in place of any change. Returns the row as they leave it, unless
    /// they say that they did nothing. `new` is `None` for a deletion.
    pub(super) async fn fire_instead(
        &self,
        old: Option<&[Value]>,
        mut new: Option<Row>,
    ) -> Result<Option<Row>, Failure> {
        let home = self
            .write
            .home_of(old.or(new.as_deref()).unwrap_or_default())?;
        let is_done = self.fire_before(home, old, new.as_mut(), &[]).await?;
        Ok(is_done.then(|| new.unwrap_or_default()))
    }

    /// Puts the values of a trigger's result in `row`, and says whether any has changed. The result
    /// may be any record with fields of the same bare types, so each value that has changed goes
    /// through its column's modifier and domain.
    async fn take_returned(
        &self,
        table: &Table,
        returned: &Record,
        row: &mut Row,
    ) -> Result<bool, Failure> {
        let types = returned.fields().iter().map(|it| it.ty);
        if !types.eq(table.visible_columns().map(|it| it.1.ty)) {
            let message =
                "returned row structure does not match the structure of the triggering table";
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message).into());
        }
        let mut has_changed = false;
        for ((position, column), value) in table.visible_columns().zip(returned.values()) {
            if value.is_identical(&row[position]) {
                continue;
            }
            has_changed = true;
            row[position] = value.clone();
            if column.modifier.is_some() && !is_generated(column) {
                let fitted = binder::stored_in(column, Expr::Constant(value.clone()), column.ty);
                row[position] = self.cx.evaluate_alone(&[fitted], &[]).await?.remove(0);
            }
        }
        Ok(has_changed)
    }

    async fn is_due(
        &self,
        trigger: &Trigger,
        table: &Table,
        change: RowChange<'_>,
        rows: &[Value; 2],
    ) -> Result<bool, Failure> {
        let Some(condition) = &trigger.condition else {
            return Ok(true);
        };
        let both = |at: usize| {
            [change.old, change.new].map(|row| row.map_or(Value::Null, |it| it[at].clone()))
        };
        let row = Row::from_iter((0..table.columns.len()).flat_map(both));
        Ok(self.cx.test(condition, &[row], rows).await?[0])
    }

    pub(super) async fn queue_after(
        &mut self,
        home: Home<'_>,
        change: RowChange<'_>,
    ) -> Result<(), Failure> {
        let (cx, table, event) = (self.cx, home.table(), change.event());
        let triggers = change.triggers(home.target, TriggerTiming::After);
        let has_transition = (home.target.triggers_on(event, change.assigned))
            .any(|it| it.transition_tables != [None, None]);
        let rows = match has_transition || !triggers.is_empty() {
            true => change.records(home)?,
            false => [Value::Null, Value::Null],
        };
        if has_transition {
            cx.open_event(table.oid, event).add(cx, &rows).await?;
        }
        for trigger in triggers {
            if !precedes_foreign_keys(trigger) {
                (cx.run.triggers.borrow_mut()).place(&mut self.effects.departures);
            }
            if self.is_due(trigger, table, change, &rows).await? {
                cx.fire_later(cx.firing(table, trigger, event, rows.clone()))
                    .await?;
            }
        }
        (cx.run.triggers.borrow_mut()).place(&mut self.effects.departures);
        Ok(())
    }
}

fn is_generated(column: &Column) -> bool {
    matches!(column.source, Source::Generated(_))
}

/// For a new row that a trigger has changed. If the trigger is the partition's own, the bound's check refuses it.
fn refuse_if_moved(table: &Table, trigger: &Trigger, row: &Row) -> Result<(), SqlError> {
    match &table.partition {
        Some(it) if it.original_of(trigger.oid).is_some() && !it.takes(row)? => {
            let message = "moving row to another partition during a BEFORE FOR EACH ROW trigger is not supported";
            Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message))
        }
        _ => Ok(()),
    }
}
