//! What a change log says of a rewrite. Mostly that is nothing, since a copy that is altered alike comes
//! to the same rows. But its owner may have left out a `USING`, or a volatile default.
//!
//! A row that differs by those is logged as an update, which suits a copy that has either value. If it
//! changes a unique value, it departs at once and arrives after all others have departed. Updates need a
//! key which the rewrite leaves alone. Without one the rows are *replaced*, in three passes: each is
//! deleted as it was, deleted as it is, and inserted.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::slice::from_ref;

use binder::definition::Plain;
use catalog::Table;
use changefeed::{Part, Record};
use coordinator::Reader;
use types::{Expr, SqlError, Value};

use crate::Failure;
use crate::catalog::TableRows;
use crate::execute::{Context, Row};

pub struct RewriteLog<'a, 'c> {
    cx: &'a Context<'c>,
    table: Rc<Table>,
    plain: BTreeMap<usize, Plain>,
    /// Those of its columns that have differed in any row.
    changed: BTreeSet<usize>,
    /// A change to any of these keeps a copy from finding the row.
    identifying: BTreeSet<usize>,
    unique: BTreeSet<usize>,
}

impl<'a, 'c> RewriteLog<'a, 'c> {
    /// `None` if there will be nothing to log.
    pub async fn open(
        cx: &'a Context<'c>,
        table: &Rc<Table>,
        plain: BTreeMap<usize, Plain>,
    ) -> Option<Self> {
        (cx.logs(table).await && !plain.is_empty()).then(|| Self {
            cx,
            table: table.clone(),
            changed: BTreeSet::new(),
            identifying: identifying_columns(table, &plain),
            unique: unique_columns(table, &plain),
            plain,
        })
    }

    pub async fn add(&mut self, old: &[Row], new: &[Row]) -> Result<(), Failure> {
        for (old, new) in old.iter().zip(new) {
            let is_unknown =
                |at: &usize| !self.identifying.contains(at) && self.plain_value(*at, old).is_none();
            let has_unknown = self.plain.keys().any(is_unknown);
            let old = self.plainly(old, new);
            let changed = self.differences(&old, new);
            self.changed.extend(&changed);
            let part = match changed.is_disjoint(&self.unique) {
                true if has_unknown => Part::Whole,
                true => Part::Conversion,
                false => Part::Departure,
            };
            if (has_unknown || !changed.is_empty()) && self.changed.is_disjoint(&self.identifying) {
                self.cx
                    .log_row(self.table.oid, Some(&old), Some(new), part)
                    .await?;
            }
        }
        Ok(())
    }

    /// `values` have made the new rows from those of `from`.
    pub async fn close(self, from: &Table, values: &[Expr]) -> Result<(), Failure> {
        let has_departures = !self.changed.is_disjoint(&self.unique);
        // Rows that have been given hidden keys cannot be found again.
        let has_new_key = self.table.key.iter().any(|at| *at >= from.columns.len());
        if !self.changed.is_disjoint(&self.identifying) || has_departures && has_new_key {
            self.replace(from, values).await
        } else if has_departures {
            self.arrive(from, values).await
        } else {
            Ok(())
        }
    }

    async fn arrive(&self, from: &Table, values: &[Expr]) -> Result<(), Failure> {
        let (cx, table) = (self.cx, &self.table);
        let (mut pages, reader) = (
            TableRows::any(&cx.run.reader, from, None),
            self.reader().await?,
        );
        while let Some(rows) = pages.next().await? {
            let mut keys = Vec::new();
            for row in &rows {
                keys.push(table.key_of(&self.convert_plainly(row, values).await?));
            }
            for (old, new) in rows.iter().zip(reader.get(&keys).await?) {
                let unstable = || {
                    SqlError::unsupported(
                        "a volatile USING for the key of a published table, beside one for a unique column,",
                    )
                };
                let new = table.decode(&new.ok_or_else(unstable)?)?;
                let old = self.plainly(old, &new);
                if !self.differences(&old, &new).is_disjoint(&self.unique) {
                    cx.log_row(table.oid, Some(&old), Some(&new), Part::Arrival)
                        .await?;
                }
            }
        }
        Ok(())
    }

    async fn replace(&self, from: &Table, values: &[Expr]) -> Result<(), Failure> {
        let (cx, table) = (self.cx, self.table.oid);
        let drawn = Vec::from_iter(
            self.plain
                .iter()
                .filter(|it| *it.1 == Plain::Drawn)
                .map(|it| *it.0),
        );
        let changed = self.changed.iter().copied().collect();
        cx.log(&Record::Replacement {
            table,
            changed,
            drawn,
        })
        .await?;
        let mut pages = TableRows::any(&cx.run.reader, from, None);
        while let Some(rows) = pages.next().await? {
            for row in &rows {
                let old = self.convert_plainly(row, values).await?;
                cx.log_row(table, Some(&old), None, Part::Unconverted)
                    .await?;
            }
        }
        let reader = self.reader().await?;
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

    /// Shows the new rows, and adds nothing to the transaction's read set.
    async fn reader(&self) -> Result<Reader, Failure> {
        let mut txn = self.cx.txn().await;
        txn.peek().await?;
        let reader = txn.reader();
        txn.end_peek();
        Ok(reader)
    }

    fn differences(&self, old: &Row, new: &Row) -> BTreeSet<usize> {
        self.plain
            .keys()
            .copied()
            .filter(|at| !old[*at].is_identical(&new[*at]))
            .collect()
    }

    /// The new row, as a copy has it that was altered without `USING` and without volatile defaults.
    fn plainly(&self, old: &Row, new: &Row) -> Row {
        let value =
            |(at, new): (usize, &Value)| self.plain_value(at, old).unwrap_or_else(|| new.clone());
        new.iter().enumerate().map(value).collect()
    }

    /// The same from the old row alone.
    async fn convert_plainly(&self, old: &Row, values: &[Expr]) -> Result<Row, Failure> {
        let mut row = Row::with_capacity(values.len());
        for (at, value) in values.iter().enumerate() {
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

/// A row that has no key is found by all of its values. That works with nulls for those that are new.
fn identifying_columns(table: &Table, plain: &BTreeMap<usize, Plain>) -> BTreeSet<usize> {
    let indexes = table
        .identity_index()
        .into_iter()
        .chain(&table.primary_index);
    let keys = BTreeSet::from_iter(indexes.filter_map(|it| it.columns()).flatten());
    match keys.is_empty() {
        true => plain
            .iter()
            .filter(|it| *it.1 != Plain::Drawn)
            .map(|it| *it.0)
            .collect(),
        false => keys,
    }
}

/// A new column is not among them, since its nulls are in nobody's way.
fn unique_columns(table: &Table, plain: &BTreeMap<usize, Plain>) -> BTreeSet<usize> {
    let mut columns = BTreeSet::new();
    for expr in table
        .indexes
        .iter()
        .filter(|it| it.is_unique())
        .flat_map(|it| it.expressions())
    {
        expr.each_column(&mut |at| _ = columns.insert(at));
    }
    columns.retain(|at| plain.get(at).is_some_and(|it| *it != Plain::Drawn));
    columns
}
