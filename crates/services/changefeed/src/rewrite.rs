//! What a consumer is told when `ALTER TABLE` has copied a table to new storage, and kept no change log.
//!
//! The stream shows every row as inserted, along with whatever else the transaction did to the table.
//! So the old rows are compared with the new. If they have the same keys, those that may differ are
//! updates, and usually there are none. Otherwise every old row is deleted, and the inserts stand.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;

use base::{Key, Timestamp};
use catalog::{Catalog, UserType};
use coordinator::{Reader, TxnError};
use futures_util::TryStreamExt;
use types::{SqlError, Type, Value, wire};

use crate::History;
use crate::output::Output;
use crate::relation::Relation;

pub struct Rewrite {
    old: Rc<Relation>,
    pub new: Rc<Relation>,
    /// That which the commit leaves.
    catalog: Rc<Catalog>,
    /// Just before the commit, and at it.
    readers: [Reader; 2],
    pub old_rows: u64,
    pub new_keys: Digest,
    keeps_rows: bool,
}

/// Tells apart two collections of keys, whatever their order.
#[derive(Default, PartialEq, Eq)]
pub struct Digest {
    pub count: u64,
    sum: u64,
}

impl Digest {
    pub fn add(&mut self, key: &Key) {
        let mut hasher = DefaultHasher::new();
        key.hash(&mut hasher);
        (self.count, self.sum) = (self.count + 1, self.sum.wrapping_add(hasher.finish()));
    }
}

impl Rewrite {
    pub fn new(
        old: Rc<Relation>,
        new: Rc<Relation>,
        catalog: Rc<Catalog>,
        readers: [Reader; 2],
    ) -> Self {
        Self {
            old,
            new,
            catalog,
            readers,
            old_rows: 0,
            new_keys: Digest::default(),
            keeps_rows: false,
        }
    }

    /// Finds out whether updates can tell all that it did. The new keys must have been digested.
    pub async fn survey(
        &mut self,
        commit: Timestamp,
        history: &dyn History,
    ) -> Result<(), TxnError> {
        let (mut old_rows, mut matched) = (0, Digest::default());
        let width = self.old.stored.columns.len();
        let compare = async |old: Vec<Value>, new: Option<Vec<Value>>| {
            old_rows += 1;
            let Some(new) = new else { return Ok(()) };
            let differs = |at: usize| at < width && !self.is_kept(at, &old, &new);
            if !self.new.distinguishing_positions().any(differs) {
                matched.add(&self.new.stored.key_of(&new));
            }
            Ok(())
        };
        self.each_pair(history, compare).await?;
        self.old_rows = old_rows;
        self.keeps_rows = matched.count == old_rows && matched == self.new_keys;
        if self.keeps_rows || old_rows == 0 {
            return Ok(());
        }
        if self.old.is_known_by_all() && self.new.is_known_by_all() && self.adds_columns() {
            let cause =
                "it was rewritten with a new column, and has no key by which to find its rows";
            return Err(self.new.unsendable(commit, cause).into());
        }
        Ok(self
            .new
            .check_may_split(commit, "it was rewritten with other keys")?)
    }

    pub async fn give(&self, history: &dyn History, output: &mut Output) -> Result<(), TxnError> {
        let compare = async |old: Vec<Value>, new: Option<Vec<Value>>| {
            let mut published = self.new.columns.iter().map(|it| it.position);
            match new.filter(|_| self.keeps_rows) {
                Some(new) if published.all(|at| self.is_kept(at, &old, &new)) => Ok(()),
                Some(new) => {
                    let known = |(at, it): (usize, &Value)| old.get(at).map(|_| it.clone()).into();
                    let old = new.iter().enumerate().map(known).collect();
                    output.rows(&self.new, Some(old), Some(new)).await
                }
                None => output.rows(&self.old, Some(old), None).await,
            }
        };
        self.each_pair(history, compare).await?;
        if !self.keeps_rows {
            let mut pages = history.rows(&self.readers[1], &self.new.stored);
            while let Some(rows) = pages.try_next().await? {
                for row in rows {
                    output.rows(&self.new, None, Some(row)).await?;
                }
            }
        }
        Ok(())
    }

    fn adds_columns(&self) -> bool {
        (self.new.columns.iter()).any(|it| it.position >= self.old.stored.columns.len())
    }

    /// Visits each old row, with the new one that has its key.
    async fn each_pair(
        &self,
        history: &dyn History,
        mut visit: impl AsyncFnMut(Vec<Value>, Option<Vec<Value>>) -> Result<(), SqlError>,
    ) -> Result<(), TxnError> {
        let (mut pages, table) = (
            history.rows(&self.readers[0], &self.old.stored),
            &self.new.stored,
        );
        let key = |old: &Vec<Value>| {
            let values = (0..table.columns.len()).map(|at| self.convert(at, old).into());
            table.key_of(&Vec::from_iter(values))
        };
        while let Some(rows) = pages.try_next().await? {
            let keys = Vec::from_iter(rows.iter().map(key));
            for (old, new) in rows.into_iter().zip(self.readers[1].get(&keys).await?) {
                visit(old, new.map(|it| table.decode(&it)).transpose()?).await?;
            }
        }
        Ok(())
    }

    /// An old value, as the new column would read its text. `None` if it could not.
    fn convert(&self, at: usize, old: &[Value]) -> Option<Value> {
        let ty = self.new.stored.columns[at].ty;
        match old.get(at) {
            None | Some(Value::Null) => Some(Value::Null),
            Some(value) if self.old.stored.columns[at].ty == ty => match ty.scalar() {
                Type::Enum(oid) => {
                    relabelled(value, self.catalog.user_type(catalog::Oid(oid))?).ok()
                }
                _ => Some(value.clone()),
            },
            Some(value) => wire::parse(ty, &value.to_string()).ok(),
        }
    }

    fn is_kept(&self, at: usize, old: &[Value], new: &[Value]) -> bool {
        self.convert(at, old)
            .is_some_and(|old| are_alike(&old, &new[at]))
    }
}

/// A label that has been renamed is the same label.
fn relabelled(value: &Value, enumeration: &UserType) -> Result<Value, SqlError> {
    Ok(match value {
        Value::Array(array) => array
            .map(array.ty(), |it| relabelled(it, enumeration))?
            .into(),
        Value::Label(old) => {
            let new = enumeration.labels.iter().find(|it| it.rank == old.number);
            let name = new.map_or(old.name.clone(), |it| it.name.as_str().into());
            Value::Label(types::Label { name, ..*old })
        }
        _ => value.clone(),
    })
}

fn are_alike(old: &Value, new: &Value) -> bool {
    old.is_null() == new.is_null() && old.to_string() == new.to_string()
}
