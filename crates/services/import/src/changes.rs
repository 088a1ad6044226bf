//! Nets many changes to one table into rows to remove and rows to add.
//!
//! All removals are applied before any addition, so no order of the changes can collide on a unique
//! value, and a hot row is written once however often it has changed. Values are compared as text,
//! which for one stored value is always the same.

use std::collections::HashMap;

use anyhow::{Result, ensure};

use crate::pgoutput::{Change, Row, Value};

/// A row to add.
#[derive(Debug, PartialEq)]
pub struct Addition {
    pub row: Row,
    /// If it has [`Value::Unchanged`], the key of the row that holds those values before any removal.
    pub origin: Option<Row>,
}

#[derive(Default)]
pub struct NetChanges {
    /// Whether the table is emptied before all else.
    pub is_truncated: bool,
    /// The keys of rows that the cluster has. If the table has no key, these are whole rows, and one
    /// copy goes for each.
    pub removed: Vec<Row>,
    /// By key. Only a table with no key can have several under one.
    pub added: HashMap<Row, Vec<Addition>>,
}

impl NetChanges {
    /// `key` is as in [`Table`](crate::tables::Table). Returns whether a value must now be read back
    /// from the cluster.
    pub fn add(&mut self, change: Change, key: &[usize]) -> Result<bool> {
        match change {
            Change::Truncate => {
                *self = Self {
                    is_truncated: true,
                    ..Self::default()
                }
            }
            Change::Insert(row) => self.put(Addition { row, origin: None }, key)?,
            Change::Delete(old) => drop(self.take(key_of(&old, key)?)),
            Change::Update { old, new: mut row } => {
                ensure!(old.is_some() || !key.is_empty(), "an update has no old row");
                let old_key = key_of(old.as_ref().unwrap_or(&row), key)?;
                let earlier = self.take(old_key.clone());
                fill(&mut row, old.as_ref());
                fill(&mut row, earlier.as_ref().map(|it| &it.row));
                let is_first = earlier.is_none();
                let origin = earlier.map_or(Some(old_key), |it| it.origin);
                let is_partial = row.contains(&Value::Unchanged);
                ensure!(
                    origin.is_some() || !is_partial,
                    "an update keeps a value that was null"
                );
                self.put(
                    Addition {
                        row,
                        origin: origin.filter(|_| is_partial),
                    },
                    key,
                )?;
                return Ok(is_partial && is_first);
            }
        }
        Ok(false)
    }

    fn put(&mut self, addition: Addition, key: &[usize]) -> Result<()> {
        self.added
            .entry(key_of(&addition.row, key)?)
            .or_default()
            .push(addition);
        Ok(())
    }

    /// Takes a row away. Returns it if it has not yet reached the cluster.
    fn take(&mut self, key: Row) -> Option<Addition> {
        let pending = self.added.get_mut(&key).and_then(Vec::pop);
        if pending.is_none() {
            self.removed.push(key);
        }
        pending
    }
}

fn key_of(row: &Row, key: &[usize]) -> Result<Row> {
    let values = match key {
        [] => row.clone(),
        _ => key.iter().map(|it| row[*it].clone()).collect(),
    };
    ensure!(
        !values.contains(&Value::Unchanged),
        "a change lacks its row's key"
    );
    Ok(values)
}

/// Gives `row` the unchanged values that an earlier version of it has. A null was never out of line.
fn fill(row: &mut Row, earlier: Option<&Row>) {
    for (value, earlier) in row.iter_mut().zip(earlier.into_iter().flatten()) {
        if *value == Value::Unchanged && *earlier != Value::Null {
            *value = earlier.clone();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From words, where `-` is null and `=` is unchanged.
    fn row(words: &'static str) -> Row {
        let value = |word: &'static str| match word {
            "-" => Value::Null,
            "=" => Value::Unchanged,
            _ => Value::Text(word.into()),
        };
        words.split(' ').map(value).collect()
    }

    fn update(old: Option<&'static str>, new: &'static str) -> Change {
        Change::Update {
            old: old.map(row),
            new: row(new),
        }
    }

    fn net(changes: impl IntoIterator<Item = Change>, key: &[usize]) -> (Vec<Row>, Vec<Addition>) {
        let mut net = NetChanges::default();
        for change in changes {
            net.add(change, key).unwrap();
        }
        let mut added = Vec::from_iter(net.added.into_values().flatten());
        added.sort_by_key(|it| format!("{it:?}"));
        (net.removed, added)
    }

    fn addition(values: &'static str, origin: Option<&'static str>) -> Addition {
        Addition {
            row: row(values),
            origin: origin.map(row),
        }
    }

    #[test]
    fn rows_that_exchange_keys_keep_their_own_unchanged_values() {
        let changes = [
            update(Some("1 -"), "9 ="),
            update(Some("2 -"), "1 ="),
            update(Some("9 -"), "2 ="),
        ];
        let added = vec![addition("1 =", Some("2")), addition("2 =", Some("1"))];
        assert_eq!(net(changes, &[0]), (vec![row("1"), row("2")], added));
    }

    #[test]
    fn an_unchanged_value_comes_from_an_earlier_change_in_the_batch() {
        let changes = [update(None, "1 a big"), update(None, "1 b =")];
        assert_eq!(
            net(changes, &[0]),
            (vec![row("1")], vec![addition("1 b big", None)])
        );
    }

    #[test]
    fn a_table_without_a_key_counts_equal_rows() {
        let (insert, delete) = (|| Change::Insert(row("a -")), || Change::Delete(row("a -")));
        let changes = [insert(), delete(), delete(), delete(), insert()];
        assert_eq!(
            net(changes, &[]),
            (vec![row("a -"), row("a -")], vec![addition("a -", None)])
        );
    }

    #[test]
    fn a_truncate_discards_earlier_changes() {
        let changes = [
            update(None, "1 a"),
            Change::Truncate,
            Change::Insert(row("2 b")),
        ];
        assert_eq!(net(changes, &[0]), (vec![], vec![addition("2 b", None)]));
    }
}
