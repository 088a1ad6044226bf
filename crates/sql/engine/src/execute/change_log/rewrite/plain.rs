//! Keeps track of what a *plain* copy has: one that was altered with no `USING` and no volatile default.
//!
//! Each rewrite stores the values that differ there beside the new rows, under the same keys, in storage
//! that its commit discards. The next rewrite converts those too. So they take no memory, and roll back
//! with a savepoint.
//!
//! ```text
//!                               the row        what differs
//!                               (1, 'y', 5)
//! amount USING amount * 100     (1, 'y', 500)  amount: 5
//! paid USING paid::boolean      (1, true, 500) amount: 5
//! id USING id + 1               (2, true, 500) id: 1, amount: 5
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use base::{Key, TableId};
use binder::definition::Plain;
use catalog::{Source, Table};
use catalog_store::{Rewrites, TableRows};
use changefeed::{Record, Retyping};
use coordinator::{Change, Reader};
use types::{Expr, Operation, Service, SqlError, Value, Volatility, row};

use super::key_columns;
use crate::Failure;
use crate::execute::{Context, Row};

/// Follows one rewrite.
pub struct PlainCopy<'a, 'c> {
    cx: &'a Context<'c>,
    from: &'a Table,
    /// These make a new row of an old one.
    values: &'a [Expr],
    plain: &'a BTreeMap<usize, Plain>,
    visible: Vec<usize>,
    /// The columns that are worked out again from the others.
    generated: BTreeMap<usize, &'a Expr>,
    /// Where the old rows' differences are, if they may have any.
    earlier: Option<TableId>,
    rewrites: Rewrites,
}

/// A table's rows, each as a plain copy has it and as it is.
pub struct Pairs<'a> {
    reader: &'a Reader,
    table: &'a Table,
    differences: TableId,
    rows: TableRows,
}

impl<'a, 'c> PlainCopy<'a, 'c> {
    /// `None` if there will be nothing to log. `first` is the table as it was before the transaction.
    /// Only a table that a feed may give has storage for `differences`.
    pub async fn open(
        cx: &'a Context<'c>,
        [first, from, to]: [&'a Rc<Table>; 3],
        (values, plain): (&'a [Expr], &'a BTreeMap<usize, Plain>),
        differences: Option<TableId>,
    ) -> Result<Option<Self>, Failure> {
        let earlier = cx.session_state.draft.borrow().rewrites_of(to.oid).cloned();
        if earlier.is_some() {
            cx.log(&Record::Retyping(retyping(from, values, plain)))
                .await?;
        }
        let (true, Some(differences)) = (cx.txn().await.keeps_change_log(), differences) else {
            cx.session_state
                .draft
                .borrow_mut()
                .note_unlogged_rewrite(to.oid);
            return Ok(None);
        };
        let is_sent_apart =
            (earlier.as_ref()).is_some_and(|it| !it.may_be_retold(from, &cx.run.catalog));
        let earlier = earlier.filter(|_| !is_sent_apart);
        // A plain copy has generated a new column from values that only those earlier rewrites knew.
        let restates = is_sent_apart
            && (to.columns.iter().skip(from.columns.len()))
                .any(|it| matches!(it.source, Source::Generated(_)));
        let mut copy = Self {
            cx,
            from,
            values,
            plain,
            visible: to.visible_columns().map(|it| it.0).collect(),
            generated: (to
                .visible_columns()
                .filter_map(|(at, column)| match &column.source {
                    Source::Generated(value) => Some((at, value)),
                    _ => None,
                }))
            .collect(),
            earlier: earlier.as_ref().map(|it| it.differences),
            rewrites: earlier.unwrap_or_else(|| Rewrites {
                series: differences,
                storage: to.id,
                differences,
                first_key: key_columns(first),
                is_first_key_unique: key_columns(first) == key_columns(from),
                changed: BTreeSet::new(),
                unknown: BTreeSet::new(),
                drawn: BTreeSet::new(),
                numbered: BTreeSet::new(),
                restates,
                publishing: Rewrites::publishing_of(to, &cx.run.catalog),
                told: None,
            }),
        };
        copy.note_definition(to, differences);
        Ok((copy.earlier.is_some() || !plain.is_empty() || restates).then_some(copy))
    }

    fn note_definition(&mut self, to: &Table, differences: TableId) {
        let (rewrites, key) = (&mut self.rewrites, key_columns(to));
        (rewrites.storage, rewrites.differences) = (to.id, differences);
        rewrites.restates |= rewrites.told.take().is_some_and(|it| it.is_followed);
        let is_kept = |at: &usize| self.values[*at] == Expr::Column(*at);
        rewrites.is_first_key_unique &=
            key == rewrites.first_key || rewrites.first_key.iter().all(is_kept);
        for (&at, plain) in self.plain {
            // A copy may have run only one of two `USING`s that cancel out.
            rewrites.restates |= rewrites.changed.contains(&at);
            if *plain == Plain::Drawn {
                rewrites.drawn.insert(at);
                let counts = |it| matches!(it, Operation::Service(Service::NextValue));
                if key.contains(&at) || self.values[at].contains(&counts) {
                    rewrites.numbered.insert(at);
                }
            }
        }
    }

    /// Returns the changes that store what differs in these `new` rows, which are stored at `keys`.
    pub async fn convert(
        &mut self,
        old: &[Row],
        new: &[Row],
        keys: &[Key],
    ) -> Result<Vec<(Key, Change)>, Failure> {
        let before = match self.earlier {
            Some(earlier) => &plain_rows(&self.cx.run.reader, self.from, earlier, old).await?,
            None => old,
        };
        let mut changes = Vec::new();
        for (((old, before), new), key) in old.iter().zip(before).zip(new).zip(keys) {
            let mut differences = Vec::new();
            for &at in self
                .visible
                .iter()
                .filter(|at| !self.generated.contains_key(at))
            {
                match self.plain_value(at, [old, before], new) {
                    Some(value) if value.is_identical(&new[at]) => {}
                    Some(value) => {
                        self.rewrites.changed.insert(at);
                        differences.push((at, value));
                    }
                    None => drop(self.rewrites.unknown.insert(at)),
                }
            }
            if !differences.is_empty() {
                self.generate(new, &mut differences);
                let flat = |(at, value): (usize, Value)| [Value::Integer(at as i64), value];
                let differences = Vec::from_iter(differences.into_iter().flat_map(flat));
                let key = beside(key, self.rewrites.differences);
                changes.push((key, Change::Insert(row::encode(&differences))));
            }
            self.cx.breathe(1);
        }
        Ok(changes)
    }

    /// Adds what the copy has generated from the values that differ there.
    fn generate(&mut self, new: &Row, differences: &mut Vec<(usize, Value)>) {
        let mut plain = new.clone();
        (differences.iter()).for_each(|(at, value)| plain[*at] = value.clone());
        for (&at, value) in &self.generated {
            let value = value.unmarked();
            match [&plain, new].map(|row| self.cx.services().evaluate_at_once(&value, row, &[])) {
                [Ok(theirs), Ok(ours)] if theirs.is_identical(&ours) => {}
                [Ok(theirs), Ok(_)] => differences.push((at, theirs)),
                _ => drop(self.rewrites.unknown.insert(at)),
            }
        }
    }

    /// `before` is the `old` row as the copy had it. With `None`, it is taken to have the `new` value.
    fn plain_value(&self, at: usize, [old, before]: [&Row; 2], new: &Row) -> Option<Value> {
        let evaluate = |it| self.cx.services().evaluate_at_once(it, before, &[]).ok();
        let (value, mut reads_the_same) = (&self.values[at], true);
        value.each_column(&mut |at| reads_the_same &= old[at].is_identical(&before[at]));
        let is_volatile =
            |it| matches!(it, Operation::Service(it) if it.volatility() == Volatility::Volatile);
        match self.plain.get(&at) {
            Some(Plain::Cast(cast)) => evaluate(cast),
            Some(Plain::Drawn) => Some(Value::Null),
            Some(Plain::Uncastable) => None,
            None => reads_the_same.then(|| new[at].clone()),
        }
        // Then the copy has had to run the same expression, on the values that it had.
        .or_else(|| (!reads_the_same && !value.contains(&is_volatile)).then(|| evaluate(value))?)
    }

    pub fn close(self) {
        let draft = &mut self.cx.session_state.draft.borrow_mut();
        draft.note_rewrites(self.from.oid, self.rewrites);
    }
}

impl<'a> Pairs<'a> {
    pub fn of(reader: &'a Reader, table: &'a Table, rewrites: &Rewrites) -> Self {
        Self {
            reader,
            table,
            differences: rewrites.differences,
            rows: TableRows::any(reader, table, None),
        }
    }

