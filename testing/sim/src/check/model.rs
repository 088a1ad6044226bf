//! The database's plain twin: a map of row versions, and what each statement does to it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use base::Timestamp;

use crate::workload::{Answer, Filter, Row, Shape, Statement, Table};

pub const DUPLICATE_KEY: &str = "23505";
pub const CHECK_VIOLATION: &str = "23514";
pub const NO_SUCH_TABLE: &str = "42P01";
pub const DUPLICATE_TABLE: &str = "42P07";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    /// The catalog's row for a scratch table, which holds the id of its creator.
    Definition(Table),
    /// `creator` tells a scratch table from its namesakes, and is zero for the others.
    Row { table: Table, creator: i64, id: i64 },
}

impl Key {
    fn at(self, id: i64) -> Self {
        match self {
            Self::Row { table, creator, .. } => Self::Row { table, creator, id },
            definition => definition,
        }
    }
}

/// `None` deletes.
pub type Writes = BTreeMap<Key, Option<Row>>;

/// Each row's versions, oldest first.
#[derive(Default)]
pub struct Model(pub BTreeMap<Key, Vec<(Timestamp, Option<Row>)>>);

impl Model {
    /// Commits must come in timestamp order.
    pub fn commit(&mut self, timestamp: Timestamp, writes: Writes) {
        for (key, row) in writes {
            self.0.entry(key).or_default().push((timestamp, row));
        }
    }

    pub fn versions_after(&self, key: Key, snapshot: Timestamp) -> &[(Timestamp, Option<Row>)] {
        let versions = self.0.get(&key).map_or(&[][..], Vec::as_slice);
        &versions[versions.partition_point(|(timestamp, _)| *timestamp <= snapshot)..]
    }

    fn read(&self, key: Key, snapshot: Timestamp) -> Option<&Row> {
        let mut versions = self.0.get(&key)?.iter();
        let (_, row) = versions.rfind(|(timestamp, _)| *timestamp <= snapshot)?;
        row.as_ref()
    }
}

/// A transaction running on the model.
pub struct Twin<'a> {
    pub model: &'a Model,
    pub id: i64,
    pub snapshot: Timestamp,
    /// When it locks a definition. It changes the one that is then the newest, whatever its snapshot.
    pub defines_at: Timestamp,
    pub writes: Writes,
    /// The rows that its cursor has yet to give.
    pub cursor: Vec<Row>,
}

