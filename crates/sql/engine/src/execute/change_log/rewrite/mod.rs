//! What a change log says of a rewrite.
//!
//! PostgreSQL says nothing, so its users run the same statement on a copy. Ours may have left out a
//! `USING` or a volatile default, and nothing tells the two kinds of copy apart. So the rule is that a
//! rewrite is logged as *updates that convert the second kind, and change nothing in the first*:
//!
//! ```text
//! old and new rows --> matching --> updates --> the log
//!                      by their     each unique value is
//!                      identity     freed before it is taken
//! ```
//!
//! Only where there are no such updates are the rows *replaced*, in three passes: each is deleted as
//! it was, deleted as it is, and inserted. That leaves both kinds with the published values.

mod matching;
mod updates;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::slice::from_ref;

use binder::definition::Plain;
use catalog::{Source, Table};
use changefeed::{Audience, Part, Record};
use coordinator::Reader;
use types::{Expr, Operation, Service, SqlError, SqlState, Value};

use self::matching::Matching;
use self::updates::Updates;
use crate::catalog::TableRows;
use crate::execute::{Context, Row};
use crate::{Failure, Severity};

pub struct RewriteLog<'a, 'c> {
    cx: &'a Context<'c>,
    table: Rc<Table>,
    /// These make a new row of an old one.
    values: &'a [Expr],
    plain: BTreeMap<usize, Plain>,
    audience: Audience,
    /// Those of its columns that have differed in any row.
    changed: BTreeSet<usize>,
    /// `None` once it is known that the rows must be replaced.
    stages: Option<(Matching, Updates<'a, 'c>)>,
}

/// Why a rewrite's updates have ended early.
enum Setback {
    MustReplace,
    Failed(Failure),
}

impl From<Failure> for Setback {
    fn from(failure: Failure) -> Self {
        Self::Failed(failure)
    }
}

impl Setback {
    /// A table may be larger than its coordinator's temporary files can be.
    fn of_sorter(error: SqlError) -> Self {
        match error.state {
            SqlState::DISK_FULL | SqlState::CONFIGURATION_LIMIT_EXCEEDED => Self::MustReplace,
            _ => Self::Failed(error.into()),
        }
    }

    /// Whether there was none.
    fn is_absent(outcome: Result<(), Self>) -> Result<bool, Failure> {
        match outcome {
            Err(Self::Failed(failure)) => Err(failure),
            outcome => Ok(outcome.is_ok()),
        }
    }
}

impl<'a, 'c> RewriteLog<'a, 'c> {
    /// `None` if there will be nothing to log.
    pub async fn open(
        cx: &'a Context<'c>,
        table: &Rc<Table>,
        values: &'a [Expr],
        plain: BTreeMap<usize, Plain>,
    ) -> Result<Option<Self>, Failure> {
        if !cx.logs(table).await || plain.is_empty() {
            return Ok(None);
        }
        let audience = Audience::of(&cx.run.catalog, table)?;
        let identity = identifying_columns(table, &plain);
        let can_be_searched = identity.iter().all(|at| table.columns[*at].ty.is_ordered());
        let stages = (can_be_searched && !draws_keys(table, values, &plain)).then(|| {
            let may_repeat =
                table.finding_index().is_none() && identity.iter().any(|at| plain.contains_key(at));
            let resources = cx.executor.spill_resources();
            (
                Matching::new(resources, identity.clone(), may_repeat, &audience),
                Updates::new(cx, table, identity),
            )
        });
        Ok(Some(Self {
            cx,
            table: table.clone(),
            values,
            plain,
            audience,
            changed: BTreeSet::new(),
            stages,
        }))
    }

    pub async fn add(&mut self, old: &[Row], new: &[Row]) -> Result<(), Failure> {
        for (old, new) in old.iter().zip(new) {
            let unknown = (self.plain.keys()).filter(|at| self.plain_value(**at, old).is_none());
            let (unknown, old) = (Vec::from_iter(unknown.copied()), self.plainly(old, new));
            let differs = |at: &&usize| !old[**at].is_identical(&new[**at]);
            self.changed.extend(self.plain.keys().filter(differs));
            let Some((matching, updates)) = &mut self.stages else {
                continue;
            };
            updates.note_unknown(&unknown);
            if !Setback::is_absent(matching.add(old, new.clone(), updates).await)? {
                self.stages = None;
            }
        }
        Ok(())
    }