    pub async fn next(&mut self) -> Result<Option<Vec<(Row, Row)>>, Failure> {
        let Some(rows) = self.rows.next().await? else {
            return Ok(None);
        };
        let plain = plain_rows(self.reader, self.table, self.differences, &rows).await?;
        Ok(Some(plain.into_iter().zip(rows).collect()))
    }
}

async fn plain_rows(
    reader: &Reader,
    table: &Table,
    differences: TableId,
    rows: &[Row],
) -> Result<Vec<Row>, Failure> {
    let keys = Vec::from_iter(rows.iter().map(|it| beside(&table.key_of(it), differences)));
    let mut rows = rows.to_vec();
    for (row, stored) in rows.iter_mut().zip(reader.get(&keys).await?) {
        let Some(stored) = stored else { continue };
        for difference in row::decode(&stored)?.chunks(2) {
            let [Value::Integer(at), value] = difference else {
                return Err(SqlError::internal("a rewrite's differences are damaged").into());
            };
            if table.columns[*at as usize].is_visible() {
                row[*at as usize] = value.clone();
            }
        }
    }
    Ok(rows)
}

fn beside(key: &Key, differences: TableId) -> Key {
    Key::new(differences, key.primary_key(), key.slot())
}

fn retyping(from: &Table, values: &[Expr], plain: &BTreeMap<usize, Plain>) -> Retyping {
    let ways = |(at, value): (usize, &Expr)| {
        let cast = match plain.get(&at) {
            Some(Plain::Cast(cast)) => Some(cast),
            _ => None,
        };
        // The cast is repeated for a `USING` that needs a session, so that the count still tells of that.
        let using = Some(value).filter(|it| it.is_pure()).or(cast);
        let ways = cast.into_iter().chain(using);
        ways.take_while(|it| it.is_pure())
            .map(Expr::unmarked)
            .collect()
    };
    Retyping {
        table: from.oid,
        missing: (from.columns.iter().map(|it| it.missing.clone().into())).collect(),
        values: values.iter().enumerate().map(ways).collect(),
    }
}
