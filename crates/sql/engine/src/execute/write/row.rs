//! What becomes of one row that the coordinator writes: its BEFORE triggers, its checks, its changes,
//! and its AFTER triggers. A statement that calls no routine passes straight through.
//!
//! Every kind of write comes this way, for a plain table and a partitioned one alike. Rows come and
//! go as the named table has them. In between, they are as their [`Home`] stores them.
//!
//! A routine that runs between rows must see the earlier ones. So their changes are *parked* with the
//! statement, and sent only once a routine is about to look. Most BEFORE triggers never do.

use std::cell::RefCell;
use std::mem;
use std::rc::Rc;

use catalog::{Table, Use};
use coordinator::Change;
use planner::{Batch, Home, Method, NewRow, Plan, Root, Target};
use types::{Expr, SqlError, SqlState, Value};

use super::arrivals::Arrivals;
use super::row_triggers::RowChange;
use super::{Admitted, Writer};
use crate::execute::{Context, Row, Run};
use crate::{Failure, RowSink};

/// Changes that wait for a routine to look, or for their write to end.
pub(super) struct Parked {
    table: Rc<Table>,
    batch: Batch,
    /// The arrivals that do not yet fill a batch.
    last_arrivals: Batch,
    arrivals: Arrivals,
}

/// Why a row leaves the table that stores it.
#[derive(Clone, Copy)]
enum Removal {
    Deletion,
    /// An update takes it to another partition.
    Move,
}