    /// The new rows, which were made of those of `from`, must all have been stored.
    pub async fn close(mut self, from: &Table) -> Result<(), Failure> {
        let (cx, table) = (self.cx, self.table.oid);
        let finish = async {
            let (matching, mut updates) = self.stages.take().ok_or(Setback::MustReplace)?;
            matching.finish(&mut updates).await?;
            updates.finish().await
        };
        let is_converted = Setback::is_absent(Box::pin(finish).await)?;
        let changed = Vec::from_iter(self.changed.iter().copied());
        let drawn = self.plain.iter().filter(|it| *it.1 == Plain::Drawn);
        let drawn = Vec::from_iter(drawn.map(|it| *it.0));
        for name in self.audience.left_out(is_converted, &changed, &drawn) {
            let warning = left_out(&self.table, name);
            (cx.executor).tell(Severity::Warning, warning, cx.session_state);
        }
        if is_converted || changed.is_empty() {
            return Ok(());
        }
        let header = Record::Replacement {
            table,
            changed,
            drawn,
        };
        cx.log(&header).await?;
        self.replace(from).await
    }

    async fn replace(&self, from: &Table) -> Result<(), Failure> {
        let (cx, table) = (self.cx, self.table.oid);
        let mut pages = TableRows::any(&cx.run.reader, from, None);
        while let Some(rows) = pages.next().await? {
            for row in &rows {
                let old = self.convert_plainly(row).await?;
                cx.log_row(table, Some(&old), None, Part::Unconverted)
                    .await?;
            }
        }
        let reader = new_rows_reader(cx).await?;
        for is_insert in [false, true] {
            let mut pages = TableRows::any(&reader, &self.table, None);
            while let Some(rows) = pages.next().await? {
                for row in &rows {
                    let (old, new) = ((!is_insert).then_some(row), is_insert.then_some(row));
                    cx.log_row(table, old, new, Part::Replacement).await?;
                    cx.breathe(1);
                }
            }
        }
        Ok(())
    }

    /// The new row, as a copy has it that was altered without `USING` and without volatile defaults.
    fn plainly(&self, old: &Row, new: &Row) -> Row {
        let value =
            |(at, new): (usize, &Value)| self.plain_value(at, old).unwrap_or_else(|| new.clone());
        new.iter().enumerate().map(value).collect()
    }

    /// The same from the old row alone.
    async fn convert_plainly(&self, old: &Row) -> Result<Row, Failure> {
        let mut row = Row::with_capacity(self.values.len());
        for (at, value) in self.values.iter().enumerate() {
            match self.plain_value(at, old) {
                Some(value) => row.push(value),
                None => row.append(
                    &mut self
                        .cx
                        .evaluate(from_ref(value), from_ref(old), &[])
                        .await?[0],
                ),
            }
        }
        Ok(row)
    }

    /// `None` if no cast gives it. A copy is then taken to have the new value.
    fn plain_value(&self, at: usize, old: &Row) -> Option<Value> {
        match self.plain.get(&at)? {
            Plain::Cast(cast) => self.cx.services().evaluate_at_once(cast, old, &[]).ok(),
            Plain::Uncastable => None,
            Plain::Drawn => Some(Value::Null),
        }
    }
}

/// Shows the new rows, and adds nothing to the transaction's read set.
async fn new_rows_reader(cx: &Context<'_>) -> Result<Reader, Failure> {
    let mut txn = cx.txn().await;
    txn.peek().await?;
    let reader = txn.reader();
    txn.end_peek();
    Ok(reader)
}

/// Those by which a copy finds a row. With no key that is all of them, and it has nulls in the new ones.
fn identifying_columns(table: &Table, plain: &BTreeMap<usize, Plain>) -> Vec<usize> {
    let all = table.visible_columns().filter(|(at, column)| {
        !matches!(column.source, Source::Generated(_)) && plain.get(at) != Some(&Plain::Drawn)
    });
    (table.finding_index().and_then(|it| it.columns()))
        .unwrap_or_else(|| all.map(|it| it.0).collect())
}

/// Whether a copy that ran the same statement has keys of its own making. It would not find its rows
/// by ours, or has given our unique numbers to other rows.
fn draws_keys(table: &Table, values: &[Expr], plain: &BTreeMap<usize, Plain>) -> bool {
    let counts = |it| matches!(it, Operation::Service(Service::NextValue));
    let mut is_found = false;
    for index in table.all_indexes().filter(|it| it.is_unique()) {
        let finds_rows = table.finding_index().is_some_and(|it| it.oid == index.oid);
        for expr in index.expressions() {
            expr.each_column(&mut |at| {
                is_found |= plain.get(&at) == Some(&Plain::Drawn)
                    && (finds_rows || values[at].contains(&counts));
            });
        }
    }
    is_found
}

fn left_out(table: &Table, publication: &str) -> SqlError {
    let message = format!(
        "publication \"{publication}\" cannot carry the new values of table \"{}\"",
        table.name
    );
    SqlError::new(SqlState::WARNING, message)
        .with_hint("Run the same statement on its copies, as you would for PostgreSQL.")
}