impl Twin<'_> {
    /// The answer or the SQLSTATE. Rows that may come in any order come in id order.
    pub fn run(&mut self, statement: &Statement) -> Result<Answer, &'static str> {
        let snapshot = self.snapshot.0 as i64;
        Ok(match statement {
            Statement::Snapshot | Statement::Now => Answer::Rows(vec![vec![snapshot]]),
            Statement::Import(_) => Answer::Rows(Vec::new()),
            Statement::Select(table, filter, shape) => {
                Answer::Rows(shaped(self.matching(*table, filter)?, *shape))
            }
            Statement::CopyOut(table) => Answer::Rows(self.matching(*table, &Filter::All)?),
            Statement::Declare(table, filter) => {
                self.cursor = self.matching(*table, filter)?;
                Answer::Rows(Vec::new())
            }
            Statement::Fetch(count) => {
                Answer::Rows(self.cursor.drain(..self.cursor.len().min(*count)).collect())
            }
            Statement::Insert(table, rows) | Statement::CopyIn(table, rows) => {
                self.insert(*table, rows)?
            }
            Statement::Receipt => self.insert(Table::Receipts, &[vec![self.id, snapshot]])?,
            Statement::Add(table, filter, amount) => self.update(*table, filter, |n| n + amount)?,
            Statement::Take(table, filter, amount) => {
                self.update(*table, filter, |n| n - amount)?
            }
            Statement::Set(table, filter, value) => self.update(*table, filter, |_| *value)?,
            Statement::Delete(table, filter) => self.change(*table, filter, |_| Ok(None))?,
            Statement::Create(table) => {
                self.newest_definition(*table)
                    .map_or(Ok(()), |_| Err(DUPLICATE_TABLE))?;
                (self.writes).insert(Key::Definition(*table), Some(vec![self.id]));
                Answer::Changed(0)
            }
            Statement::Drop(table) => {
                self.newest_definition(*table).ok_or(NO_SUCH_TABLE)?;
                self.writes.insert(Key::Definition(*table), None);
                Answer::Changed(0)
            }
        })
    }

    /// Uniqueness is judged on the newest version, so `statement` may also fail on a row that was
    /// committed after the snapshot and by `latest`. This is that failure, if there is such a row.
    pub fn later_clash(&self, statement: &Statement, latest: Timestamp) -> Option<&'static str> {
        let appeared = |key| {
            let mut versions = self.model.versions_after(key, self.snapshot).iter();
            versions.any(|(timestamp, row)| *timestamp <= latest && row.is_some())
        };
        match statement {
            Statement::Insert(table, rows) | Statement::CopyIn(table, rows) => {
                let table = self.locate(*table).ok()?;
                let clashes = rows.iter().any(|row| appeared(table.at(row[0])));
                clashes.then_some(DUPLICATE_KEY)
            }
            _ => None,
        }
    }

    fn read(&self, key: Key) -> Option<&Row> {
        match self.writes.get(&key) {
            Some(own) => own.as_ref(),
            None => self.model.read(key, self.snapshot),
        }
    }

    fn newest_definition(&self, table: Table) -> Option<&Row> {
        let key = Key::Definition(table);
        match self.writes.get(&key) {
            Some(own) => own.as_ref(),
            None => self.model.read(key, self.defines_at),
        }
    }

    /// Whether `key` is in a table that is no longer there at `commit`.
    pub fn is_orphaned(&self, key: Key, commit: Timestamp) -> bool {
        let Key::Row {
            table: table @ Table::Scratch(_),
            creator,
            ..
        } = key
        else {
            return false;
        };
        let standing = self.model.read(Key::Definition(table), commit);
        creator != self.id && standing.is_none_or(|definition| definition[0] != creator)
    }

    /// Some key in `table`, as this transaction knows that table.
    fn locate(&self, table: Table) -> Result<Key, &'static str> {
        let creator = match table {
            Table::Scratch(_) => self.read(Key::Definition(table)).ok_or(NO_SUCH_TABLE)?[0],
            _ => 0,
        };
        let id = 0;
        Ok(Key::Row { table, creator, id })
    }

    fn matching(&self, table: Table, filter: &Filter) -> Result<Vec<Row>, &'static str> {
        let table = self.locate(table)?;
        let span = table.at(i64::MIN)..=table.at(i64::MAX);
        let mut keys: Vec<_> = self.model.0.range(span.clone()).map(|row| *row.0).collect();
        keys.extend(self.writes.range(span).map(|row| *row.0));
        keys.sort();
        keys.dedup();
        let rows = keys.into_iter().filter_map(|key| self.read(key));
        let matching = rows.filter(|row| match filter {
            Filter::All => true,
            Filter::Id(id) => row[0] == *id,
            Filter::Either(one, other) => row[0] == *one || row[0] == *other,
            Filter::Between(ids) => ids.contains(&row[0]),
            Filter::AtLeast(least) => row[1] >= *least,
        });
        Ok(matching.cloned().collect())
    }

    fn insert(&mut self, table: Table, rows: &[Row]) -> Result<Answer, &'static str> {
        let table = self.locate(table)?;
        for row in rows {
            if self.read(table.at(row[0])).is_some() {
                return Err(DUPLICATE_KEY);
            }
            self.writes.insert(table.at(row[0]), Some(row.clone()));
        }
        Ok(Answer::Changed(rows.len()))
    }

    fn update(
        &mut self,
        table: Table,
        filter: &Filter,
        new: impl Fn(i64) -> i64,
    ) -> Result<Answer, &'static str> {
        let writer = self.id;
        self.change(table, filter, |mut row| {
            row[1] = new(row[1]);
            if let Some(column) = table.writer_column() {
                row[column] = writer;
            }
            match table {
                Table::Accounts if row[1] < 0 => Err(CHECK_VIOLATION),
                _ => Ok(Some(row)),
            }
        })
    }

    fn change(
        &mut self,
        table: Table,
        filter: &Filter,
        change: impl Fn(Row) -> Result<Option<Row>, &'static str>,
    ) -> Result<Answer, &'static str> {
        let (rows, table) = (self.matching(table, filter)?, self.locate(table)?);
        let count = rows.len();
        for row in rows {
            self.writes.insert(table.at(row[0]), change(row)?);
        }
        Ok(Answer::Changed(count))
    }
}

fn shaped(mut rows: Vec<Row>, shape: Shape) -> Vec<Row> {
    match shape {
        Shape::Rows => {}
        Shape::First(count) => rows.truncate(count as usize),
        Shape::Largest(count) => {
            rows.sort_by_key(|row| Reverse(row[1]));
            rows.truncate(count as usize);
        }
        // The sum of no rows is NULL, which clients leave out.
        Shape::Totals if rows.is_empty() => return vec![vec![0]],
        Shape::Totals => {
            let sum = rows.iter().map(|row| row[1]).sum();
            return vec![vec![rows.len() as i64, sum]];
        }
    }
    rows
}