impl<'a, S: RowSink> Writer<'a, '_, S> {
    /// The row that is to be inserted, unless a trigger has said to leave it out.
    pub(super) async fn admit_new(&self, values: Row) -> Result<Option<Admitted<'a>>, Failure> {
        if !self.is_reentrant() {
            return Ok(Some(self.builder().admit(self.cx.services(), values)?));
        }
        let (home, mut new) = self.builder().route(values)?;
        if !Box::pin(self.fire_before(home, None, Some(&mut new), &[])).await? {
            return Ok(None);
        }
        let row = self.admit(home, new, &[]).await?;
        Ok(Some(Admitted { home, row }))
    }

    async fn admit(&self, home: Home<'_>, values: Row, kept: &[usize]) -> Result<NewRow, Failure> {
        match self.is_reentrant() {
            false => Ok(self.cx.services().admit(home.target, values, kept)?),
            true => Box::pin(self.cx.admit(home.target, values, kept)).await,
        }
    }

    /// Returns the row as it is stored, unless a trigger has said to leave it out.
    pub(super) async fn insert_row(&mut self, values: Row) -> Result<Option<Row>, Failure> {
        if self.table().is_facade() {
            return Box::pin(self.fire_instead(None, Some(values))).await;
        }
        let Some(admitted) = self.admit_new(values).await? else {
            return Ok(None);
        };
        self.keep_from_other_writes(&admitted.row)?;
        let (home, new) = (
            admitted.home,
            admitted.insert(&[], &mut self.effects.batch)?,
        );
        self.note_inserted(home, new).await.map(Some)
    }

    /// For a row whose insertion is among the effects.
    pub(super) async fn note_inserted(&mut self, home: Home<'_>, new: Row) -> Result<Row, Failure> {
        let change = RowChange {
            old: None,
            new: Some(&new),
            assigned: &[],
        };
        self.note_changed(home, change).await?;
        Ok(home.named(new))
    }

    /// Gives the `assigned` columns of a locked row these values. Returns the new row, unless a
    /// trigger has said to leave the old one.
    pub(super) async fn update(
        &mut self,
        old: &[Value],
        assigned: &[usize],
        values: Row,
    ) -> Result<Option<Row>, Failure> {
        let home = self.write.home_of(old)?;
        let (old, assigned) = (&*home.stored(old), &*home.columns(assigned));
        let mut new = old.to_vec();
        for (&column, value) in assigned.iter().zip(values) {
            new[column] = value;
        }
        if self.table().is_facade() {
            return Box::pin(self.fire_instead(Some(old), Some(new))).await;
        }
        let assigned = &*home.columns(&self.write.assigned);
        self.refuse_if_changed(home, old, "updated")?;
        if self.is_reentrant()
            && !Box::pin(self.fire_before(home, Some(old), Some(&mut new), assigned)).await?
        {
            self.cx.untouch(&home.table().key_of(old));
            return Ok(None);
        }
        // A trigger has the last word on where the row belongs.
        if home.is_left_by(&new)? {
            return Box::pin(self.move_row(home, old, new)).await;
        }
        // As in PostgreSQL, an upsert or a MERGE works out every generated column again.
        let kept = match self.write.method {
            Method::Insert(_) | Method::Merge(..) => Vec::new(),
            _ => home.target.kept_by_update(assigned),
        };
        kept.iter().for_each(|&at| new[at] = old[at].clone());
        let new = self.admit(home, new, &kept).await?;
        self.note_keys((home, old), (home, &new.values)).await?;
        self.refuse_if_changed(home, old, "updated")?;
        self.supersede(home, old)?;
        self.keep_from_other_writes(&new)?;
        let new = home.target.update(old, new, &mut self.effects)?;
        let change = RowChange {
            old: Some(old),
            new: Some(&new),
            assigned,
        };
        self.note_changed(home, change).await?;
        Ok(Some(home.named(new)))
    }

    /// Deletes a row from its partition, and inserts its new version in another. That is an arrival,
    /// as when a key changes, so the statement cannot come upon it again.
    async fn move_row(
        &mut self,
        from: Home<'_>,
        old: &[Value],
        new: Row,
    ) -> Result<Option<Row>, Failure> {
        if let Method::Insert(_) = self.write.method {
            let detail =
                "The result tuple would appear in a different partition than the original tuple.";
            let error = SqlError::new(
                SqlState::FEATURE_NOT_SUPPORTED,
                "invalid ON UPDATE specification",
            );
            return Err(error.with_detail(detail).into());
        }
        if !self.delete_from(from, old, Removal::Move).await? {
            return Ok(None);
        }
        // Whoever waits for the row must learn that it has moved, and has not been deleted.
        let marker = coordinator::move_marker(&from.table().key_of(old));
        self.effects.batch.add(0, marker, Change::Put(None));
        let mut new = from.named(new);
        // It may come from a partition that has a primary key, to one that has none.
        for (value, column) in new.iter_mut().zip(&self.table().columns) {
            if column.presence == catalog::Presence::Hidden && value.is_null() {
                *value = (self.cx.evaluate_alone(&[column.default()], &[]).await?).remove(0);
            }
        }
        let moved = self.admit_new(new).await?;
        let successor =
            (moved.as_ref()).map(|it| from.stored(it.home.named(it.row.values.clone())));
        (from.target).follow_move(old, successor.as_deref(), &mut self.effects);
        let Some(moved) = moved else {
            return Ok(None);
        };
        self.keep_from_other_writes(&moved.row)?;
        self.note_keys((from, old), (moved.home, &moved.row.values))
            .await?;
        let (to, new) = (moved.home, moved.insert(&[], &mut self.effects.arrivals)?);
        self.note_inserted(to, new).await.map(Some)
    }

    /// Deletes a locked row, unless a trigger has said to leave it. Returns whether it has.
    pub(super) async fn delete(&mut self, old: &[Value]) -> Result<bool, Failure> {
        if self.table().is_facade() {
            return Ok(Box::pin(self.fire_instead(Some(old), None))
                .await?
                .is_some());
        }
        let home = self.write.home_of(old)?;
        self.delete_from(home, &home.stored(old), Removal::Deletion)
            .await
    }

    async fn delete_from(
        &mut self,
        home: Home<'_>,
        old: &[Value],
        removal: Removal,
    ) -> Result<bool, Failure> {
        self.refuse_if_changed(home, old, "deleted")?;
        if self.is_reentrant() && !Box::pin(self.fire_before(home, Some(old), None, &[])).await? {
            self.cx.untouch(&home.table().key_of(old));
            return Ok(false);
        }
        self.refuse_if_changed(home, old, "deleted")?;
        self.supersede(home, old)?;
        match removal {
            Removal::Deletion => home.target.delete(old, &mut self.effects)?,
            Removal::Move => home.target.move_out(old, self.table(), &mut self.effects)?,
        }
        let change = RowChange {
            old: Some(old),
            new: None,
            assigned: &[],
        };
        self.note_changed(home, change).await.map(|()| true)
    }

    /// No other write of the statement may change a row that this one has made.
    fn keep_from_other_writes(&self, row: &NewRow) -> Result<(), SqlError> {
        match self.write.overlap.is_written {
            true => self.cx.touch(&row.key).map(drop),
            false => Ok(()),
        }
    }

    /// As in PostgreSQL, neither a routine's change to a row nor this statement's may be lost to the
    /// other. No routine may run between the last call of this and the change that is made of `old`.
    fn refuse_if_changed(&self, home: Home<'_>, old: &[Value], deed: &str) -> Result<(), SqlError> {
        if !self.is_reentrant() || !self.cx.routine_has_changed(&home.table().key_of(old)) {
            return Ok(());
        }
        let message = format!(
            "tuple to be {deed} was already modified by an operation triggered by the current command"
        );
        Err(SqlError::new(SqlState::TRIGGERED_DATA_CHANGE_VIOLATION, message)
            .with_hint("Consider using an AFTER trigger instead of a BEFORE trigger to propagate changes to other rows."))
    }

    async fn note_changed(&mut self, home: Home<'_>, change: RowChange<'_>) -> Result<(), Failure> {
        if self.cx.run.plan_context.reentry.is_between_rows {
            Box::pin(self.park()).await?;
        }
        if self.is_reentrant() {
            Box::pin(self.queue_after(home, change)).await?;
        }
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
        // Nothing else of the statement runs meanwhile, since it goes row by row.
        let parked = cx.run.after_statement.borrow_mut().parked.take();
        let mut parked = parked.unwrap_or_else(|| {
            Box::new(Parked {
                table: table.clone(),
                batch: Batch::default(),
                last_arrivals: Batch::default(),
                arrivals: Arrivals::default(),
            })
        });
        parked.batch.append(mem::take(&mut self.effects.batch));
        (parked.last_arrivals).append(mem::take(&mut self.effects.arrivals));
        if parked.last_arrivals.is_full(rows) {
            let full = mem::take(&mut parked.last_arrivals);
            parked.arrivals.push(cx, full).await?;
        }
        let full = (parked.batch.is_full(rows)).then(|| mem::take(&mut parked.batch));
        cx.run.after_statement.borrow_mut().parked = Some(parked);
        if let Some(batch) = full {
            cx.send(table, batch).await?;
        }
        Ok(())
    }
}

