//! What a consumer is told when `ALTER TABLE` has copied a table to new storage.
//!
//! The stream shows every row as inserted, along with whatever else the transaction did to the table.
//! So the old rows are compared with the new. If they have the same keys, those that differ are
//! updates, and usually there are none. Otherwise every old row is deleted, and the inserts stand.

use std::rc::Rc;

use catalog::Table;
use coordinator::{Reader, TxnError};
use futures_util::TryStreamExt;
use types::{SqlError, Value, wire};

use crate::History;
use crate::relation::{Edit, Relation};

pub struct Rewrite {
    pub old: Rc<Relation>,
    pub new: Rc<Relation>,
    /// Just before the commit, and at it.
    pub readers: [Reader; 2],
    pub old_rows: u64,
    pub new_rows: u64,
    pub keeps_keys: bool,
}

impl Rewrite {
    /// Finds out whether it keeps the keys. The new rows must have been counted.
    pub async fn survey(&mut self, history: &dyn History) -> Result<(), TxnError> {
        let (mut old_rows, mut matched) = (0, 0);
        let count = async |_, new: Option<_>| {
            old_rows += 1;
            matched += u64::from(new.is_some());
            Ok(())
        };
        self.each_pair(history, count).await?;
        (self.old_rows, self.keeps_keys) =
            (old_rows, matched == old_rows && matched == self.new_rows);
        Ok(())
    }

    /// Gives all its edits but the inserts.
    pub async fn each_edit(
        &self,
        history: &dyn History,
        mut give: impl AsyncFnMut(&Rc<Relation>, Edit),
    ) -> Result<(), TxnError> {
        let compare = async |old: Vec<Value>, new: Option<Vec<Value>>| {
            let (relation, edit) = match new.filter(|_| self.keeps_keys) {
                Some(new) => {
                    let old = self.convert(&old);
                    let mut published = self.new.columns.iter().map(|it| it.position);
                    if published.all(|at| {
                        old[at].is_identical(&new[at]) || are_shown_alike(&old[at], &new[at])
                    }) {
                        return Ok(());
                    }
                    (&self.new, self.new.edit(Some(old), Some(new))?)
                }
                None => (&self.old, self.old.edit(Some(old), None)?),
            };
            if let Some(edit) = edit {
                give(relation, edit).await;
            }
            Ok(())
        };
        self.each_pair(history, compare).await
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
        while let Some(rows) = pages.try_next().await? {
            let keys = Vec::from_iter(rows.iter().map(|it| table.key_of(&self.convert(it))));
            for (old, new) in rows.into_iter().zip(self.readers[1].get(&keys).await?) {
                let new = new.map(|it| table.decode(&it)).transpose()?;
                let new = new.filter(|new| have_one_key(table, &old, new));
                visit(old, new).await?;
            }
        }
        Ok(())
    }

    /// An old row, as the new columns would read its text.
    fn convert(&self, old: &[Value]) -> Vec<Value> {
        let convert = |(at, column): (usize, &catalog::Column)| match old.get(at) {
            None | Some(Value::Null) => Value::Null,
            Some(value) if self.old.stored.columns[at].ty == column.ty => value.clone(),
            Some(value) => wire::parse(column.ty, &value.to_string()).unwrap_or(Value::Null),
        };
        self.new
            .stored
            .columns
            .iter()
            .enumerate()
            .map(convert)
            .collect()
    }
}

fn have_one_key(table: &Table, old: &[Value], new: &[Value]) -> bool {
    (table.key.iter()).all(|&at| old.get(at).is_some_and(|it| are_shown_alike(it, &new[at])))
}

fn are_shown_alike(old: &Value, new: &Value) -> bool {
    old.is_null() == new.is_null() && old.to_string() == new.to_string()
}
