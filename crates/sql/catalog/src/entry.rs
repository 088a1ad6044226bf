//! What a row puts in an index.
//!
//! An entry's row is the indexed values, then the key of the table's row. Its key is the same, but
//! for an entry that must be unique: that stops after the indexed values, so that two rows which
//! clash want the same key.

use base::Key;
use bytes::Bytes;
use types::{SqlError, SqlState, Value, key, row};

use crate::table::MAX_KEY_BYTES;
use crate::{Index, Table, Uniqueness};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub key: Key,
    pub row: Bytes,
    /// Whether another row could want this key, and must then be refused.
    pub is_unique: bool,
}

impl Table {
    /// Whether two versions of a row differ in a unique index that a foreign key could refer to. As
    /// in PostgreSQL, a KEY SHARE lock holds back such a change.
    pub fn is_rekeyed(&self, old: &[Value], new: &[Value]) -> bool {
        let keys = (self.indexes.iter()).filter(|it| it.is_unique() && it.predicate.is_none());
        let mut columns = keys.filter_map(Index::columns).flatten();
        columns.any(|column| !old[column].is_identical(&new[column]))
    }

    /// The entry that one of its rows has in one of its [`indexes`](Self::indexes), if it has one.
    pub fn entry(&self, index: &Index, values: &[Value]) -> Result<Option<Entry>, SqlError> {
        if let Some(predicate) = &index.predicate
            && !predicate.holds(values, &[])?
        {
            return Ok(None);
        }
        let mut fields = Vec::with_capacity(index.keys.len() + self.key.len());
        for key in &index.keys {
            fields.push(key.value.evaluate(values, &[])?);
        }
        let is_unique = match index.uniqueness {
            Uniqueness::NotUnique => false,
            Uniqueness::NullsDistinct => !fields.iter().any(Value::is_null),
            Uniqueness::NullsNotDistinct => true,
        };
        fields.extend(self.key.iter().map(|&column| values[column].clone()));
        let keyed = if is_unique {
            &fields[..index.keys.len()]
        } else {
            &fields[..]
        };
        let key = key::encode_placed(index.id, keyed, index.placed_by);
        self.check_entry_size(index, &key)?;
        Ok(Some(Entry {
            key,
            row: row::encode(&fields),
            is_unique,
        }))
    }

    /// The key of the row that an entry stands for, given the entry's row.
    pub fn owner_of(&self, index: &Index, entry: &[u8]) -> Result<Key, SqlError> {
        let fields = row::decode(entry)?;
        Ok(key::encode(self.id, fields.iter().skip(index.keys.len())))
    }

    fn check_entry_size(&self, index: &Index, key: &Key) -> Result<(), SqlError> {
        let (size, name) = (key.primary_key().len(), &index.name);
        if size <= MAX_KEY_BYTES {
            return Ok(());
        }
        let message =
            format!("index row size {size} exceeds maximum {MAX_KEY_BYTES} for index \"{name}\"");
        Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
            .with_hint("Index a hash of the value instead, such as its md5.")
            .with_table(&self.name)
            .with_constraint(name))
    }
}