impl Run {
    /// Whether it has parked changes, and a routine's `query` could not tell if they have been sent.
    pub(in crate::execute) fn parks_out_of_sight_of(&self, query: &Plan) -> bool {
        let (context, queue) = (&query.plan_context, self.after_statement.borrow());
        let Some(parked) = &queue.parked else {
            return false;
        };
        let Root::Query(node) = &query.root else {
            return false;
        };
        let root = self
            .catalog
            .table(parked.table.root())
            .unwrap_or(&parked.table);
        // A trigger's query rests on the definition of `NEW`, but needs a privilege only on what it reads.
        let reads = |table: &Rc<Table>| {
            let mut uses = query.permit.needs().uses.iter();
            uses.any(|it| matches!(it.what, Use::Object(oid, ..) if oid == table.oid))
        };
        !(node.has_effects
            || context.nests_effects()
            || context.reentry.happens
            || context.reads_definitions
            || self.catalog.with_descendants(root).any(reads))
    }
}

impl Context<'_> {
    /// New keys that are still held [wait](super::shift) for the end of their write.
    pub(in crate::execute) async fn send_parked(&self) -> Result<(), Failure> {
        self.unpark(None).await
    }

    /// The same, for the end of a write to `table`.
    pub(super) async fn send_all_parked(&self, table: &Rc<Table>) -> Result<(), Failure> {
        self.unpark(Some(table)).await?;
        Box::pin(self.end_shift(table)).await
    }

    async fn unpark(&self, ending: Option<&Table>) -> Result<(), Failure> {
        let Some(parked) = self.run.after_statement.borrow_mut().parked.take() else {
            return Ok(());
        };
        let Parked {
            table,
            mut batch,
            last_arrivals,
            mut arrivals,
        } = *parked;
        let may_wait = self.is_shifting(&table)
            || ending.is_none_or(|it| it.id != table.id)
                && (last_arrivals.inserts() || !arrivals.is_empty());
        if may_wait {
            Box::pin(self.send(&table, batch)).await?;
            Box::pin(self.arrive(&table, last_arrivals)).await?;
        } else {
            batch.append(last_arrivals);
            Box::pin(self.send(&table, batch)).await?;
        }
        while let Some(batch) = Box::pin(arrivals.pop(self)).await? {
            match may_wait {
                true => Box::pin(self.arrive(&table, batch)).await?,
                false => drop(Box::pin(self.send(&table, batch)).await?),
            }
        }
        Ok(())
    }

    /// As [`Target::admit`], where a check may call a routine. That cannot be waited for there, so
    /// the row is tried again with each such answer.
    pub(in crate::execute) async fn admit(
        &self,
        target: &Target,
        values: Row,
        kept: &[usize],
    ) -> Result<NewRow, Failure> {
        let calls = |check: &Expr| check.contains(&|it| it.routine().is_some());
        if !target
            .table
            .row_rules
            .checks
            .iter()
            .any(|it| calls(&it.condition))
        {
            return Ok(self.services().admit(target, values, kept)?);
        }
        let (mut answers, unanswered) = (Vec::<(Expr, Value)>::new(), RefCell::new(None));
        loop {
            let writer = self.services().writer();
            let outcome = target.admit(values.clone(), kept, writer, |check, row| {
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
